#include "model/grammar/set_state.h"

#include <algorithm>
#include <string_view>
#include <utility>
#include <vector>

#include "boost/json.hpp"

namespace moeserve {
namespace {

// Returns whether `text` starts the one spelling of a character that needs an
// escape.
bool StartsCanonicalEscape(std::string_view text) {
  static const auto& escapes = *[] {
    auto* spellings = new std::vector<std::string>{R"(\")", R"(\\)"};
    for (char character = 0; character < ' '; ++character) {
      const std::string quoted =
          boost::json::serialize(boost::json::string(1, character));
      spellings->push_back(quoted.substr(1, quoted.size() - 2));
    }
    return spellings;
  }();
  return std::ranges::any_of(escapes, [text](const std::string& escape) {
    return escape.starts_with(text);
  });
}

}  // namespace

SetState::SetState(const wire::Grammar& grammar, const wire::GrammarNode& node)
    : grammar_(&grammar),
      node_(&node),
      item_(&grammar.nodes(node.children(0))),
      automaton_(FindAutomaton(grammar, *item_)),
      earlier_elements_(std::make_shared<std::set<std::string>>()) {}

SetState::Result SetState::ConsumeByte(int byte, bool is_closing) {
  if (std::exchange(follows_comma_, false) && byte == ' ' &&
      grammar_->version() == 0) {
    return Result::kContinued;
  }
  if (space_.ConsumeByte(*grammar_, byte) &&
      (text_.empty() || IsNewElement(text_, element_))) {
    has_trailing_space_ = !text_.empty();
    return Result::kContinued;
  }
  space_ = {};
  if (std::exchange(has_trailing_space_, false) && byte != ',' && byte != ']')
    return Result::kRejected;
  const int64_t count = std::ssize(*earlier_elements_);
  const int64_t max_count = is_closing ? node_->minimum() : node_->maximum();
  const bool is_empty = count == 0 && text_.empty();
  if (byte == ']' && (is_empty || IsNewElement(text_, element_))) {
    return count + !is_empty >= node_->minimum() ? Result::kClosed
                                                 : Result::kRejected;
  }
  if (byte == ',' && IsNewElement(text_, element_)) {
    if (count + 1 >= max_count) return Result::kRejected;
    auto elements = std::make_shared<std::set<std::string>>(*earlier_elements_);
    elements->insert(std::exchange(text_, {}));
    earlier_elements_ = std::move(elements);
    element_ = {};
    follows_comma_ = true;
  } else {
    text_ += static_cast<char>(byte);
    if ((is_empty && max_count == 0) || !ConsumeLastByte(text_, element_))
      return Result::kRejected;
  }
  return CanComplete(text_, element_) ? Result::kContinued : Result::kRejected;
}

const StringState* SetState::FindUnrestrictedString(int length) const {
  const StringState& string = element_.string;
  if (item_->kind() != wire::GrammarNode::STRING || text_.empty() ||
      element_.is_closed || !string.is_between_characters()) {
    return nullptr;
  }
  // Without a pattern, a repeat can be extended until it has the maximum
  // length.
  const bool can_extend =
      automaton_ == nullptr && string.length() + length < item_->maximum();
  return can_extend || !StartsEarlierElement(text_) ? &string : nullptr;
}

bool SetState::ConsumeLastByte(const std::string& text,
                               Element& element) const {
  const int byte = static_cast<unsigned char>(text.back());
  // CanComplete() compares the text with the literals.
  if (item_->kind() == wire::GrammarNode::LITERALS) return true;
  if (item_->kind() == wire::GrammarNode::NUMBER)
    return element.number.ConsumeByte(*item_, byte);
  if (item_->kind() == wire::GrammarNode::DECIMAL)
    return element.decimal.ConsumeByte(item_->range(), byte);
  if (text.size() == 1) return byte == '"';
  if (element.is_closed) return false;
  if ((byte == '\\' || element.escape_size > 0) &&
      !StartsCanonicalEscape(
          std::string_view(text).substr(text.size() - ++element.escape_size))) {
    return false;
  }
  const Result result = element.string.ConsumeByte(*item_, automaton_, byte);
  if (element.string.is_between_characters()) element.escape_size = 0;
  element.is_closed = result == Result::kClosed;
  return result != Result::kRejected;
}

bool SetState::IsNewElement(const std::string& text,
                            const Element& element) const {
  const bool is_complete =
      item_->kind() == wire::GrammarNode::LITERALS
          ? std::ranges::binary_search(item_->literals(), text)
      : item_->kind() == wire::GrammarNode::DECIMAL
          ? element.decimal.IsComplete(item_->range())
          : element.is_closed || element.number.IsComplete(*item_);
  return is_complete && !earlier_elements_->contains(text);
}

bool SetState::StartsEarlierElement(const std::string& text) const {
  const auto element = earlier_elements_->lower_bound(text);
  return element != earlier_elements_->end() && element->starts_with(text);
}

bool SetState::CanComplete(std::string& text, const Element& element) const {
  if (item_->kind() == wire::GrammarNode::LITERALS) {
    const auto& literals = item_->literals();
    for (auto literal = std::ranges::lower_bound(literals, text);
         literal != literals.end() && literal->starts_with(text); ++literal) {
      if (!earlier_elements_->contains(*literal)) return true;
    }
    return false;
  }
  // The scalar states consume only what can be completed, in any spelling.
  if ((element.escape_size == 0 && !StartsEarlierElement(text)) ||
      IsNewElement(text, element)) {
    return true;
  }
  bool can_complete = false;
  for (int byte = ' '; byte <= 0xff && !can_complete; ++byte) {
    Element next = element;
    text += static_cast<char>(byte);
    can_complete = ConsumeLastByte(text, next) && CanComplete(text, next);
    text.pop_back();
  }
  return can_complete;
}

}  // namespace moeserve
