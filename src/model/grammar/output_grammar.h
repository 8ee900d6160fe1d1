#ifndef MOESERVE_MODEL_GRAMMAR_OUTPUT_GRAMMAR_H_
#define MOESERVE_MODEL_GRAMMAR_OUTPUT_GRAMMAR_H_

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "boost/json/value.hpp"
#include "model/grammar/grammar.h"
#include "model/grammar/output_bounds.h"
#include "model/grammar/tool_call_syntax.h"

namespace moeserve {

struct SchemaParameter {
  std::string path;  // The `param` of errors.
  const boost::json::value* schema = nullptr;
  bool is_strict = false;
};

struct CallableTool {
  std::string name;
  SchemaParameter parameters;
};

// What a request asks of its output: content, tool calls, or either.
struct OutputSpecification {
  bool empty() const { return !content && tools.empty(); }
  // Returns a string that only equal specifications share.
  std::string MakeCacheKey() const;

  std::optional<SchemaParameter> content;  // Free text if absent.
  std::vector<CallableTool> tools;
  bool requires_call = false;
  bool allows_parallel_calls = true;
};

// What a model contributes to its grammars.
struct OutputConventions {
  TokenId end_token = 0;
  OutputBounds bounds;
  std::optional<ToolCallSyntax> tool_call_syntax;
};

// Requires a specification that is not empty, and has tools only if there is a
// syntax for them. Errors come from MakeParameterError(). Thread-safe.
absl::StatusOr<std::shared_ptr<const Grammar>> CompileOutputGrammar(
    const OutputSpecification& specification,
    const OutputConventions& conventions);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_OUTPUT_GRAMMAR_H_
