#ifndef MOESERVE_MODEL_GRAMMAR_TOOL_CALL_SYNTAX_H_
#define MOESERVE_MODEL_GRAMMAR_TOOL_CALL_SYNTAX_H_

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/config.h"

namespace moeserve {

// A symbol is a byte, or stands for a control token, which has no bytes.
using Symbol = char32_t;
using SymbolString = std::u32string;

inline constexpr Symbol kFirstControlSymbol = 256;

constexpr Symbol ConvertToSymbol(TokenId control_token) {
  return kFirstControlSymbol + control_token;
}

// Where a call is the JSON object {"name": …, "arguments": …}, these follow the
// opening quote of its first key, and precede a name that comes last.
inline constexpr std::u32string_view kNameKeyText = UR"(name": ")";
inline constexpr std::u32string_view kArgumentsKeyText = UR"(arguments": )";
inline constexpr std::u32string_view kLastNameKeyText = UR"(, "name": ")";

// How a model writes tool calls, after any text and before its end token:
//
//   marker prefix NAME infix ARGUMENTS (separator NAME infix ARGUMENTS)* suffix
struct ToolCallSyntax {
  // Returns true if a call is such an object.
  bool HasJsonCalls() const {
    return prefix.ends_with(kNameKeyText) &&
           separator.ends_with(kNameKeyText) &&
           infix == UR"(", "arguments": )" &&
           suffix.size() + kNameKeyText.size() <= separator.size();
  }

  std::optional<TokenId> marker;  // A control token.
  SymbolString prefix;
  SymbolString infix;  // Starts with a symbol that no name contains.
  SymbolString separator;
  SymbolString suffix;  // Not longer than `separator`.
  // An alternative to `marker`, unless empty. It and `prefix` are then ASCII.
  // It starts with '<', which no JSON value does.
  std::string text_marker;
  // Further ones, which only outputs use. None is a prefix of another.
  std::vector<std::string> other_text_markers;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_TOOL_CALL_SYNTAX_H_
