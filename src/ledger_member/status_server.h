#ifndef MOESERVE_LEDGER_MEMBER_STATUS_SERVER_H_
#define MOESERVE_LEDGER_MEMBER_STATUS_SERVER_H_

#include <atomic>
#include <functional>
#include <memory>

#include "ledger_member/io/observer.h"

namespace moeserve::ledger_member {

// Serves GET /status, from which controllers take their status and metrics, and
// GET /health, until the result is destroyed. `get_fault` returns why the
// member cannot lead, or "". The other arguments must never be destroyed.
absl::StatusOr<std::shared_ptr<void>> StartStatusServer(
    const MemberConfig& config, const Observer& observer,
    const std::atomic<int>& clone_count,
    std::function<std::string()> get_fault);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_STATUS_SERVER_H_
