#include "client/http_client.h"

#include <fmt/format.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>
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
  absl::string_view authority =
      absl::StripSuffix(absl::StripSuffix(url, "/"), "/v1");
  const bool has_scheme = absl::ConsumePrefix(&authority, "http://");
  const bool has_port = authority.find(':') != absl::string_view::npos &&
                        !absl::EndsWith(authority, "]");
  const auto endpoint =
      Endpoint::Parse(absl::StrCat(authority, has_port ? "" : ":80"));
  if (!has_scheme || !endpoint.ok()) {
    return absl::InvalidArgumentError(
        fmt::format("a URL must be http://HOST[:PORT]; got \"{}\"", url));
  }
  boost::asio::io_context event_loop;
  error_code error;
  RemoteServer server{
      .authority = endpoint->ToString(),
      .endpoints =
          tcp::resolver(event_loop)
              .resolve(endpoint->host, std::to_string(endpoint->port), error)};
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
  const auto on_connect = [&](error_code error, const tcp::endpoint&) {
    if (error || !server.has_unverified_tls) return send_request(socket, error);
    tls_stream.emplace(socket, tls_context.emplace(ssl::context::tls_client))
        .async_handshake(ssl::stream_base::client, [&](error_code tls_error) {
          send_request(*tls_stream, tls_error);
        });
  };
  boost::asio::async_connect(socket, server.endpoints, on_connect);
  event_loop.run_for(kFetchTimeout);

  const std::string url = (server.has_unverified_tls ? "https://" : "http://") +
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

}  // namespace moeserve
