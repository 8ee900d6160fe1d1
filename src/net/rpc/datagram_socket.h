#ifndef MOESERVE_NET_RPC_DATAGRAM_SOCKET_H_
#define MOESERVE_NET_RPC_DATAGRAM_SOCKET_H_

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <functional>
#include <optional>
#include <span>
#include <utility>

#include "absl/functional/function_ref.h"
#include "absl/status/status.h"

namespace moeserve {

// A non-blocking UDP socket with the addresses and ports of a TCP connection.
// One system call transfers several datagrams.
class DatagramSocket {
 public:
  // Returns nothing if the port is in use or the kernel lacks an option.
  static std::optional<DatagramSocket> Open(
      boost::asio::ip::tcp::socket& stream);

  // As DatagramWriter::WriteFunction.
  bool WriteDatagrams(std::span<const std::byte> bytes);
  // Passes the queued datagrams, some concatenated, until `handler` fails.
  absl::Status ReadDatagrams(
      absl::FunctionRef<absl::Status(std::span<const std::byte>)> handler);
  // `handler` runs once, also if the socket is closed first.
  void WaitUntilReadable(std::function<void()> handler);
  void Close();

  size_t datagram_size() const { return datagram_size_; }
  // The bytes that fit in the receive buffer of a socket like this one.
  size_t window_size() const { return window_size_; }

 private:
  explicit DatagramSocket(boost::asio::ip::udp::socket socket)
      : socket_(std::move(socket)) {}

  boost::asio::ip::udp::socket socket_;
  size_t datagram_size_ = 0;
  size_t window_size_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_DATAGRAM_SOCKET_H_
