#include "model/text/merge_table.h"

#include <queue>

#include "model/text/utf8_decoder.h"

namespace moeserve {
namespace {

// A candidate that joins the byte ranges [start, middle) and [middle, end).
struct Merge {
  bool operator<(const Merge& other) const {
    return score != other.score ? score < other.score : start > other.start;
  }

  float score;
  int start;
  int middle;
  int end;
};

// An element of a doubly linked list, stored at the symbol's first byte.
struct SymbolLinks {
  int previous = -1;
  int next = -1;  // -1 if no symbol starts here.
};

}  // namespace

const MergeTable::Entry* MergeTable::FindPiece(std::string_view text) const {
  const auto entry = entries_.find(absl::string_view(text.data(), text.size()));
  return entry == entries_.end() ? nullptr : &entry->second;
}

const float* MergeTable::FindScore(PairView pair) const {
  if (pair_scores_.empty()) {
    const Entry* entry = FindPiece(pair.first);
    return entry == nullptr ? nullptr : &entry->score;
  }
  const auto entry = pair_scores_.find(pair);
  return entry == pair_scores_.end() ? nullptr : &entry->second;
}

std::vector<std::string_view> MergeTable::SplitIntoPieces(
    std::string_view text) const {
  const int size = static_cast<int>(text.size());
  std::vector<SymbolLinks> symbols(size + 1);
  std::priority_queue<Merge> merges;
  const auto propose_merge_at = [&](int middle) {
    const auto [start, end] = symbols[middle];
    if (start < 0 || end < 0) return;
    if (const float* score =
            FindScore({text.substr(start, end - start), middle - start})) {
      merges.push({*score, start, middle, end});
    }
  };

  for (int start = 0, end = 1; end <= size; ++end) {
    if (end < size && !splits_into_bytes_ && IsContinuationByte(text[end]))
      continue;
    symbols[start].next = end;
    symbols[end].previous = start;
    propose_merge_at(start);
    start = end;
  }
  while (!merges.empty()) {
    const auto [score, start, middle, end] = merges.top();
    merges.pop();
    if (symbols[start].next != middle || symbols[middle].next != end) continue;
    symbols[start].next = end;
    symbols[middle].next = -1;
    symbols[end].previous = start;
    propose_merge_at(start);
    propose_merge_at(end);
  }

  std::vector<std::string_view> pieces;
  for (int start = 0; start < size; start = symbols[start].next) {
    pieces.push_back(text.substr(start, symbols[start].next - start));
  }
  return pieces;
}

}  // namespace moeserve
