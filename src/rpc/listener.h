#ifndef MOESERVE_RPC_LISTENER_H_
#define MOESERVE_RPC_LISTENER_H_

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <vector>

#include "absl/status/statusor.h"
#include "rpc/endpoint.h"

namespace moeserve {

// A socket option of level IPPROTO_TCP.
struct TcpOption {
  int name = 0;
  int value = 0;
};

// Accepts TCP connections until it is destroyed. When the process is out of
// file descriptors it pauses, and connections wait in the kernel's backlog.
class Listener : public std::enable_shared_from_this<Listener> {
 public:
  using AcceptHandler = std::function<void(boost::asio::ip::tcp::socket)>;

  // Accepted sockets inherit `options`.
  static absl::StatusOr<std::shared_ptr<Listener>> Listen(
      boost::asio::io_context& event_loop, const Endpoint& endpoint,
      AcceptHandler on_accept, const std::vector<TcpOption>& options = {});

  // Use Listen().
  Listener(boost::asio::ip::tcp::acceptor acceptor, AcceptHandler on_accept);

  uint16_t GetPort() const { return acceptor_.local_endpoint().port(); }

 private:
  void AcceptNext();

  boost::asio::ip::tcp::acceptor acceptor_;
  boost::asio::steady_timer retry_timer_;
  AcceptHandler on_accept_;
};

}  // namespace moeserve

#endif  // MOESERVE_RPC_LISTENER_H_
