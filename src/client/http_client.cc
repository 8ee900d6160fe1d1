#include "client/http_client.h"

#include <fmt/format.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>
#include <boost/url/parse.hpp>
#include <optional>

#include "absl/strings/strip.h"
#include "base/status_macros.h"
#include "rpc/endpoint.h"

namespace moeserve {

namespace {

namespace ssl = boost::asio::ssl;

using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr std::chrono::seconds kFetchTimeout(10);
constexpr size_t kMaxBodySize = size_t{256} << 20;

}  // namespace

absl::StatusOr<RemoteServer> RemoteServer::Resolve(const std::string& url) {
  const auto parts = boost::urls::parse_absolute_uri(url);
  const bool has_tls =
      parts && parts->scheme_id() == boost::urls::scheme::https;
  if (!parts || !(has_tls || parts->scheme_id() == boost::urls::scheme::http) ||
      parts->host().empty() ||
      (parts->has_port() && parts->port_number() == 0) ||
      !absl::StripSuffix(absl::StripSuffix(parts->path(), "/"), "/v1")
           .empty()) {
    return absl::InvalidArgumentError(
        fmt::format("a URL must be http[s]://HOST[:PORT]; got \"{}\"", url));
  }
  Endpoint endpoint{parts->host_address(), parts->port_number()};
  if (!parts->has_port()) endpoint.port = has_tls ? 443 : 80;
  boost::asio::io_context event_loop;
  error_code error;
  RemoteServer server{
      .host = endpoint.host,
      .authority = endpoint.ToString(),
      .endpoints =
          tcp::resolver(event_loop)
              .resolve(endpoint.host, std::to_string(endpoint.port), error),
      .has_tls = has_tls};
  if (error) {
    return absl::UnavailableError(
        fmt::format("cannot resolve {}: {}", url, error.message()));
  }
  return server;
}

ClientRequest BuildHttpRequest(const RemoteServer& server, http::verb method,
                               const std::string& path,
                               const std::string& api_key, std::string body) {
  ClientRequest request(method, path, /*version=*/11, std::move(body));
  request.set(http::field::host, server.authority);
  request.keep_alive(false);
  if (!api_key.empty()) {
    request.set(http::field::authorization, "Bearer " + api_key);
  }
  if (!request.body().empty()) {
    request.set(http::field::content_type, "application/json");
  }
  request.prepare_payload();
  return request;
}

absl::StatusOr<json::value> FetchJson(const RemoteServer& server,
                                      const ClientRequest& request) {
  boost::asio::io_context event_loop;
  tcp::socket socket(event_loop);
  std::optional<ssl::context> tls_context;
  std::optional<ssl::stream<tcp::socket&>> tls_stream;
  boost::beast::flat_buffer buffer;
  http::response_parser<http::string_body> parser;
  parser.body_limit(kMaxBodySize);
  error_code result = boost::asio::error::timed_out;
  const auto on_read = [&](error_code error, size_t) { result = error; };
  const auto send_request = [&](auto& stream, error_code error) {
    if (error) return on_read(error, 0);
    http::async_write(stream, request, [&](error_code write_error, size_t) {
      if (write_error) return on_read(write_error, 0);
      http::async_read(stream, buffer, parser, on_read);
    });
  };
  const auto on_connect = [&](error_code error, const tcp::endpoint& peer) {
    if (error || !server.has_tls) return send_request(socket, error);
    tls_context.emplace(ssl::context::tls_client).set_default_verify_paths();
    tls_stream.emplace(socket, *tls_context);
    SSL_set_tlsext_host_name(tls_stream->native_handle(), server.host.c_str());
    if (!peer.address().is_loopback()) {
      tls_stream->set_verify_mode(ssl::verify_peer);
      tls_stream->set_verify_callback(ssl::host_name_verification(server.host));
    }
    tls_stream->async_handshake(
        ssl::stream_base::client,
        [&](error_code tls_error) { send_request(*tls_stream, tls_error); });
  };
  boost::asio::async_connect(socket, server.endpoints, on_connect);
  event_loop.run_for(kFetchTimeout);

  const std::string url = (server.has_tls ? "https://" : "http://") +
                          server.authority + std::string(request.target());
  if (result) {
    return absl::UnavailableError(fmt::format("{}: {}", url, result.message()));
  }
  const auto& response = parser.get();
  if (http::to_status_class(response.result()) !=
      http::status_class::successful) {
    return absl::Status(response.result() == http::status::not_found
                            ? absl::StatusCode::kNotFound
                            : absl::StatusCode::kUnavailable,
                        fmt::format("{} returned status {}: {:.200}", url,
                                    response.result_int(), response.body()));
  }
  return response.body().empty() ? json::value() : ParseJson(response.body());
}

absl::StatusOr<json::value> FetchUrl(const std::string& base_url,
                                     const std::string& path,
                                     const std::string& api_key) {
  ASSIGN_OR_RETURN(const RemoteServer server, RemoteServer::Resolve(base_url));
  return FetchJson(server,
                   BuildHttpRequest(server, http::verb::get, path, api_key));
}

}  // namespace moeserve
