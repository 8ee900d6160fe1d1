#include "gateway/api/json_text.h"

#include <algorithm>

#include "boost/json/serialize.hpp"
#include "fmt/format.h"

namespace moeserve {

void AppendJsonString(std::string_view text, std::string& output) {
  output += '"';
  AppendEscapedText(text, output);
  output += '"';
}

void AppendEscapedText(std::string_view text, std::string& output) {
  // For a token, constructing the serializer takes longer than the text.
  if (std::ranges::none_of(text, [](unsigned char byte) {
        return byte < ' ' || byte == '"' || byte == '\\';
      })) {
    output += text;
    return;
  }
  const std::string quoted =
      boost::json::serialize(boost::json::string_view(text));
  output.append(quoted, 1, quoted.size() - 2);
}

void AppendJsonInteger(int64_t value, std::string& output) {
  const fmt::format_int digits(value);
  output.append(digits.data(), digits.size());
}

void AppendJsonTokenIds(std::span<const TokenId> tokens, LazyText& output) {
  output.AppendList(tokens.size(), [tokens](size_t index, std::string& text) {
    AppendJsonInteger(tokens[index], text);
  });
}

}  // namespace moeserve
