#include <cstdint>
#include <cstdlib>

#include "model/text/chat_format.h"
#include "model/text/json_tokenizer.h"
#include "model/text/utf8_decoder.h"

// The input is a chat format, or a tokenizer.json that then encodes its own
// text.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string text =
      moeserve::ReplaceInvalidUtf8({reinterpret_cast<const char*>(data), size});
  moeserve::ParseChatFormat(text, {{"<a>", 0}, {"<ab>", 1}}).IgnoreError();
  const auto tokenizer = moeserve::JsonTokenizer::Parse(text);
  if (!tokenizer.ok()) return 0;
  for (const moeserve::TokenId token : tokenizer->Encode(text, true)) {
    if (token < 0 || token >= std::ssize(tokenizer->tokens()) ||
        tokenizer->tokens()[token].is_special)
      std::abort();
  }
  return 0;
}
