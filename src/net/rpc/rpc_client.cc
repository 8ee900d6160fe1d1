#include "net/rpc/rpc_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <string>
#include <utility>

#include "base/timer.h"

namespace moeserve {
namespace {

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
        retry_timer_(event_loop) {}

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
    connection_ = options_.network->Connect(event_loop_, endpoint_, options_,
                                            std::move(handlers));
  }

  void Stop() {
    is_stopped_ = true;
    retry_timer_.cancel();
    if (connection_) connection_->Abandon();
  }

  Connection* GetConnection() const {
    return connection_ && connection_->is_open() ? connection_.get() : nullptr;
  }

 private:
  void ScheduleRetry(const std::string& error) {
    if (error != last_error_) {
      spdlog::warn("no connection to {}: {}", endpoint_.ToString(), error);
      last_error_ = error;
    }
    retry_timer_.expires_after(retry_delay_);
    retry_delay_ = std::min(2 * retry_delay_, kMaxRetryDelay);
    retry_timer_.async_wait([self = shared_from_this()](error_code /*error*/) {
      if (!self->is_stopped_) self->StartConnection();
    });
  }

  boost::asio::io_context& event_loop_;
  const Endpoint endpoint_;
  const ConnectionOptions options_;
  const ConnectionHandlers handlers_;
  Timer retry_timer_;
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
  connector_->StartConnection();
}

RpcClient::~RpcClient() { connector_->Stop(); }

Connection* RpcClient::GetConnection() const {
  return connector_->GetConnection();
}

}  // namespace moeserve
