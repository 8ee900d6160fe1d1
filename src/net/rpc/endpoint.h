#ifndef MOESERVE_NET_RPC_ENDPOINT_H_
#define MOESERVE_NET_RPC_ENDPOINT_H_

#include <cstdint>
#include <string>

#include "absl/status/statusor.h"

namespace moeserve {

// A host name or IP address, and a TCP port.
struct Endpoint {
  // Parses "host:port" or "[ipv6]:port".
  static absl::StatusOr<Endpoint> Parse(const std::string& text);

  std::string ToString() const;

  std::string host;
  uint16_t port = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_ENDPOINT_H_
