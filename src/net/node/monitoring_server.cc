#include "net/node/monitoring_server.h"

#include <civetweb.h>
#include <fmt/format.h>
#include <prometheus/text_serializer.h>

#include <array>
#include <utility>

#include "absl/strings/escaping.h"
#include "absl/strings/strip.h"
#include "base/crypto.h"

namespace moeserve {
namespace {

// Each of `headers` ends with CRLF.
void SendText(mg_connection* connection, int status, const std::string& body,
              std::string_view headers = "") {
  std::string response = fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: text/plain; charset=utf-8\r\n"
      "Content-Length: {}\r\nConnection: close\r\n{}\r\n",
      status, mg_get_response_code_text(connection, status), body.size(),
      headers);
  const std::string_view method =
      mg_get_request_info(connection)->request_method;
  if (method != "HEAD") response += body;
  mg_write(connection, response.data(), response.size());
}

}  // namespace

MonitoringServer::MonitoringServer(const prometheus::Registry& registry,
                                   std::string password,
                                   HealthCheck check_health)
    : registry_(registry),
      password_(std::move(password)),
      check_health_(std::move(check_health)),
      context_(nullptr, mg_stop) {}

absl::Status MonitoringServer::Listen(const Endpoint& endpoint) {
  const std::string address = endpoint.ToString();
  std::array<const char*, 5> options = {"listening_ports", address.c_str(),
                                        "num_threads", "2", nullptr};
  mg_callbacks callbacks{};
  callbacks.begin_request = [](mg_connection* connection) {
    static_cast<const MonitoringServer*>(
        mg_get_request_info(connection)->user_data)
        ->HandleRequest(connection);
    return 1;  // The request has been answered.
  };
  context_.reset(mg_start(&callbacks, this, options.data()));
  if (context_) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("cannot serve metrics on {}: --metrics-listen must be a free "
                  "port on a local address",
                  address));
}

void MonitoringServer::HandleRequest(mg_connection* connection) const {
  const auto path =
      absl::NullSafeStringView(mg_get_request_info(connection)->local_uri);
  if (path == "/health") {
    const absl::Status health = check_health_();
    SendText(connection, health.ok() ? 200 : 503,
             std::string(health.message()));
  } else if (path != "/metrics") {
    SendText(connection, 404, "the path must be /metrics or /health");
  } else if (!IsAuthorized(connection)) {
    SendText(connection, 401, "",
             "WWW-Authenticate: Basic realm=\"metrics\"\r\n");
  } else {
    SendText(connection, 200,
             prometheus::TextSerializer().Serialize(registry_.Collect()));
  }
}

bool MonitoringServer::IsAuthorized(const mg_connection* connection) const {
  auto header =
      absl::NullSafeStringView(mg_get_header(connection, "Authorization"));
  std::string credentials;  // USER:PASSWORD, with any user.
  if (!absl::ConsumePrefix(&header, "Basic ") ||
      !absl::Base64Unescape(header, &credentials)) {
    return false;
  }
  const size_t colon_index = credentials.find(':');
  return colon_index != std::string::npos &&
         AreSecretsEqual(credentials.substr(colon_index + 1), password_);
}

}  // namespace moeserve
