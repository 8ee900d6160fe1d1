#ifndef MOESERVE_LEDGER_MEMBER_IO_HTTP_REQUEST_H_
#define MOESERVE_LEDGER_MEMBER_IO_HTTP_REQUEST_H_

#include <string>

#include "absl/status/statusor.h"
#include "base/clock.h"
#include "ledger_member/io/member_config.h"

namespace moeserve::ledger_member {

struct MemberRequest {
  std::string host;  // An IP address.
  uint16_t port = 0;
  // With this member's certificate, and verified against its authority.
  bool has_tls = true;
  std::string method = "GET";
  std::string target;
  Settings headers;
  std::string body;
  Duration timeout{};  // Of each step.
  // Saves the handshakes of a thread that polls. May send the request twice.
  bool reuses_connection = false;
};

struct MemberResponse {
  unsigned status = 0;
  Settings headers;
  std::string body;
};

// Reads the certificate's files for each connection, so a renewal needs no
// restart.
absl::StatusOr<MemberResponse> SendRequest(const MemberConfig& config,
                                           const MemberRequest& request);

// Succeeds if the host completes a TCP handshake.
absl::Status ProbePort(const std::string& host, uint16_t port,
                       Duration timeout);

// Returns the percent-encoded query of a URL.
std::string FormatQuery(const Settings& parameters);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_IO_HTTP_REQUEST_H_
