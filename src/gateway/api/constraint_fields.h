#ifndef MOESERVE_GATEWAY_API_CONSTRAINT_FIELDS_H_
#define MOESERVE_GATEWAY_API_CONSTRAINT_FIELDS_H_

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "gateway/api/field_reader.h"
#include "gateway/api/response_options.h"
#include "model/grammar/output_grammar.h"
#include "model/text/tokenizer.h"

// The request fields that constrain the output: response_format, text.format,
// tools, tool_choice and parallel_tool_calls.

namespace moeserve {

inline constexpr int kMaxToolCount = 128;
inline constexpr int kMaxToolNameSize = 128;
inline constexpr size_t kMaxSchemaTextSize = 256 << 10;  // Of one request.

struct ConstraintFields {
  OutputSpecification specification;  // Points into the request's body.
  // For the prompt: a JSON object for each tool, callable or not.
  std::vector<std::string> tool_descriptions;
  std::string echoed_fields;  // As in ResponseHeader.
};

absl::StatusOr<ConstraintFields> ReadConstraintFields(
    FieldReader& fields, const ResponseOptions& options);

// Returns the grammar of a specification, possibly from a cache.
using GrammarSource =
    std::function<absl::StatusOr<std::shared_ptr<const Grammar>>(
        const OutputSpecification&)>;

// Requires a specification that is not empty. Thread-safe.
absl::StatusOr<std::shared_ptr<const Grammar>> CompileGrammar(
    const OutputSpecification& specification, const Tokenizer& tokenizer);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_CONSTRAINT_FIELDS_H_
