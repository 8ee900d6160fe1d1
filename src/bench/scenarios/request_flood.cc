#include "bench/scenarios/request_flood.h"

#include <deque>
#include <optional>

#include "net/client/client_connection.h"

namespace moeserve::bench {
namespace {

// Repeats one request on a persistent connection.
class FloodClient {
 public:
  FloodClient(boost::asio::io_context& event_loop, const RemoteServer& server,
              const ClientRequest& request,
              std::map<int, int64_t>& status_counts)
      : server_(server),
        request_(request),
        status_counts_(status_counts),
        connection_(event_loop) {}

  void Connect() {
    buffer_.clear();
    connection_.Connect(server_, 0, MakeHandler(&FloodClient::WriteRequest));
  }

 private:
  // The handler calls `next_step`, or reconnects after an error.
  ClientConnection::Handler MakeHandler(void (FloodClient::*next_step)()) {
    return [this, next_step](ClientConnection::ErrorCode error) {
      (this->*(error ? &FloodClient::Connect : next_step))();
    };
  }

  void WriteRequest() {
    connection_.WriteRequest(request_, MakeHandler(&FloodClient::ReadResponse));
  }

  void ReadResponse() {
    connection_.ReadResponse(buffer_, parser_.emplace(),
                             MakeHandler(&FloodClient::HandleResponse));
  }

  void HandleResponse() {
    ++status_counts_[static_cast<int>(parser_->get().result_int())];
    WriteRequest();
  }

  const RemoteServer& server_;
  const ClientRequest& request_;
  std::map<int, int64_t>& status_counts_;
  ClientConnection connection_;
  boost::beast::flat_buffer buffer_;
  std::optional<http::response_parser<http::string_body>> parser_;
};

}  // namespace

std::map<int, int64_t> FloodServer(const RemoteServer& server,
                                   ClientRequest request, int connection_count,
                                   const std::stop_token& stop) {
  request.keep_alive(true);
  std::map<int, int64_t> status_counts;
  boost::asio::io_context event_loop;
  std::deque<FloodClient> clients;
  for (int i = 0; i < connection_count; ++i) {
    clients.emplace_back(event_loop, server, request, status_counts).Connect();
  }
  const std::stop_callback on_stop(stop, [&] { event_loop.stop(); });
  event_loop.run();
  return status_counts;
}

}  // namespace moeserve::bench
