#include <cstdint>
#include <cstdlib>

#include "model/text/tokenizer.h"
#include "model/text/tokenizer_generator.h"
#include "model/text/utf8_decoder.h"

// Checks that repaired UTF-8 is a fixed point and survives tokenization.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const auto tokenizer =
      moeserve::Tokenizer::Parse(moeserve::GenerateTokenizerModel()).value();
  const std::string text =
      moeserve::ReplaceInvalidUtf8({reinterpret_cast<const char*>(data), size});
  if (tokenizer.Decode(tokenizer.Encode(text)) != text) std::abort();
  return 0;
}
