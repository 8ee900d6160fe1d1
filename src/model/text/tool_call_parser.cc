#include "model/text/tool_call_parser.h"

#include <utility>

namespace moeserve {

void ApplyToolCallDelta(const ToolCallDelta& delta,
                        std::vector<ToolCall>& calls) {
  if (delta.index == calls.size())
    calls.push_back({.name = delta.name, .spelling = delta.spelling});
  calls.back().arguments += delta.arguments;
}

void ToolCallParser::ConsumeSymbol(Symbol symbol,
                                   std::vector<ToolCallDelta>& deltas) {
  if (!only_tool_name_.empty() && !is_in_arguments_ &&
      skipped_count_ == kNameKeyText.size() && symbol == kArgumentsKeyText[0]) {
    deltas.push_back({call_count_++,
                      only_tool_name_,
                      "",
                      {marker_index_, /*is_name_last=*/true}});
    skipped_count_ = kArgumentsKeyText.size();
    is_in_arguments_ = true;
    is_name_last_ = true;
  }
  if (skipped_count_ > 0) {
    --skipped_count_;
    return;
  }
  if (!is_in_arguments_) {
    if (symbol != syntax_->infix[0]) return name_.push_back(symbol);
    deltas.push_back(
        {call_count_++, std::exchange(name_, {}), "", {marker_index_}});
    skipped_count_ = syntax_->infix.size() - 1;
    is_in_arguments_ = true;
    return;
  }
  if (deltas.empty()) deltas.push_back({call_count_ - 1});
  deltas.back().arguments.push_back(symbol);
  if (std::exchange(is_escaped_, false)) return;
  is_escaped_ = symbol == '\\';
  if (symbol == '"') is_in_string_ = !is_in_string_;
  if (is_in_string_) return;
  if (symbol == '{') ++object_depth_;
  if (symbol == '}' && --object_depth_ == 0) {
    skipped_count_ = syntax_->separator.size();
    if (std::exchange(is_name_last_, false))
      skipped_count_ +=
          std::ssize(kLastNameKeyText) + std::ssize(only_tool_name_) + 1;
    is_in_arguments_ = false;
  }
}

}  // namespace moeserve
