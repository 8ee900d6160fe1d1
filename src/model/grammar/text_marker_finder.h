#ifndef MOESERVE_MODEL_GRAMMAR_TEXT_MARKER_FINDER_H_
#define MOESERVE_MODEL_GRAMMAR_TEXT_MARKER_FINDER_H_

#include <string>
#include <string_view>

#include "model/grammar/grammar.pb.h"

namespace moeserve {

// Finds the text marker that starts an output's tool calls. The matcher and the
// decoder both use it, so they agree on that token.
//
// Free text has no mask, so its marker counts only if the rest of the token is
// a prefix of the grammar's fixed text. Constrained output has a marker only at
// its start, since a JSON string may contain the same text.
class TextMarkerFinder {
 public:
  explicit TextMarkerFinder(const wire::Grammar& grammar)
      : opening_(grammar.tool_call_opening()),
        marker_size_(grammar.text_marker_size()),
        is_anchored_(!grammar.has_free_text()) {}

  // Appends the `bytes` of a token. Returns whether the calls have started,
  // after which it must not be called.
  bool ConsumeBytes(std::string_view bytes) {
    if (marker_size_ == 0) return false;
    match_ += bytes;
    if (is_anchored_ && !opening_.starts_with(match_.substr(0, marker_size_))) {
      marker_size_ = 0;
      match_.clear();
      return false;
    }
    while (!is_anchored_ && !opening_.starts_with(match_)) match_.erase(0, 1);
    return match_.size() >= marker_size_;
  }

  // The suffix of the output that is a prefix of the marker, or starts with it.
  const std::string& match() const { return match_; }

 private:
  std::string opening_;
  size_t marker_size_;  // 0 if no marker can follow.
  bool is_anchored_;
  std::string match_;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_TEXT_MARKER_FINDER_H_
