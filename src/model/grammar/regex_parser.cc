#include "model/grammar/regex_parser.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/status_macros.h"
#include "fmt/format.h"

namespace moeserve {
namespace {

using Ranges = std::vector<CharacterRange>;

constexpr size_t kMaxPatternSize = 4096;
constexpr int kMaxGroupDepth = 32;
constexpr int kMaxRepeatCount = 100'000;

// Returns the ascending ranges of all other scalar values.
Ranges ComplementRanges(Ranges ranges) {
  ranges.push_back({kFirstSurrogate, kLastSurrogate});
  std::ranges::sort(ranges, {}, &CharacterRange::first);
  Ranges complement;
  int next = 0;
  for (const auto& [first, last] : ranges) {
    if (first > next) complement.push_back({next, first - 1});
    next = std::max(next, last + 1);
  }
  if (next <= kLastCharacter) complement.push_back({next, kLastCharacter});
  return complement;
}

// Returns the ranges of \d, \w or \s.
Ranges GetClassRanges(char32_t letter) {
  if (letter == 'd') return {{'0', '9'}};
  if (letter == 'w') return {{'0', '9'}, {'A', 'Z'}, {'_', '_'}, {'a', 'z'}};
  return {{'\t', '\r'},     {' ', ' '},       {0xa0, 0xa0},
          {0x1680, 0x1680}, {0x2000, 0x200a}, {0x2028, 0x2029},
          {0x202f, 0x202f}, {0x205f, 0x205f}, {0x3000, 0x3000},
          {0xfeff, 0xfeff}};
}

class RegexParser {
 public:
  explicit RegexParser(std::string_view pattern)
      : pattern_(DecodeCharacters(pattern)), rest_(pattern_) {}

  absl::StatusOr<RegexNode> ParsePattern() {
    ASSIGN_OR_RETURN(RegexNode node, ParseChoice(0));
    if (!rest_.empty()) return MakeError("an unmatched )");
    return node;
  }

 private:
  using Kind = RegexNode::Kind;

  absl::Status MakeError(std::string_view problem) const {
    return absl::InvalidArgumentError(fmt::format(
        "has {} near character {}", problem, pattern_.size() - rest_.size()));
  }

  bool Consume(std::u32string_view prefix) {
    if (!rest_.starts_with(prefix)) return false;
    rest_.remove_prefix(prefix.size());
    return true;
  }

  int TakeCharacter() {
    const int character = rest_.front();
    rest_.remove_prefix(1);
    return character;
  }

  absl::StatusOr<RegexNode> ParseChoice(int depth) {
    if (depth > kMaxGroupDepth) {
      return MakeError(fmt::format("groups nested over {}", kMaxGroupDepth));
    }
    RegexNode choice{Kind::kChoice};
    do {
      RegexNode& sequence = choice.children.emplace_back();
      while (!rest_.empty() && rest_[0] != '|' && rest_[0] != ')') {
        ASSIGN_OR_RETURN(RegexNode atom, ParseAtom(depth));
        if (std::optional<RegexNode> repeat = ParseQuantifier()) {
          if (repeat->max_count != RegexNode::kUnbounded &&
              repeat->max_count < repeat->min_count) {
            return MakeError("a quantifier whose counts are out of order");
          }
          Consume(U"?");  // Laziness does not change which strings match.
          repeat->children.push_back(std::move(atom));
          atom = *std::move(repeat);
        }
        sequence.children.push_back(std::move(atom));
      }
    } while (Consume(U"|"));
    return choice;
  }

  std::optional<int> ParseCount() {
    std::optional<int> count;
    while (!rest_.empty() && rest_[0] >= '0' && rest_[0] <= '9') {
      count = std::min(count.value_or(0) * 10 + TakeCharacter() - '0',
                       kMaxRepeatCount);
    }
    return count;
  }

  std::optional<RegexNode> ParseQuantifier() {
    const auto make_repeat = [](int min_count, int max_count) {
      return RegexNode{Kind::kRepeat, {}, {}, min_count, max_count};
    };
    if (Consume(U"*")) return make_repeat(0, RegexNode::kUnbounded);
    if (Consume(U"+")) return make_repeat(1, RegexNode::kUnbounded);
    if (Consume(U"?")) return make_repeat(0, 1);
    const std::u32string_view start = rest_;
    if (!Consume(U"{")) return std::nullopt;
    const std::optional<int> min_count = ParseCount();
    const std::optional<int> max_count =
        Consume(U",") ? ParseCount() : min_count;
    if (min_count && Consume(U"}")) {
      return make_repeat(*min_count, max_count.value_or(RegexNode::kUnbounded));
    }
    rest_ = start;  // The brace is a literal.
    return std::nullopt;
  }

