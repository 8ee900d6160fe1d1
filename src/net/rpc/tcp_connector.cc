#include "net/rpc/tcp_connector.h"

#include <boost/asio/connect.hpp>
#include <utility>

namespace moeserve {

using boost::system::error_code;

TcpConnector::TcpConnector(boost::asio::io_context& event_loop, Handler handler)
    : event_loop_(event_loop),
      handler_(std::move(handler)),
      socket_(event_loop),
      timeout_timer_(event_loop) {}

void TcpConnector::Start(const Endpoint& endpoint, Duration timeout) {
  lookup_.emplace(event_loop_, endpoint,
                  [this, timeout](error_code error,
                                  const NameLookup::Addresses& addresses) {
                    if (error)
                      return handler_(absl::UnavailableError(error.message()));
                    Connect(addresses, timeout);
                  });
}

void TcpConnector::Cancel() {
  is_cancelled_ = true;
  lookup_.reset();
  timeout_timer_.cancel();
  CloseSocket();
}

void TcpConnector::Connect(const NameLookup::Addresses& addresses,
                           Duration timeout) {
  timeout_timer_.expires_after(timeout);
  timeout_timer_.async_wait([self = shared_from_this()](error_code error) {
    if (!error) self->CloseSocket();
  });
  boost::asio::async_connect(
      socket_, addresses,
      [self = shared_from_this()](error_code error, const auto& /*peer*/) {
        if (self->is_cancelled_) return;
        self->timeout_timer_.cancel();
        if (error == boost::asio::error::operation_aborted) {
          error = boost::asio::error::timed_out;
        }
        if (!error) return self->handler_(std::move(self->socket_));
        self->handler_(absl::UnavailableError(error.message()));
      });
}

void TcpConnector::CloseSocket() {
  error_code ignored_error;
  socket_.close(ignored_error);
}

}  // namespace moeserve
