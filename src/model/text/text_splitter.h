#ifndef MOESERVE_MODEL_TEXT_TEXT_SPLITTER_H_
#define MOESERVE_MODEL_TEXT_TEXT_SPLITTER_H_

#include <memory>
#include <string>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"

namespace moeserve {

// Divides text at the matches of a regular expression. Thread-safe.
class TextSplitter {
 public:
  using Visitor = absl::FunctionRef<void(std::string_view part, bool is_match)>;

  // `pattern` is for Oniguruma, the engine of Hugging Face's `tokenizers`.
  static absl::StatusOr<TextSplitter> Compile(const std::string& pattern);

  // Returns the pattern that matches `text` literally.
  static std::string Escape(std::string_view text);

  // Visits each match and each range between matches, in order and unless it is
  // empty. An empty match also ends a range. `text` must be valid UTF-8.
  void Split(std::string_view text, Visitor visit) const;

 private:
  TextSplitter() = default;

  std::shared_ptr<void> code_;  // An OnigRegexType.
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_TEXT_TEXT_SPLITTER_H_
