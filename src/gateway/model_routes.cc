#include "gateway/model_routes.h"

#include <ctime>
#include <memory>
#include <utility>

#include "gateway/api/model_endpoints.h"
#include "gateway/http_responses.h"
#include "gateway/request_errors.h"

namespace moeserve {

void AddModelRoutes(Router& router, const ModelConfig& config,
                    const Tokenizer& tokenizer, BodyWorker& worker) {
  constexpr auto kAccess = Router::Access::kTenant;
  const int64_t created_time = std::time(nullptr);
  router.AddRoute("GET", "/v1/models", kAccess,
                  [&config, created_time](HttpCall& call) {
                    call.exchange->SendResponse(
                        {.body = FormatModelList(config, created_time)});
                    return absl::OkStatus();
                  });
  router.AddRoute(
      "GET", "/v1/models/*", kAccess, [&config, created_time](HttpCall& call) {
        call.exchange->SendResponse(MakeJsonResponse(
            HandleGetModel(call.path_arguments[0], config, created_time)));
        return absl::OkStatus();
      });
  for (const auto& route : {std::pair("/tokenize", &HandleTokenize),
                            std::pair("/detokenize", &HandleDetokenize)}) {
    router.AddRoute("POST", route.first, kAccess, [&, route](HttpCall& call) {
      const size_t body_size = call.request.body.size();
      const auto response = std::make_shared<HttpResponse>();
      const bool is_submitted = worker.Submit(
          call.tenant.id, body_size,
          [&, route, response, body = std::move(call.request.body)] {
            *response = MakeJsonResponse(route.second(body, config, tokenizer));
          },
          [response, exchange = call.exchange] {
            exchange->SendResponse(*response);
          });
      if (!is_submitted) call.SendError(MakeParserQueueError());
      return absl::OkStatus();
    });
  }
}

}  // namespace moeserve
