#include "net/node/monitoring_server.h"

#include <fmt/format.h>
#include <prometheus/text_serializer.h>

#include <boost/asio/post.hpp>
#include <utility>

#include "absl/strings/escaping.h"
#include "absl/strings/strip.h"
#include "base/catch_exceptions.h"
#include "base/crypto.h"
#include "net/http/http_server.h"
#include "net/http/request_target.h"

namespace moeserve {
namespace {

constexpr std::chrono::seconds kHealthTimeout(1);
// A new connection replaces the oldest idle one.
constexpr HttpLimits kMonitoringLimits = {.max_body_bytes = size_t{16} << 10,
                                          .max_connection_count = 64};

HttpResponse MakeTextResponse(int status, const std::string& body) {
  return {.status = status,
          .content_type = "text/plain; charset=utf-8",
          .body = body};
}

}  // namespace

MonitoringServer::MonitoringServer(const prometheus::Registry& registry,
                                   std::string password,
                                   boost::asio::io_context& node_event_loop,
                                   HealthCheck check_health)
    : registry_(registry),
      password_(std::move(password)),
      node_event_loop_(node_event_loop),
      check_health_(std::move(check_health)) {}

MonitoringServer::~MonitoringServer() { event_loop_.stop(); }

absl::Status MonitoringServer::Listen(const Endpoint& endpoint,
                                      TlsContext tls_context) {
  auto server = HttpServer::Listen(
      event_loop_, endpoint, kMonitoringLimits, std::move(tls_context),
      {std::bind_front(&MonitoringServer::HandleRequest, this),
       MakeTextResponse});
  if (!server.ok()) {
    return absl::UnavailableError(fmt::format(
        "cannot serve metrics on {}: --metrics-listen must be a free "
        "port on a local address",
        endpoint.ToString()));
  }
  server_ = *std::move(server);
  thread_ = std::jthread([this] { event_loop_.run(); });
  return absl::OkStatus();
}

void MonitoringServer::HandleRequest(
    const HttpRequest& request, const std::shared_ptr<HttpExchange>& exchange) {
  const absl::StatusOr<RequestTarget> target =
      CatchExceptions([&] { return RequestTarget::Parse(request.target); });
  if (target.ok() && target->Match("/health")) return SendHealth(exchange);
  HttpResponse response;
  if (!target.ok() || !target->Match("/metrics")) {
    response = MakeTextResponse(404, "the path must be /metrics or /health");
  } else if (!IsAuthorized(request)) {
    response = MakeTextResponse(401, "");
    response.headers = {{"WWW-Authenticate", R"(Basic realm="metrics")"}};
  } else {
    response = MakeTextResponse(
        200, prometheus::TextSerializer().Serialize(registry_.Collect()));
  }
  exchange->SendResponse(response);
}

void MonitoringServer::SendHealth(
    const std::shared_ptr<HttpExchange>& exchange) {
  struct PendingCheck {
    boost::asio::steady_timer timer;
    absl::Status health;
  };
  const auto check = std::make_shared<PendingCheck>(
      PendingCheck{boost::asio::steady_timer(event_loop_, kHealthTimeout),
                   absl::UnavailableError(
                       fmt::format("the event loop did not respond within {} s",
                                   kHealthTimeout.count()))});
  check->timer.async_wait([check, exchange](auto /*error*/) {
    exchange->SendResponse(MakeTextResponse(
        check->health.ok() ? 200 : 503, std::string(check->health.message())));
  });
  boost::asio::post(
      node_event_loop_, [this, weak_check = std::weak_ptr(check)] {
        boost::asio::post(event_loop_, [weak_check, health = check_health_()] {
          if (const auto pending = weak_check.lock()) {
            pending->health = health;
            pending->timer.cancel();
          }
        });
      });
}

bool MonitoringServer::IsAuthorized(const HttpRequest& request) const {
  const std::string value(request.GetHeader("authorization"));
  absl::string_view header = value;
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
