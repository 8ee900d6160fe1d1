#include "model/grammar/output_grammar.h"

#include <utility>

#include "base/parameter_error.h"
#include "base/status_macros.h"
#include "boost/json.hpp"
#include "fmt/format.h"
#include "model/grammar/schema_compiler.h"

namespace moeserve {
namespace {

absl::StatusOr<int> CompileParameter(const SchemaParameter& parameter,
                                     int types, GrammarBuilder& builder) {
  absl::StatusOr<int> node =
      CompileSchema(*parameter.schema, types, parameter.is_strict, builder);
  if (node.ok()) return node;
  return MakeParameterError(parameter.path,
                            fmt::format("{}: {}", parameter.path,
                                        std::string(node.status().message())),
                            "invalid_json_schema");
}

absl::StatusOr<int> CompileToolCalls(const OutputSpecification& specification,
                                     const ToolCallSyntax& syntax,
                                     GrammarBuilder& builder) {
  std::vector<int> calls;
  for (const CallableTool& tool : specification.tools) {
    ASSIGN_OR_RETURN(const int arguments,
                     CompileParameter(tool.parameters, kObjectType, builder));
    calls.push_back(builder.AddSymbols(
        SymbolString(tool.name.begin(), tool.name.end()) + syntax.infix,
        arguments));
  }
  const int call = builder.AddChoice(calls);
  const int later_call = builder.AddSymbols(syntax.separator, call);
  const int end = builder.AddSymbols(syntax.suffix, GrammarBuilder::kReturn);
  const int max_count =
      specification.allows_parallel_calls ? OutputBounds::kUnbounded : 1;
  const int list = builder.AddElements(call, later_call, 1, max_count, end);
  std::vector<int> openings;
  if (syntax.marker) {
    builder.message().set_tool_call_marker(*syntax.marker);
    openings.push_back(builder.AddSymbols(
        ConvertToSymbol(*syntax.marker) + syntax.prefix, list));
  }
  if (!syntax.text_marker.empty()) {
    const std::string opening =
        syntax.text_marker +
        std::string(syntax.prefix.begin(), syntax.prefix.end());
    builder.message().set_tool_call_opening(opening);
    builder.message().set_text_marker_size(syntax.text_marker.size());
    openings.push_back(builder.AddLiterals({opening}, list));
  }
  return builder.AddChoice(openings);
}

}  // namespace

std::string OutputSpecification::MakeCacheKey() const {
  std::string key =
      fmt::format("{:d}{:d}", requires_call, allows_parallel_calls);
  const auto add_schema = [&](std::string_view name,
                              const SchemaParameter& parameter) {
    key += fmt::format("\n{} {:d}{}", name, parameter.is_strict,
                       boost::json::serialize(*parameter.schema));
  };
  if (content) add_schema("", *content);
  for (const CallableTool& tool : tools) add_schema(tool.name, tool.parameters);
  return key;
}

absl::StatusOr<std::shared_ptr<const Grammar>> CompileOutputGrammar(
    const OutputSpecification& specification,
    const OutputConventions& conventions) {
  GrammarBuilder builder(conventions.bounds);
  wire::Grammar& message = builder.message();
  const std::optional<SchemaParameter>& content = specification.content;
  std::vector<int> roots;
  if (content) {
    ASSIGN_OR_RETURN(const int root,
                     CompileParameter(*content, kAnyType, builder));
    if (!specification.requires_call) roots.push_back(root);
  }
  if (!specification.tools.empty() && conventions.tool_call_syntax) {
    ASSIGN_OR_RETURN(roots.emplace_back(),
                     CompileToolCalls(specification,
                                      *conventions.tool_call_syntax, builder));
  }
  message.set_root(builder.AddChoice(roots));
  message.set_end_token(conventions.end_token);
  message.set_has_free_text(!content && !specification.requires_call);
  auto grammar = Grammar::Create(std::move(message));
  if (grammar.ok()) return grammar;
  const std::string path =
      content && specification.tools.empty() ? content->path : "tools";
  return MakeParameterError(
      path,
      fmt::format("{}: the schema {}", path,
                  std::string(grammar.status().message())),
      "invalid_json_schema");
}

}  // namespace moeserve
