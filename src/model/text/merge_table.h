#ifndef MOESERVE_MODEL_TEXT_MERGE_TABLE_H_
#define MOESERVE_MODEL_TEXT_MERGE_TABLE_H_

#include <functional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "model/config.h"

namespace moeserve {

// Byte-pair encoding, as SentencePiece defines it or, after AddPair(), as
// tokenizer.json does. Const methods are thread-safe.
class MergeTable {
 public:
  struct Entry {
    TokenId token = 0;
    float score = 0;
  };

  void AddPiece(const std::string& text, Entry entry) {
    entries_.emplace(text, entry);
  }

  // From now on, only the added pairs merge, each with its own `score`.
  void AddPair(const std::string& left, const std::string& right, float score) {
    pair_scores_[{left + right, left.size()}] = score;
  }

  // From now on, the initial symbols are bytes instead of characters.
  void SplitIntoBytes() { splits_into_bytes_ = true; }

  // Returns null if `text` is not a piece.
  const Entry* FindPiece(std::string_view text) const;

  // Splits `text` into UTF-8 characters, then repeatedly joins the adjacent
  // pair
  // with the highest score, leftmost first. Each result is a piece or an
  // initial symbol. Takes O(n log n) time.
  std::vector<std::string_view> SplitIntoPieces(std::string_view text) const;

 private:
  // Two adjacent symbols: their text, and the size of the first.
  using Pair = std::pair<std::string, size_t>;
  using PairView = std::pair<std::string_view, size_t>;
  struct PairHash : absl::Hash<PairView> {
    using is_transparent = void;
  };
  struct PairEqual : std::equal_to<PairView> {
    using is_transparent = void;
  };

  // Returns null if the pair does not merge.
  const float* FindScore(PairView pair) const;

  absl::flat_hash_map<std::string, Entry> entries_;
  absl::flat_hash_map<Pair, float, PairHash, PairEqual> pair_scores_;
  bool splits_into_bytes_ = false;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_TEXT_MERGE_TABLE_H_
