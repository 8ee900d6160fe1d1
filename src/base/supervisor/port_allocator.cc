#include "base/supervisor/port_allocator.h"

#include <fmt/format.h>

#include <boost/asio/ip/tcp.hpp>
#include <fstream>

#include "base/crypto.h"

namespace moeserve {
namespace {

using boost::asio::ip::tcp;
using boost::asio::local::datagram_protocol;

constexpr int kMinPort = 11000;
constexpr int kMaxPort = 65535;
constexpr int kMaxAttempts = 2000;

}  // namespace

absl::Status PortAllocator::Reserve(uint16_t port) {
  try {
    datagram_protocol::socket reservation(
        io_context_,
        datagram_protocol::endpoint(fmt::format("{}moeserve-{}", '\0', port)));
    const tcp::acceptor probe(io_context_,
                              {boost::asio::ip::address_v4::loopback(), port});
    reservations_.push_back(std::move(reservation));
    return absl::OkStatus();
  } catch (const boost::system::system_error& error) {
    return absl::AlreadyExistsError(fmt::format("cannot listen on port {}: {}",
                                                port, error.code().message()));
  }
}

absl::StatusOr<uint16_t> PortAllocator::ReserveAny() {
  int first_ephemeral = 32768;
  int last_ephemeral = 60999;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral >>
      last_ephemeral;
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    const int port = kMinPort + GenerateRandomUint64() % (kMaxPort - kMinPort);
    // A tuned machine may have no port outside the range.
    const bool is_allowed = port < first_ephemeral || port > last_ephemeral ||
                            attempt >= kMaxAttempts / 2;
    if (is_allowed && Reserve(port).ok()) return port;
  }
  return absl::ResourceExhaustedError("found no free port on 127.0.0.1");
}

}  // namespace moeserve
