#ifndef MOESERVE_GATEWAY_API_MODEL_ENDPOINTS_H_
#define MOESERVE_GATEWAY_API_MODEL_ENDPOINTS_H_

#include <cstdint>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "model/config.h"
#include "model/text/tokenizer.h"

// The endpoints that depend on the model alone. Each function returns the JSON
// body of the response. Pass errors to ToApiError(). Thread-safe.

namespace moeserve {

// Bytes; about 20 times the text that fills the context.
inline constexpr size_t kMaxTokenizeTextSize = 256 << 10;
inline constexpr size_t kMaxDetokenizeTextSize = 4 << 20;

// POST /tokenize.
absl::StatusOr<std::string> HandleTokenize(std::string_view body,
                                           const ModelConfig& config,
                                           const Tokenizer& tokenizer);

// POST /detokenize.
absl::StatusOr<std::string> HandleDetokenize(std::string_view body,
                                             const ModelConfig& config,
                                             const Tokenizer& tokenizer);

// GET /v1/models. `created` is in Unix seconds.
std::string FormatModelList(const ModelConfig& config, int64_t created);

// GET /v1/models/{name}.
absl::StatusOr<std::string> HandleGetModel(std::string_view name,
                                           const ModelConfig& config,
                                           int64_t created);

// GET /tokenizer_info.
std::string FormatTokenizerInfo(const ModelConfig& config,
                                const Tokenizer& tokenizer);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_MODEL_ENDPOINTS_H_
