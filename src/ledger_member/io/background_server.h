#ifndef MOESERVE_LEDGER_MEMBER_IO_BACKGROUND_SERVER_H_
#define MOESERVE_LEDGER_MEMBER_IO_BACKGROUND_SERVER_H_

#include <functional>
#include <memory>

#include "absl/status/statusor.h"
#include "ledger_member/io/member_config.h"
#include "net/http/exchange.h"

namespace moeserve::ledger_member {

using RequestHandler = std::function<HttpResponse(const HttpRequest&)>;

// Serves HTTP on `port` of the local member, on a thread of its own, until the
// result is destroyed.
absl::StatusOr<std::shared_ptr<void>> StartBackgroundServer(
    const MemberConfig& config, uint16_t port, bool has_tls,
    const RequestHandler& handler);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_IO_BACKGROUND_SERVER_H_
