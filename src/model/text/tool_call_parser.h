#ifndef MOESERVE_MODEL_TEXT_TOOL_CALL_PARSER_H_
#define MOESERVE_MODEL_TEXT_TOOL_CALL_PARSER_H_

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "model/grammar/tool_call_syntax.h"

namespace moeserve {

// Which of the syntax's alternatives a model wrote. The defaults are those of a
// call from elsewhere.
struct ToolCallSpelling {
  friend bool operator==(const ToolCallSpelling&,
                         const ToolCallSpelling&) = default;

  static constexpr int kControlMarkerIndex = 1;
  static constexpr int kFirstOtherMarkerIndex = 2;

  // The usual marker, the control token in place of a text marker, or one of
  // ToolCallSyntax::other_text_markers.
  int marker_index = 0;
  bool is_name_last = false;
};

struct ToolCall {
  friend bool operator==(const ToolCall&, const ToolCall&) = default;

  std::string name;
  std::string arguments;  // JSON text.
  std::string id;         // Only of a call in a prompt.
  ToolCallSpelling spelling;
};

// Continues the call `index`. Only its first delta has the spelling and the
// name, and has all of that.
struct ToolCallDelta {
  int index = 0;
  std::string name;
  std::string arguments;
  ToolCallSpelling spelling;
};

// Applies `delta` to the calls that the earlier deltas have built.
void ApplyToolCallDelta(const ToolCallDelta& delta,
                        std::vector<ToolCall>& calls);

// Splits the output after a marker into calls. A grammar has enforced the
// syntax, so its fixed parts are skipped by their size.
class ToolCallParser {
 public:
  // `syntax` must outlive the parser. `only_tool_name` is that of the grammar.
  ToolCallParser(const ToolCallSyntax& syntax, std::string only_tool_name,
                 int marker_index = 0)
      : syntax_(&syntax),
        only_tool_name_(std::move(only_tool_name)),
        marker_index_(marker_index),
        skipped_count_(syntax.prefix.size()) {}

  // Merges what `symbol` adds into `deltas`.
  void ConsumeSymbol(Symbol symbol, std::vector<ToolCallDelta>& deltas);

  int call_count() const { return call_count_; }
  size_t incomplete_name_size() const { return name_.size(); }

 private:
  const ToolCallSyntax* syntax_;
  std::string only_tool_name_;
  int marker_index_;
  int skipped_count_;  // Fixed symbols that come next.
  int call_count_ = 0;
  std::string name_;
  bool is_in_arguments_ = false;
  bool is_name_last_ = false;  // In the current call.
  bool is_in_string_ = false;
  bool is_escaped_ = false;
  int object_depth_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_TEXT_TOOL_CALL_PARSER_H_
