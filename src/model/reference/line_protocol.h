#ifndef MOESERVE_MODEL_REFERENCE_LINE_PROTOCOL_H_
#define MOESERVE_MODEL_REFERENCE_LINE_PROTOCOL_H_

#include <cstdint>
#include <string>
#include <string_view>

#include "model/reference/reference_model.h"
#include "model/text/tokenizer.h"

namespace moeserve {

// The input and output lines of `moeserve reference` (docs/model-directory.md).

enum class LineMode {
  kGenerate,  // The line is a completions or chat body.
  kVerify,    // The body also has `token_ids`, and may have `token_logprobs`.
};

struct LineResult {
  std::string json;
  bool is_success = false;  // False for an error or a mismatch.
};

// Thread-safe.
LineResult ProcessLine(const ReferenceModel& model, const Tokenizer& tokenizer,
                       LineMode mode, std::string_view line,
                       int64_t line_number);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_REFERENCE_LINE_PROTOCOL_H_
