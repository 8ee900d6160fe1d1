#include "model/grammar/output_grammar.h"

#include <utility>

#include "base/parameter_error.h"
#include "base/status_macros.h"
#include "boost/json.hpp"
#include "fmt/format.h"
#include "model/grammar/schema_compiler.h"

namespace moeserve {
namespace {

absl::StatusOr<int> CompileParameter(
    const SchemaParameter& parameter, int types, GrammarBuilder& builder,
    std::vector<std::string>& ignored_keywords) {
  const absl::StatusOr<CompiledSchema> schema =
      CompileSchema(*parameter.schema, types, parameter.is_strict, builder);
  if (schema.ok()) {
    for (const std::string& location : schema->ignored_keywords) {
      if (ignored_keywords.size() < kMaxIgnoredKeywordCount)
        ignored_keywords.push_back(parameter.path + location);
    }
    return schema->node;
  }
  return MakeParameterError(parameter.path,
                            fmt::format("{}: {}", parameter.path,
                                        std::string(schema.status().message())),
                            "invalid_json_schema");
}

absl::StatusOr<int> CompileToolCalls(
    const OutputSpecification& specification, ToolCallSyntax syntax,
    GrammarBuilder& builder, std::vector<std::string>& ignored_keywords) {
  // With several tools, invalid arguments for one could force another's name.
  const bool allows_arguments_first =
      specification.tools.size() == 1 && syntax.HasJsonCalls();
  SymbolString name_key;
  if (allows_arguments_first) {
    builder.message().set_only_tool_name(specification.tools[0].name);
    name_key = kNameKeyText;
    syntax.prefix.resize(syntax.prefix.size() - name_key.size());
    syntax.separator.resize(syntax.separator.size() - name_key.size());
  }
  std::vector<int> calls;
  for (const CallableTool& tool : specification.tools) {
    ASSIGN_OR_RETURN(const int arguments,
                     CompileParameter(tool.parameters, kObjectType, builder,
                                      ignored_keywords));
    const SymbolString name(tool.name.begin(), tool.name.end());
    calls.push_back(
        builder.AddSymbols(name_key + name + syntax.infix, arguments));
    if (!allows_arguments_first) continue;
    const int last_name = builder.AddSymbols(
        SymbolString(kLastNameKeyText) + name + U'"', GrammarBuilder::kReturn);
    calls.push_back(builder.AddSymbols(SymbolString(kArgumentsKeyText),
                                       builder.AddCall(arguments, last_name)));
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
    const std::string prefix(syntax.prefix.begin(), syntax.prefix.end());
    std::vector<std::string> texts = {syntax.text_marker + prefix};
    builder.message().set_tool_call_opening(texts[0]);
    builder.message().set_text_marker_size(syntax.text_marker.size());
    for (const std::string& marker : syntax.other_text_markers) {
      builder.message().add_other_text_markers(marker);
      texts.push_back(marker + prefix);
    }
    openings.push_back(builder.AddLiterals(std::move(texts), list));
  }
  return builder.AddChoice(openings);
}

}  // namespace

std::string OutputSpecification::MakeCacheKey() const {
  std::string key =
      fmt::format("{:d}{:d}", requires_call, allows_parallel_calls);
  const auto add_schema = [&](std::string_view name,
                              const SchemaParameter& parameter) {
    key +=
        fmt::format("\n{} {} {:d}{}", name, parameter.path, parameter.is_strict,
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
  std::vector<std::string> ignored_keywords;
  if (content) {
    ASSIGN_OR_RETURN(
        const int root,
        CompileParameter(*content, kAnyType, builder, ignored_keywords));
    if (!specification.requires_call) {
      roots.push_back(conventions.bounds.is_minimal
                          ? root
                          : builder.AddSpace(builder.AddCall(
                                root, GrammarBuilder::kSpaceAndReturn)));
    }
  }
  if (!specification.tools.empty() && conventions.tool_call_syntax) {
    ASSIGN_OR_RETURN(
        roots.emplace_back(),
        CompileToolCalls(specification, *conventions.tool_call_syntax, builder,
                         ignored_keywords));
  }
  if (roots.size() == 2) message.set_content_root(roots[0]);
  message.set_root(builder.AddChoice(roots));
  message.set_end_token(conventions.end_token);
  message.set_has_free_text(!content && !specification.requires_call);
  auto grammar =
      Grammar::Create(std::move(message), std::move(ignored_keywords));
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
