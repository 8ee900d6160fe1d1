#ifndef MOESERVE_NET_RPC_LISTENER_H_
#define MOESERVE_NET_RPC_LISTENER_H_

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "absl/status/statusor.h"
#include "base/clock.h"
#include "net/rpc/endpoint.h"

namespace moeserve {

// A socket option of level IPPROTO_TCP.
struct TcpOption {
  int name = 0;
  int value = 0;
};

// Makes the kernel drop, or deliver again, the segments that arrive for a TCP
// socket. Unlike a socket filter, this needs no capability on any kernel.
void SetSegmentsDropped(int descriptor, bool are_dropped);

// Accepts TCP connections until it is destroyed. When the process is out of
// file descriptors it pauses, and connections wait in the kernel's backlog.
class Listener : public std::enable_shared_from_this<Listener> {
 public:
  using AcceptHandler = std::function<void(boost::asio::ip::tcp::socket)>;

  // Accepted sockets inherit `options`.
  static absl::StatusOr<std::shared_ptr<Listener>> Listen(
      boost::asio::io_context& event_loop, const Endpoint& endpoint,
      AcceptHandler on_accept, const std::vector<TcpOption>& options = {});

  // Like Listen(), but receives no connection until Start(). With
  // `is_port_shared`, other processes of the same user may do likewise, and the
  // kernel divides the connections among them.
  static absl::StatusOr<std::shared_ptr<Listener>> Bind(
      boost::asio::io_context& event_loop, const Endpoint& endpoint,
      AcceptHandler on_accept, const std::vector<TcpOption>& options,
      bool is_port_shared);

  // Use Listen() or Bind().
  Listener(boost::asio::ip::tcp::acceptor acceptor, AcceptHandler on_accept);

  absl::Status Start();

  // Closes the socket 0.5 s later, after accepting every connection whose
  // handshake has begun; closing at once would reset those. Other clients
  // retransmit their SYN, and then reach another listener or are refused.
  // Idempotent.
  void StartClose();

  // `handler` runs when an accept fails at the process's open-file limit.
  void SetFileLimitHandler(std::function<void()> handler) {
    on_file_limit_ = std::move(handler);
  }

  bool is_open() const { return acceptor_.is_open(); }
  // True from StartClose() on.
  bool is_closing() const { return close_timer_.has_value(); }
  uint16_t GetPort() const { return acceptor_.local_endpoint().port(); }

 private:
  void AcceptNext();
  // Accepts connections until none is queued, an accept fails or `deadline`.
  void AcceptQueued(TimePoint deadline);
  void HandleConnection(boost::asio::ip::tcp::socket socket);
  void FinishClose();

  boost::asio::ip::tcp::acceptor acceptor_;
  boost::asio::steady_timer retry_timer_;
  std::optional<boost::asio::steady_timer> close_timer_;
  AcceptHandler on_accept_;
  std::function<void()> on_file_limit_;  // May be empty.
};

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_LISTENER_H_
