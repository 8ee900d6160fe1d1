#ifndef MOESERVE_MODEL_GRAMMAR_TOOL_CALL_SYNTAX_H_
#define MOESERVE_MODEL_GRAMMAR_TOOL_CALL_SYNTAX_H_

#include <optional>
#include <string>

#include "model/config.h"

namespace moeserve {

// A symbol is a byte, or stands for a control token, which has no bytes.
using Symbol = char32_t;
using SymbolString = std::u32string;

inline constexpr Symbol kFirstControlSymbol = 256;

constexpr Symbol ConvertToSymbol(TokenId control_token) {
  return kFirstControlSymbol + control_token;
}

// How a model writes tool calls, after any text and before its end token:
//
//   marker prefix NAME infix ARGUMENTS (separator NAME infix ARGUMENTS)* suffix
struct ToolCallSyntax {
  std::optional<TokenId> marker;  // A control token.
  SymbolString prefix;
  SymbolString infix;  // Starts with a symbol that no name contains.
  SymbolString separator;
  SymbolString suffix;  // Not longer than `separator`.
  // An alternative to `marker`, unless empty. It and `prefix` are then ASCII.
  // It starts with '<', which no JSON value does.
  std::string text_marker;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_TOOL_CALL_SYNTAX_H_
