#include "net/client/http_client.h"

#include <fmt/format.h>

#include <boost/asio/io_context.hpp>
#include <boost/url/parse.hpp>

#include "absl/strings/strip.h"
#include "base/catch_exceptions.h"
#include "base/status_macros.h"
#include "net/client/client_connection.h"
#include "net/rpc/endpoint.h"

namespace moeserve {

namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr size_t kMaxBodySize = size_t{256} << 20;

// Asio throws if it gets no file descriptor, and Beast on a trailer of 64 KiB.
absl::Status ExchangeMessages(
    const RemoteServer& server, const ClientRequest& request,
    size_t first_address_index, Duration timeout,
    http::response_parser<http::string_body>& parser) {
  boost::asio::io_context event_loop;
  ClientConnection connection(event_loop);
  boost::beast::flat_buffer buffer;
  error_code result = boost::asio::error::timed_out;
  const auto on_finish = [&](error_code error) { result = error; };
  const auto on_write = [&](error_code error) {
    if (error) return on_finish(error);
    connection.ReadResponse(buffer, parser, on_finish);
  };
  connection.Connect(server, first_address_index, [&](error_code error) {
    if (error) return on_finish(error);
    connection.WriteRequest(request, on_write);
  });
  event_loop.run_for(timeout);
  return result ? absl::UnavailableError(result.message()) : absl::OkStatus();
}

}  // namespace

absl::StatusOr<RemoteServer> RemoteServer::Resolve(
    const std::string& url, const std::vector<std::string>& addresses) {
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
  RemoteServer server{.host = endpoint.host,
                      .authority = endpoint.ToString(),
                      .has_tls = has_tls};
  boost::asio::io_context event_loop;
  for (const std::string& host :
       addresses.empty() ? std::vector{endpoint.host} : addresses) {
    error_code error;
    const auto results =
        tcp::resolver(event_loop)
            .resolve(host, std::to_string(endpoint.port), error);
    if (error) {
      return absl::UnavailableError(fmt::format("cannot resolve {}: {}",
                                                addresses.empty() ? url : host,
                                                error.message()));
    }
    server.endpoints.insert(server.endpoints.end(), results.begin(),
                            results.end());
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
                                      const ClientRequest& request,
                                      size_t first_address_index,
                                      Duration timeout) {
  http::response_parser<http::string_body> parser;
  parser.body_limit(kMaxBodySize);
  const absl::Status status = CatchExceptions([&] {
    return ExchangeMessages(server, request, first_address_index, timeout,
                            parser);
  });

  const std::string url = (server.has_tls ? "https://" : "http://") +
                          server.authority + std::string(request.target());
  if (!status.ok()) {
    return absl::UnavailableError(
        fmt::format("{}: {}", url, std::string(status.message())));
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
                                     const std::string& api_key,
                                     Duration timeout) {
  ASSIGN_OR_RETURN(const RemoteServer server, RemoteServer::Resolve(base_url));
  const ClientRequest request =
      BuildHttpRequest(server, http::verb::get, path, api_key);
  absl::StatusOr<json::value> response;
  for (size_t index = 0; index < server.endpoints.size(); ++index) {
    response = FetchJson(server, request, index, timeout);
    if (!absl::IsUnavailable(response.status())) break;
  }
  return response;
}

}  // namespace moeserve
