#include "net/rpc/socket_options.h"

#include <netinet/tcp.h>

#include <string_view>

namespace moeserve {
namespace {

// TCP_RTO_MIN_US and TCP_DELACK_MAX_US, which older kernels refuse.
constexpr int kMinRetransmissionTimeoutOption = 45;
constexpr int kMaxAckDelayOption = 46;
// With the default of 200 ms, one lost packet stalls streams for several
// tokens.
constexpr int kMinRetransmissionTimeoutMicroseconds = 20'000;
// Urgent data cannot overtake what the kernel has accepted. A typical prefill
// message still takes one write.
constexpr int kMaxUnsentByteCount = 128 << 10;

void SetTcpOption(int descriptor, int name, int value) {
  setsockopt(descriptor, IPPROTO_TCP, name, &value, sizeof value);
}

bool SetCongestionControl(int descriptor, std::string_view algorithm) {
  return setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, algorithm.data(),
                    algorithm.size()) == 0;
}

}  // namespace

bool IsLoopbackHost(const std::string& host) {
  boost::system::error_code error;
  const auto address = boost::asio::ip::make_address(host, error);
  return error ? host == "localhost" : address.is_loopback();
}

bool IsPeerLocal(const boost::asio::ip::tcp::socket& socket) {
  boost::system::error_code error;
  const auto peer = socket.remote_endpoint(error).address();
  return !error &&
         (peer.is_loopback() || peer == socket.local_endpoint(error).address());
}

void ConfigureSocket(boost::asio::ip::tcp::socket& socket, bool is_local) {
  // If the socket has failed, the first read reports the error.
  boost::system::error_code ignored_error;
  socket.non_blocking(true, ignored_error);
  const int descriptor = socket.native_handle();
  SetTcpOption(descriptor, TCP_NODELAY, 1);
  if (is_local) {
    // Loopback has no congestion. Reno does not pace, and is always available.
    SetCongestionControl(descriptor, "reno");
    return;
  }
  SetTcpOption(descriptor, TCP_NOTSENT_LOWAT, kMaxUnsentByteCount);
  // Reno and CUBIC restart slow start after one idle retransmission timeout, so
  // with them a short timeout would add round trips to most large messages.
  if (!SetCongestionControl(descriptor, "bbr")) return;
  SetTcpOption(descriptor, kMinRetransmissionTimeoutOption,
               kMinRetransmissionTimeoutMicroseconds);
  SetTcpOption(descriptor, kMaxAckDelayOption,
               kMinRetransmissionTimeoutMicroseconds / 2);
}

}  // namespace moeserve
