#ifndef MOESERVE_MODEL_TEXT_MERGE_TABLE_H_
#define MOESERVE_MODEL_TEXT_MERGE_TABLE_H_

#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "model/config.h"

namespace moeserve {

// Byte-pair encoding as SentencePiece defines it. Const methods are
// thread-safe.
class MergeTable {
 public:
  struct Entry {
    TokenId token = 0;
    float score = 0;
  };

  void AddPiece(const std::string& text, Entry entry) {
    entries_.emplace(text, entry);
  }

  // Returns null if `text` is not a piece.
  const Entry* FindPiece(std::string_view text) const;

  // Splits `text` into UTF-8 characters, then repeatedly joins the adjacent
  // pair that forms the highest-scoring piece, leftmost first. Each result is a
  // piece or a single character. Takes O(n log n) time.
  std::vector<std::string_view> SplitIntoPieces(std::string_view text) const;

 private:
  absl::flat_hash_map<std::string, Entry> entries_;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_TEXT_MERGE_TABLE_H_
