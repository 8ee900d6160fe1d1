#include "net/rpc/datagram_socket.h"

#include <netinet/udp.h>

#include <algorithm>
#include <array>

#include "base/status_macros.h"
#include "net/rpc/datagram_format.h"

namespace moeserve {
namespace {

using boost::asio::ip::udp;

constexpr int kIpv6AndUdpHeaderSize = 48;
constexpr int kMinDatagramSize = 1200;
// Leaves room for a window, the kernel's overhead, and a probe.
constexpr int kSocketBufferSize = 2 * kMaxDatagramFrameSize;
// More than a window, but a flood cannot keep the event loop.
constexpr int kMaxReadCount = 256;

bool SetUdpOption(udp::socket& socket, int name, int value) {
  return setsockopt(socket.native_handle(), SOL_UDP, name, &value,
                    sizeof value) == 0;
}

// Returns 0 on an error.
int GetPathMtu(udp::socket& socket, bool is_ipv4) {
  int mtu = 0;
  socklen_t size = sizeof mtu;
  getsockopt(socket.native_handle(), is_ipv4 ? SOL_IP : SOL_IPV6,
             is_ipv4 ? IP_MTU : IPV6_MTU, &mtu, &size);
  return mtu;
}

}  // namespace

std::optional<DatagramSocket> DatagramSocket::Open(
    boost::asio::ip::tcp::socket& stream) try {
  const auto local = stream.local_endpoint();
  const auto peer = stream.remote_endpoint();
  const bool is_ipv4 = local.address().is_v4();
  udp::socket socket(stream.get_executor(), is_ipv4 ? udp::v4() : udp::v6());
  // A server's sockets share its port, and the kernel selects one by the peer.
  socket.set_option(udp::socket::reuse_address(true));
  socket.bind({local.address(), local.port()});
  socket.connect({peer.address(), peer.port()});
  socket.non_blocking(true);
  socket.set_option(udp::socket::send_buffer_size(kSocketBufferSize));
  udp::socket::receive_buffer_size buffer_size(kSocketBufferSize);
  socket.set_option(buffer_size);
  socket.get_option(buffer_size);  // net.core.rmem_max limits it.
  const int datagram_size =
      std::min<int>(GetPathMtu(socket, is_ipv4) - kIpv6AndUdpHeaderSize,
                    kMaxDatagramWriteSize);
  if (datagram_size < kMinDatagramSize ||
      !SetUdpOption(socket, UDP_SEGMENT, datagram_size) ||
      !SetUdpOption(socket, UDP_GRO, 1)) {
    return std::nullopt;
  }
  DatagramSocket result(std::move(socket));
  result.datagram_size_ = datagram_size;
  result.window_size_ =
      std::min<size_t>(buffer_size.value(), kMaxDatagramFrameSize);
  return result;
} catch (const boost::system::system_error&) {
  return std::nullopt;
}

bool DatagramSocket::WriteDatagrams(std::span<const std::byte> bytes) {
  boost::system::error_code error;
  socket_.send(boost::asio::buffer(bytes.data(), bytes.size()), 0, error);
  return !error;
}

absl::Status DatagramSocket::ReadDatagrams(
    absl::FunctionRef<absl::Status(std::span<const std::byte>)> handler) {
  std::array<std::byte, 1 << 16> buffer;
  for (int count = 0; count < kMaxReadCount && socket_.is_open(); ++count) {
    // Other errors report ICMP messages, and are equivalent to a loss.
    boost::system::error_code error;
    const size_t size = socket_.receive(boost::asio::buffer(buffer), 0, error);
    if (error == boost::asio::error::would_block) break;
    RETURN_IF_ERROR(handler({buffer.data(), size}));
  }
  return absl::OkStatus();
}

void DatagramSocket::WaitUntilReadable(std::function<void()> handler) {
  socket_.async_wait(
      udp::socket::wait_read,
      [handler = std::move(handler)](auto /*error*/) { handler(); });
}

void DatagramSocket::Close() {
  boost::system::error_code ignored_error;
  socket_.close(ignored_error);
}

}  // namespace moeserve
