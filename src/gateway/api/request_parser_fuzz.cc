#include <cstdint>
#include <cstdlib>

#include "boost/json.hpp"
#include "gateway/api/api_testing.h"
#include "gateway/api/error.h"
#include "gateway/api/model_endpoints.h"
#include "gateway/api/request_parser.h"
#include "model/text/tokenizer_generator.h"

namespace moeserve {
namespace {

// An error must be a 4xx whose body is valid JSON; parse() throws otherwise.
void CheckStatus(const absl::Status& status) {
  if (status.ok()) return;
  const ApiError error = ToApiError(status);
  if (error.http_status >= 500) std::abort();
  boost::json::parse(FormatErrorBody(error));
}

void CheckBody(std::string_view body) {
  static const Tokenizer tokenizer =
      Tokenizer::Parse(GenerateTokenizerModel()).value();
  const ModelConfig config = MakeApiTestConfig();
  CheckStatus(HandleTokenize(body, config, tokenizer).status());
  CheckStatus(HandleDetokenize(body, config, tokenizer).status());

  const absl::StatusOr<ParsedRequest> parsed =
      ParseGenerationRequest(body, RequestKind::kEither, config, tokenizer);
  CheckStatus(parsed.status());
  if (!parsed.ok()) return;
  for (const GenerationRequest& request : parsed->generations) {
    if (request.prompt.empty() || request.max_tokens < 1 ||
        request.prompt.size() + request.max_tokens > config.context_length) {
      std::abort();
    }
    for (const TokenId token : request.prompt) {
      if (token < 0 || token >= tokenizer.vocabulary_size()) std::abort();
    }
  }
}

}  // namespace
}  // namespace moeserve

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  moeserve::CheckBody({reinterpret_cast<const char*>(data), size});
  return 0;
}
