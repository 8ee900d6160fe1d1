#ifndef MOESERVE_MODEL_TEXT_NFC_NORMALIZER_H_
#define MOESERVE_MODEL_TEXT_NFC_NORMALIZER_H_

#include <string>
#include <string_view>

namespace moeserve {

// Returns Normalization Form C by Unicode 9, like Hugging Face's `tokenizers`,
// in O(n log n) time. `text` must be valid UTF-8.
std::string NormalizeToNfc(std::string_view text);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_TEXT_NFC_NORMALIZER_H_
