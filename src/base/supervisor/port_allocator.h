#ifndef MOESERVE_BASE_SUPERVISOR_PORT_ALLOCATOR_H_
#define MOESERVE_BASE_SUPERVISOR_PORT_ALLOCATOR_H_

#include <boost/asio/io_context.hpp>
#include <boost/asio/local/datagram_protocol.hpp>
#include <cstdint>
#include <vector>

#include "absl/status/statusor.h"

namespace moeserve {

// Reserves loopback TCP ports for child processes until it is destroyed. Other
// allocators, in any process, skip a reserved port even while nothing listens
// on it, as during a restart.
class PortAllocator {
 public:
  // Returns AlreadyExists if `port` is in use or reserved.
  absl::Status Reserve(uint16_t port);

  // Picks a port outside the ephemeral range, where no outgoing connection can
  // take it.
  absl::StatusOr<uint16_t> ReserveAny();

 private:
  boost::asio::io_context io_context_;
  // Abstract Unix sockets, whose names the kernel frees when the holder dies.
  std::vector<boost::asio::local::datagram_protocol::socket> reservations_;
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_SUPERVISOR_PORT_ALLOCATOR_H_
