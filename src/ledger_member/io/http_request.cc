#include "ledger_member/io/http_request.h"

#include <fcntl.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "base/catch_exceptions.h"

namespace moeserve::ledger_member {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;

// Runs asynchronous operations one by one, since only those have timeouts.
// Errors are exceptions.
class BlockingConnection {
 public:
  MemberResponse Send(const MemberConfig& config,
                      const MemberRequest& request) {
    timeout_ = request.timeout;
    if (!socket_.socket().is_open()) {
      Connect(request);
      if (request.has_tls) StartTls(config, request.host);
    }
    return tls_stream_ ? Exchange(*tls_stream_, request)
                       : Exchange(socket_, request);
  }

  void Connect(const MemberRequest& request) {
    timeout_ = request.timeout;
    RunStep([&](auto handler) {
      socket_.async_connect(
          {asio::ip::make_address(request.host), request.port}, handler);
    });
    socket_.socket().set_option(asio::ip::tcp::no_delay(true));
    fcntl(socket_.socket().native_handle(), F_SETFD, FD_CLOEXEC);
  }

  bool is_reusable() const { return is_reusable_; }

 private:
  using Parser = beast::http::response_parser<beast::http::string_body>;

  void StartTls(const MemberConfig& config, const std::string& host) {
    asio::ssl::context& context =
        tls_context_.emplace(asio::ssl::context::tls_client);
    context.load_verify_file(config.authority_file);
    context.use_certificate_chain_file(config.certificate_file);
    context.use_private_key_file(config.key_file, asio::ssl::context::pem);
    context.set_verify_mode(asio::ssl::verify_peer);
    auto& stream = tls_stream_.emplace(socket_, context);
    X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(stream.native_handle()),
                                  host.c_str());
    RunStep([&](auto handler) {
      stream.async_handshake(asio::ssl::stream_base::client, handler);
    });
  }

  template <typename Start>
  void RunStep(const Start& start, Parser* parser = nullptr) {
    beast::error_code error;
    socket_.expires_after(timeout_);
    start([&](beast::error_code result, auto&&...) { error = result; });
    event_loop_.restart();
    event_loop_.run();
    // Patroni ends a body by closing the connection, without TLS's alert.
    if (error == asio::ssl::error::stream_truncated && parser != nullptr &&
        parser->is_header_done()) {
      error = {};
      parser->put_eof(error);
    }
    if (error) throw beast::system_error(error);
  }

  template <typename Stream>
  MemberResponse Exchange(Stream& stream, const MemberRequest& request) {
    beast::http::request<beast::http::string_body> message(
        beast::http::string_to_verb(request.method), request.target, 11,
        request.body);
    message.set("Host", absl::StrCat(request.host, ":", request.port));
    for (const auto& [name, value] : request.headers) message.set(name, value);
    message.prepare_payload();
    RunStep([&](auto handler) {
      beast::http::async_write(stream, message, handler);
    });
    beast::flat_buffer buffer;
    Parser parser;
    RunStep(
        [&](auto handler) {
          beast::http::async_read(stream, buffer, parser, handler);
        },
        &parser);
    is_reusable_ = parser.keep_alive();
    MemberResponse response{.status = parser.get().result_int(),
                            .body = std::move(parser.get().body())};
    for (const auto& field : parser.get()) {
      response.headers.emplace(field.name_string(), field.value());
    }
    return response;
  }

  asio::io_context event_loop_{1};
  beast::tcp_stream socket_{event_loop_};
  std::optional<asio::ssl::context> tls_context_;
  std::optional<asio::ssl::stream<beast::tcp_stream&>> tls_stream_;
  Duration timeout_{};
  bool is_reusable_ = false;
};

}  // namespace

absl::StatusOr<MemberResponse> SendRequest(const MemberConfig& config,
                                           const MemberRequest& request) {
  thread_local std::map<std::string, std::unique_ptr<BlockingConnection>>
      idle_connections;
  const std::string address = absl::StrCat(request.host, ":", request.port);
  std::unique_ptr<BlockingConnection> connection;
  if (request.reuses_connection)
    connection = std::move(idle_connections[address]);
  const bool is_reused = connection != nullptr;
  try {
    if (!is_reused) connection = std::make_unique<BlockingConnection>();
    MemberResponse response = connection->Send(config, request);
    if (request.reuses_connection && connection->is_reusable()) {
      idle_connections[address] = std::move(connection);
    }
    return response;
  } catch (const beast::system_error& error) {
    // The server may have closed the connection while it was idle.
    if (is_reused && error.code() != beast::error::timeout) {
      return SendRequest(config, request);
    }
    return absl::UnavailableError(error.code().message());
  }
}

absl::Status ProbePort(const std::string& host, uint16_t port,
                       Duration timeout) {
  const absl::Status status = CatchExceptions([&] {
    BlockingConnection().Connect(
        {.host = host, .port = port, .timeout = timeout});
  });
  return status.ok() ? status : absl::UnavailableError(status.message());
}

std::string FormatQuery(const Settings& parameters) {
  return absl::StrJoin(
      parameters, "&", [](std::string* text, const auto& pair) {
        absl::StrAppend(
            text, pair.first, "=",
            boost::urls::encode(pair.second, boost::urls::unreserved_chars));
      });
}

}  // namespace moeserve::ledger_member
