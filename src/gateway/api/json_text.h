#ifndef MOESERVE_GATEWAY_API_JSON_TEXT_H_
#define MOESERVE_GATEWAY_API_JSON_TEXT_H_

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "gateway/api/lazy_text.h"
#include "model/config.h"

// Appends JSON values to a string, for output that is too frequent to build as
// a document first.

namespace moeserve {

// `text` must be valid UTF-8.
void AppendJsonString(std::string_view text, std::string& output);

// Likewise, without the quotes.
void AppendEscapedText(std::string_view text, std::string& output);

void AppendJsonInteger(int64_t value, std::string& output);

// `tokens` must stay valid until `output` is read.
void AppendJsonTokenIds(std::span<const TokenId> tokens, LazyText& output);

// Appends the elements that `append_element` writes for each of `elements`,
// separated by commas, between square brackets.
template <typename Range, typename AppendElement>
void AppendJsonList(const Range& elements, std::string& output,
                    AppendElement append_element) {
  output += '[';
  const char* separator = "";
  for (const auto& element : elements) {
    output += separator;
    separator = ",";
    append_element(element);
  }
  output += ']';
}

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_JSON_TEXT_H_
