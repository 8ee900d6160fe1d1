#include "net/client/client_connection.h"

#include <boost/asio/ssl/host_name_verification.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>

namespace moeserve {
namespace {

namespace ssl = boost::asio::ssl;

using boost::asio::ip::tcp;

// Allows for one retransmitted SYN and the TLS handshake.
constexpr std::chrono::seconds kAddressTimeout(2);

ssl::context& GetClientTlsContext() {
  static ssl::context context = [] {
    ssl::context result(ssl::context::tls_client);
    result.set_default_verify_paths();
    // OpenSSL's default order. A host that prefers P-384 would spend 3 ms per
    // handshake on each side; see journal/design/cluster-runner.md.
    SSL_CTX_set1_groups_list(result.native_handle(),
                             "X25519:P-256:P-521:P-384");
    return result;
  }();
  return context;
}

}  // namespace

void ClientConnection::Connect(const RemoteServer& server,
                               size_t first_address_index,
                               const Handler& handler) {
  server_ = &server;
  address_index_ = server.health->SelectAddress(
      first_address_index, server.endpoints.size(), Clock::now());
  untried_address_count_ = server.endpoints.size();
  ConnectToNextAddress(handler);
}

void ClientConnection::ConnectToNextAddress(const Handler& handler) {
  CloseSocket();
  tls_stream_.reset();
  if (--untried_address_count_ > 0) {
    timer_.expires_after(kAddressTimeout);
    timer_.async_wait(
        [this, handler, count = finished_attempt_count_](ErrorCode error) {
          if (!error && count == finished_attempt_count_) CloseSocket();
        });
  }
  const tcp::endpoint address = server_->endpoints[address_index_];
  socket_.async_connect(address, [this, address, handler](ErrorCode error) {
    if (!error) socket_.set_option(tcp::no_delay(true), error);
    if (error || !server_->has_tls) return FinishAttempt(error, handler);
    StartHandshake(address.address().is_loopback(), handler);
  });
}

void ClientConnection::StartHandshake(bool is_loopback,
                                      const Handler& handler) {
  tls_stream_ = std::make_unique<ssl::stream<tcp::socket&>>(
      socket_, GetClientTlsContext());
  SSL_set_tlsext_host_name(tls_stream_->native_handle(), server_->host.c_str());
  if (!is_loopback) {
    tls_stream_->set_verify_mode(ssl::verify_peer);
    tls_stream_->set_verify_callback(
        ssl::host_name_verification(server_->host));
  }
  tls_stream_->async_handshake(
      ssl::stream_base::client,
      [this, handler](ErrorCode error) { FinishAttempt(error, handler); });
}

void ClientConnection::FinishAttempt(ErrorCode error, const Handler& handler) {
  timer_.cancel();
  ++finished_attempt_count_;
  server_->health->RecordAttempt(address_index_, !error, Clock::now());
  if (!error || untried_address_count_ == 0) return handler(error);
  address_index_ = (address_index_ + 1) % server_->endpoints.size();
  ConnectToNextAddress(handler);
}

void ClientConnection::WriteRequest(const ClientRequest& request,
                                    Handler handler) {
  auto on_write = [handler = std::move(handler)](ErrorCode error, size_t) {
    handler(error);
  };
  if (tls_stream_)
    return http::async_write(*tls_stream_, request, std::move(on_write));
  http::async_write(socket_, request, std::move(on_write));
}

void ClientConnection::ReadResponse(
    boost::beast::flat_buffer& buffer,
    http::response_parser<http::string_body>& parser, Handler handler) {
  auto on_read = [handler = std::move(handler)](ErrorCode error, size_t) {
    handler(error);
  };
  if (tls_stream_)
    return http::async_read(*tls_stream_, buffer, parser, std::move(on_read));
  http::async_read(socket_, buffer, parser, std::move(on_read));
}

void ClientConnection::ShutDownSending() {
  ErrorCode ignored;
  socket_.shutdown(tcp::socket::shutdown_send, ignored);
}

void ClientConnection::Close() {
  untried_address_count_ = 0;
  CloseSocket();
}

void ClientConnection::CloseSocket() {
  ErrorCode ignored;
  socket_.close(ignored);
}

}  // namespace moeserve
