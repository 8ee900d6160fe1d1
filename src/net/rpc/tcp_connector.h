#ifndef MOESERVE_NET_RPC_TCP_CONNECTOR_H_
#define MOESERVE_NET_RPC_TCP_CONNECTOR_H_

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <optional>

#include "base/timer.h"
#include "net/rpc/name_lookup.h"

namespace moeserve {

// One attempt to resolve an endpoint and connect a socket to it.
class TcpConnector : public std::enable_shared_from_this<TcpConnector> {
 public:
  using Handler =
      std::function<void(absl::StatusOr<boost::asio::ip::tcp::socket>)>;

  TcpConnector(boost::asio::io_context& event_loop, Handler handler);

  // `timeout` excludes the name lookup.
  void Start(const Endpoint& endpoint, Duration timeout);

  // The handler does not run afterwards.
  void Cancel();

 private:
  void Connect(const NameLookup::Addresses& addresses, Duration timeout);
  void CloseSocket();

  boost::asio::io_context& event_loop_;
  const Handler handler_;
  std::optional<NameLookup> lookup_;
  boost::asio::ip::tcp::socket socket_;
  Timer timeout_timer_;
  bool is_cancelled_ = false;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_TCP_CONNECTOR_H_
