#ifndef MOESERVE_NET_NODE_SYSTEMD_NOTIFIER_H_
#define MOESERVE_NET_NODE_SYSTEMD_NOTIFIER_H_

#include <boost/asio/io_context.hpp>
#include <boost/asio/local/datagram_protocol.hpp>
#include <optional>
#include <string_view>

#include "net/rpc/periodic_timer.h"

namespace moeserve {

// Tells systemd that the service has started, and then once a second that its
// event loop runs; see sd_notify(3). Does nothing without $NOTIFY_SOCKET.
class SystemdNotifier {
 public:
  explicit SystemdNotifier(boost::asio::io_context& event_loop);

 private:
  void SendMessage(std::string_view message);

  boost::asio::local::datagram_protocol::socket socket_;
  boost::asio::local::datagram_protocol::endpoint address_;
  std::optional<PeriodicTimer> timer_;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_NODE_SYSTEMD_NOTIFIER_H_
