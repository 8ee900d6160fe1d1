#include "ledger_member/io/background_server.h"

#include <thread>

#include "base/catch_exceptions.h"
#include "base/status_macros.h"
#include "net/http/http_server.h"
#include "net/http/tls.h"

namespace moeserve::ledger_member {
namespace {

constexpr HttpLimits kMemberHttpLimits = {.max_connection_count = 256};

struct BackgroundServer {
  ~BackgroundServer() { event_loop.stop(); }

  boost::asio::io_context event_loop{1};
  std::unique_ptr<HttpServer> server;
  std::jthread thread;
};

HttpResponse MakeErrorResponse(int status, const std::string& message) {
  return {.status = status, .content_type = "text/plain", .body = message};
}

}  // namespace

absl::StatusOr<std::shared_ptr<void>> StartBackgroundServer(
    const MemberConfig& config, uint16_t port, bool has_tls,
    const RequestHandler& handler) {
  TlsContext context;
  if (has_tls) {
    ASSIGN_OR_RETURN(context,
                     LoadTlsContext(config.certificate_file, config.key_file));
  }
  const auto respond = [handler](
                           const HttpRequest& request,
                           const std::shared_ptr<HttpExchange>& exchange) {
    HttpResponse response;
    const absl::Status status =
        CatchExceptions([&] { response = handler(request); });
    exchange->SendResponse(
        status.ok() ? response : MakeErrorResponse(500, status.ToString()));
  };
  const auto result = std::make_shared<BackgroundServer>();
  ASSIGN_OR_RETURN(result->server,
                   HttpServer::Listen(result->event_loop,
                                      {config.GetLocalMember().host, port},
                                      kMemberHttpLimits, context,
                                      {respond, MakeErrorResponse}));
  result->thread = std::jthread([&loop = result->event_loop] { loop.run(); });
  return result;
}

}  // namespace moeserve::ledger_member
