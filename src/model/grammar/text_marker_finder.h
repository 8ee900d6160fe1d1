#ifndef MOESERVE_MODEL_GRAMMAR_TEXT_MARKER_FINDER_H_
#define MOESERVE_MODEL_GRAMMAR_TEXT_MARKER_FINDER_H_

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "model/grammar/grammar.pb.h"

namespace moeserve {

// Finds the text marker that starts an output's tool calls. The matcher and the
// decoder both use it, so they agree on that token.
//
// Free text has no mask, so its marker counts only if the rest of the token is
// a prefix of the grammar's fixed text. A model can also quote a marker, or
// follow it with an empty list, so the calls start with the second byte of that
// text, except in a grammar of version 0. Constrained output has a marker only
// at its start, since a JSON string may contain the same text.
class TextMarkerFinder {
 public:
  explicit TextMarkerFinder(const wire::Grammar& grammar)
      : is_anchored_(!grammar.has_free_text()) {
    if (grammar.text_marker_size() == 0) return;
    openings_.push_back(grammar.tool_call_opening());
    const std::string prefix = openings_[0].substr(grammar.text_marker_size());
    prefix_size_ = prefix.size();
    if (grammar.version() > 0)
      lookahead_size_ = std::min<size_t>(prefix_size_, 2);
    for (const std::string& marker : grammar.other_text_markers())
      openings_.push_back(marker + prefix);
  }

  // Appends the `bytes` of a token. Returns whether the calls have started,
  // after which it must not be called.
  bool ConsumeBytes(std::string_view bytes) {
    if (openings_.empty()) return false;
    for (match_ += bytes; !match_.empty(); match_.erase(0, 1)) {
      for (const std::string& opening : openings_) {
        marker_size_ = opening.size() - prefix_size_;
        const std::string_view match = match_;
        const size_t size = marker_size_ + lookahead_size_;
        if (opening.starts_with(is_anchored_ ? match.substr(0, size) : match)) {
          return match.size() >= size;
        }
      }
      if (!is_anchored_) continue;
      openings_.clear();
      match_.clear();
    }
    return false;
  }

  // If `bytes` would follow the marker with a JSON object or array that is not
  // written as in the fixed text, returns the rest of that text after match().
  // Otherwise returns "".
  std::string CorrectOpening(std::string_view bytes) const {
    const std::string text = match_ + std::string(bytes);
    for (const std::string& opening : openings_) {
      const size_t size = opening.size() - prefix_size_;
      if (match_.empty() || opening.find('{', size) == std::string::npos ||
          !text.starts_with(opening.substr(0, size)) ||
          opening.starts_with(text)) {
        continue;
      }
      const size_t end = text.find_first_not_of(" \t\r\n[", size);
      if (end == std::string::npos ? text.find('[', size) != std::string::npos
                                   : text[end] == '{') {
        return opening.substr(match_.size());
      }
    }
    return "";
  }

  // The suffix of the output that is a prefix of a marker, or starts with one.
  const std::string& match() const { return match_; }
  size_t marker_size() const { return marker_size_; }  // Of that marker.

 private:
  // Each marker with the fixed text after it. Empty if no marker can follow.
  std::vector<std::string> openings_;
  size_t prefix_size_ = 0;     // Of that text.
  size_t lookahead_size_ = 0;  // The part of it that confirms a marker.
  size_t marker_size_ = 0;
  bool is_anchored_;
  std::string match_;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_TEXT_MARKER_FINDER_H_
