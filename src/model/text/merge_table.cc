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
struct Symbol {
  int previous = -1;
  int next = -1;  // -1 if no symbol starts here.
};

}  // namespace

const MergeTable::Entry* MergeTable::FindPiece(std::string_view text) const {
  const auto entry = entries_.find(absl::string_view(text.data(), text.size()));
  return entry == entries_.end() ? nullptr : &entry->second;
}

std::vector<std::string_view> MergeTable::SplitIntoPieces(
    std::string_view text) const {
  const int size = static_cast<int>(text.size());
  std::vector<Symbol> symbols(size + 1);
  std::priority_queue<Merge> merges;
  const auto propose_merge_at = [&](int middle) {
    const auto [start, end] = symbols[middle];
    if (start < 0 || end < 0) return;
    if (const Entry* entry = FindPiece(text.substr(start, end - start))) {
      merges.push({entry->score, start, middle, end});
    }
  };

  for (int start = 0, end = 1; end <= size; ++end) {
    if (end < size && IsContinuationByte(text[end])) continue;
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