  absl::StatusOr<RegexNode> ParseAtom(int depth) {
    if (Consume(U"^")) return RegexNode{Kind::kStart};
    if (Consume(U"$")) return RegexNode{Kind::kEnd};
    if (Consume(U"(")) return ParseGroup(depth);
    if (ParseQuantifier()) return MakeError("a quantifier without an operand");
    Ranges excluded = {{'\n', '\n'}, {'\r', '\r'}, {0x2028, 0x2029}};
    if (Consume(U"[^")) {
      ASSIGN_OR_RETURN(excluded, ParseClass());
    } else if (!Consume(U".")) {
      ASSIGN_OR_RETURN(Ranges ranges,
                       Consume(U"[") ? ParseClass() : ParseCharacter());
      excluded = ComplementRanges(std::move(ranges));
    }
    return RegexNode{Kind::kCharacter, {}, ComplementRanges(excluded)};
  }

  absl::StatusOr<RegexNode> ParseGroup(int depth) {
    if (Consume(U"?<=") || Consume(U"?<!")) {
      return MakeError("a lookbehind, which is not supported,");
    }
    Kind kind = Kind::kSequence;
    if (Consume(U"?=")) {
      kind = Kind::kLookahead;
    } else if (Consume(U"?!")) {
      kind = Kind::kNegativeLookahead;
    } else if (Consume(U"?<") || Consume(U"?P<")) {
      while (!rest_.empty() && TakeCharacter() != '>') continue;
    } else if (!Consume(U"?:") && Consume(U"?")) {
      return MakeError("a group flag, which is not supported,");
    }
    ASSIGN_OR_RETURN(RegexNode group, ParseChoice(depth + 1));
    if (!Consume(U")")) return MakeError("an unmatched (");
    RegexNode node{kind};
    node.children.push_back(std::move(group));
    return node;
  }

  absl::StatusOr<Ranges> ParseClass() {
    const auto is_single = [](const Ranges& ranges) {
      return ranges.size() == 1 && ranges[0].first == ranges[0].last;
    };
    Ranges ranges;
    while (!Consume(U"]")) {
      ASSIGN_OR_RETURN(Ranges element, ParseCharacter());
      if (is_single(element) && !rest_.starts_with(U"-]") && Consume(U"-")) {
        ASSIGN_OR_RETURN(const Ranges end, ParseCharacter());
        if (!is_single(end) || end[0].last < element[0].first) {
          return MakeError("an invalid character range");
        }
        element[0].last = end[0].last;
      }
      ranges.insert(ranges.end(), element.begin(), element.end());
    }
    return ranges;
  }

  // Parses a literal character or an escape.
  absl::StatusOr<Ranges> ParseCharacter() {
    const bool is_escape = Consume(U"\\");
    if (rest_.empty()) return MakeError("an unexpected end");
    int character = TakeCharacter();
    if (!is_escape) return Ranges{{character, character}};
    const auto find_in = [&](std::u32string_view letters) {
      return letters.find(character);
    };
    constexpr size_t kAbsent = std::u32string_view::npos;
    if (find_in(U"dws") != kAbsent) return GetClassRanges(character);
    if (find_in(U"DWS") != kAbsent) {
      return ComplementRanges(GetClassRanges(character | 0x20));
    }
    if (const size_t index = find_in(U"tnvfr"); index != kAbsent) {
      character = '\t' + index;
    } else if (character == 'x' || character == 'u') {
      ASSIGN_OR_RETURN(character, ParseHexNumber(character == 'x' ? 2 : 4));
    } else if (character < 0x80 && std::isalnum(character) != 0) {
      return MakeError(
          fmt::format("the escape \\{:c}, which is not supported,", character));
    }
    return Ranges{{character, character}};
  }

  absl::StatusOr<int> ParseHexNumber(int digit_count) {
    int number = 0;
    for (; digit_count > 0; --digit_count) {
      const int digit = rest_.empty() ? -1 : ParseHexDigit(TakeCharacter());
      if (digit < 0) return MakeError("an invalid hexadecimal escape");
      number = number * 16 + digit;
    }
    return number;
  }

  const std::u32string pattern_;
  std::u32string_view rest_;
};

}  // namespace

absl::StatusOr<RegexNode> ParseRegex(std::string_view pattern) {
  if (pattern.size() > kMaxPatternSize) {
    return absl::InvalidArgumentError(
        fmt::format("exceeds the limit of {} bytes; got {}", kMaxPatternSize,
                    pattern.size()));
  }
  return RegexParser(pattern).ParsePattern();
}

}  // namespace moeserve
