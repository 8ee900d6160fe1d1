#include "net/rpc/rpc_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/connect.hpp>
#include <optional>
#include <string>
#include <utility>

#include "base/timer.h"
#include "net/rpc/name_lookup.h"

namespace moeserve {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kMinRetryDelay = std::chrono::milliseconds(20);
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(500);

}  // namespace

class RpcClient::Connector : public std::enable_shared_from_this<Connector> {
 public:
  Connector(boost::asio::io_context& event_loop, Endpoint endpoint,
            ConnectionOptions options, ConnectionHandlers handlers)
      : event_loop_(event_loop),
        endpoint_(std::move(endpoint)),
        options_(std::move(options)),
        handlers_(std::move(handlers)),
        socket_(event_loop),
        timer_(event_loop) {}

  void Resolve() {
    lookup_.emplace(
        event_loop_, endpoint_,
        [this](error_code error, const NameLookup::Addresses& addresses) {
          if (error) return ScheduleRetry(error.message());
          Connect(addresses);
        });
  }

  void Stop() {
    is_stopped_ = true;
    lookup_.reset();
    timer_.cancel();
    CloseSocket();
    if (connection_) connection_->Abandon();
  }

  Connection* GetConnection() const {
    return connection_ && connection_->is_open() ? connection_.get() : nullptr;
  }

 private:
  void Connect(const NameLookup::Addresses& addresses) {
    timer_.expires_after(options_.liveness_timeout);
    timer_.async_wait([self = shared_from_this()](error_code error) {
      if (!error) self->CloseSocket();
    });
    boost::asio::async_connect(
        socket_, addresses,
        [self = shared_from_this()](error_code error, const auto& /*peer*/) {
          if (self->is_stopped_) return;
          self->timer_.cancel();
          if (error == boost::asio::error::operation_aborted) {
            error = boost::asio::error::timed_out;
          }
          if (error) return self->ScheduleRetry(error.message());
          self->StartConnection();
        });
  }

  void StartConnection() {
    ConnectionHandlers handlers = handlers_;
    handlers.on_close = [this](Connection& connection,
                               const absl::Status& reason) {
      const auto self = shared_from_this();  // on_close may destroy the client.
      connection_.reset();
      if (connection.was_opened()) {
        retry_delay_ = kMinRetryDelay;
        last_error_.clear();
      }
      ScheduleRetry(std::string(reason.message()));
      if (connection.was_opened() && handlers_.on_close) {
        handlers_.on_close(connection, reason);
      }
    };
    connection_ = std::make_shared<Connection>(event_loop_, std::move(socket_),
                                               Connection::Side::kClient,
                                               options_, std::move(handlers));
    connection_->Start();
  }

  void ScheduleRetry(const std::string& error) {
    if (error != last_error_) {
      spdlog::warn("no connection to {}: {}", endpoint_.ToString(), error);
      last_error_ = error;
    }
    timer_.expires_after(retry_delay_);
    retry_delay_ = std::min(2 * retry_delay_, kMaxRetryDelay);
    timer_.async_wait([self = shared_from_this()](error_code /*error*/) {
      if (!self->is_stopped_) self->Resolve();
    });
  }

  void CloseSocket() {
    error_code ignored_error;
    socket_.close(ignored_error);
  }

  boost::asio::io_context& event_loop_;
  const Endpoint endpoint_;
  const ConnectionOptions options_;
  const ConnectionHandlers handlers_;
  std::optional<NameLookup> lookup_;
  tcp::socket socket_;
  Timer timer_;  // The connect timeout or the retry delay.
  std::shared_ptr<Connection> connection_;
  Duration retry_delay_ = kMinRetryDelay;
  std::string last_error_;
  bool is_stopped_ = false;
};

RpcClient::RpcClient(boost::asio::io_context& event_loop, Endpoint endpoint,
                     ConnectionOptions options, ConnectionHandlers handlers)
    : connector_(std::make_shared<Connector>(event_loop, std::move(endpoint),
                                             std::move(options),
                                             std::move(handlers))) {
  connector_->Resolve();
}

RpcClient::~RpcClient() { connector_->Stop(); }

Connection* RpcClient::GetConnection() const {
  return connector_->GetConnection();
}

}  // namespace moeserve
