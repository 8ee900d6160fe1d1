#include "gateway/model_routes.h"

#include <ctime>
#include <utility>

#include "gateway/api/model_endpoints.h"
#include "gateway/http_responses.h"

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
  router.AddRoute("GET", "/tokenizer_info", kAccess,
                  [&config, &tokenizer](HttpCall& call) {
                    call.exchange->SendResponse(
                        {.body = FormatTokenizerInfo(config, tokenizer)});
                    return absl::OkStatus();
                  });
  for (const auto& route : {std::pair("/tokenize", &HandleTokenize),
                            std::pair("/detokenize", &HandleDetokenize)}) {
    router.AddRoute("POST", route.first, kAccess, [&, route](HttpCall& call) {
      const size_t body_size = call.request.body.size();
      worker.SendResponse(
          call, body_size, [&, route, body = std::move(call.request.body)] {
            return MakeJsonResponse(route.second(body, config, tokenizer));
          });
      return absl::OkStatus();
    });
  }
}

}  // namespace moeserve
