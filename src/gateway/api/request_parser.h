#ifndef MOESERVE_GATEWAY_API_REQUEST_PARSER_H_
#define MOESERVE_GATEWAY_API_REQUEST_PARSER_H_

#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "gateway/api/constraint_fields.h"
#include "gateway/api/output_item_id.h"
#include "gateway/api/response_options.h"
#include "model/generation_request.h"
#include "model/text/tokenizer.h"

namespace moeserve {

inline constexpr int kMaxPromptCount = 32;
inline constexpr int kMaxStopStringCount = 16;
inline constexpr int kMaxStopStringSize = 256;  // Bytes.
inline constexpr int kMaxStopTokenCount = 64;
// Over all choices and prompts, each of which is sent with its own copy.
inline constexpr size_t kMaxTotalBiasCount = 1 << 18;
inline constexpr int kMaxTopLogprobCount = 20;

enum class RequestKind {
  kCompletions,
  kChat,
  kResponses,
  kEither,  // Chat if the body has `messages`; responses if it has `input`.
};

struct ParsedRequest {
  // One per prompt, in order. Several only if `options.stream` is false.
  std::vector<GenerationRequest> generations;
  ResponseOptions options;
  // If false, every `sampling.seed` is 0 and the caller should draw one.
  bool has_seed = false;
  // True if a later request may refer to the answer by an id without its text.
  // Stop conditions and tools exclude that: the tokens alone then give no text.
  bool should_retain_output = false;
  std::string echoed_fields;  // For ResponseHeader.
  // The valid parameters and schema keywords that cannot have their effect, as
  // the value of a header. Empty if there are none.
  std::string ignored_parameters;
};

// Validates a JSON body and tokenizes its prompts. Pass errors to ToApiError().
// The caller limits the size of `body`; time and memory are linear in it, and
// text that cannot fit the context is refused without being tokenized.
// Without `get_grammar`, it also compiles any schemas. Thread-safe.
absl::StatusOr<ParsedRequest> ParseGenerationRequest(
    std::string_view body, RequestKind kind, const ModelConfig& config,
    const Tokenizer& tokenizer, const AnswerFinder& find_answer = nullptr,
    const GrammarSource& get_grammar = nullptr);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_REQUEST_PARSER_H_
