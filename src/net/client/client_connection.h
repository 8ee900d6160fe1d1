#ifndef MOESERVE_NET_CLIENT_CLIENT_CONNECTION_H_
#define MOESERVE_NET_CLIENT_CLIENT_CONNECTION_H_

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <functional>
#include <memory>
#include <utility>

#include "net/client/http_client.h"

namespace moeserve {

// A connection to one of a RemoteServer's addresses, with TLS if its URL asks
// for it. Each handler must keep the connection alive until it is destroyed.
class ClientConnection {
 public:
  using ErrorCode = boost::system::error_code;
  using Handler = std::function<void(ErrorCode)>;

  explicit ClientConnection(boost::asio::io_context& event_loop)
      : socket_(event_loop), timer_(event_loop) {}

  // Tries each address in turn, from `first_address_index` modulo their count.
  // Starts elsewhere if that one failed recently. All but the last have a
  // timeout. `server` must outlive the operation.
  void Connect(const RemoteServer& server, size_t first_address_index,
               const Handler& handler);

  // `request` must outlive the operation.
  void WriteRequest(const ClientRequest& request, Handler handler);

  // Calls `handler` with an ErrorCode and the number of bytes read.
  template <typename ReadHandler>
  void ReadSome(boost::asio::mutable_buffer buffer, ReadHandler handler) {
    if (tls_stream_)
      return tls_stream_->async_read_some(buffer, std::move(handler));
    socket_.async_read_some(buffer, std::move(handler));
  }

  // The references must outlive the operation.
  void ReadResponse(boost::beast::flat_buffer& buffer,
                    http::response_parser<http::string_body>& parser,
                    Handler handler);

  // Of the address that is connected or being tried.
  size_t address_index() const { return address_index_; }

  // Sends a FIN, which unlike a reset acknowledges all received bytes.
  void ShutDownSending();

  // Makes the pending operation fail.
  void Close();

 private:
  void ConnectToNextAddress(const Handler& handler);
  void StartHandshake(bool is_loopback, const Handler& handler);
  void FinishAttempt(ErrorCode error, const Handler& handler);
  void CloseSocket();

  boost::asio::ip::tcp::socket socket_;
  std::unique_ptr<boost::asio::ssl::stream<boost::asio::ip::tcp::socket&>>
      tls_stream_;
  boost::asio::steady_timer timer_;
  const RemoteServer* server_ = nullptr;
  size_t address_index_ = 0;
  size_t finished_attempt_count_ = 0;
  size_t untried_address_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_CLIENT_CLIENT_CONNECTION_H_
