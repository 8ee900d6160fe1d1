#ifndef MOESERVE_LEDGER_MEMBER_STATUS_SERVER_H_
#define MOESERVE_LEDGER_MEMBER_STATUS_SERVER_H_

#include <atomic>
#include <memory>

#include "ledger_member/io/observer.h"

namespace moeserve::ledger_member {

// Serves GET /status, from which controllers take their status and metrics, and
// GET /health, until the result is destroyed. The arguments must never be
// destroyed.
absl::StatusOr<std::shared_ptr<void>> StartStatusServer(
    const MemberConfig& config, const Observer& observer,
    const std::atomic<int>& clone_count);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_STATUS_SERVER_H_
