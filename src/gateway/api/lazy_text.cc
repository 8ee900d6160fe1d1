#include "gateway/api/lazy_text.h"

#include <algorithm>

namespace moeserve {

void LazyText::Read(size_t max_size, ResponsePiece& piece) {
  for (; list_index_ < lists_.size(); ++list_index_, element_index_ = 0) {
    const List& list = lists_[list_index_];
    ReadText(max_size, piece);
    if (read_size_ < list.text_offset || !ReadList(list, max_size, piece.bytes))
      return;
  }
  ReadText(max_size, piece);
}

void LazyText::ReadText(size_t max_size, ResponsePiece& piece) {
  const size_t end_offset = list_index_ < lists_.size()
                                ? lists_[list_index_].text_offset
                                : std::string::npos;
  const size_t size = std::min(std::min(end_offset, text_.size()) - read_size_,
                               max_size - piece.bytes.size());
  piece.bytes.append(text_, read_size_, size);
  read_size_ += size;
  for (; token_index_ < token_offsets_.size() &&
         token_offsets_[token_index_] <= read_size_ &&
         token_offsets_[token_index_] < end_offset;
       ++token_index_) {
    piece.token_offsets.push_back(piece.bytes.size() -
                                  (read_size_ - token_offsets_[token_index_]));
  }
}

bool LazyText::ReadList(const List& list, size_t max_size,
                        std::string& output) {
  output += element_suffix_;
  for (; element_index_ < list.element_count && output.size() < max_size;
       ++element_index_) {
    list.append_element(element_index_, output);
  }
  const size_t size = std::min(output.size(), max_size);
  element_suffix_.assign(output, size);
  output.resize(size);
  return element_index_ == list.element_count && element_suffix_.empty();
}

std::string LazyText::ReadAll() {
  ResponsePiece piece;
  Read(piece.bytes.max_size(), piece);
  return std::move(piece.bytes);
}

void LazyText::Clear() {
  text_.clear();
  token_offsets_.clear();
  lists_.clear();
  element_suffix_.clear();
  read_size_ = token_index_ = list_index_ = element_index_ = 0;
}

}  // namespace moeserve
