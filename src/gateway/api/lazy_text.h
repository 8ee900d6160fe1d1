#ifndef MOESERVE_GATEWAY_API_LAZY_TEXT_H_
#define MOESERVE_GATEWAY_API_LAZY_TEXT_H_

#include <cstdint>
#include <functional>
#include <string>
#include <utility>
#include <vector>

namespace moeserve {

// A part of a response, and the sizes of its prefixes that deliver tokens.
struct ResponsePiece {
  void Clear() {
    bytes.clear();
    token_offsets.clear();
  }

  std::string bytes;
  std::vector<uint64_t> token_offsets;  // In ascending order.
};

// Text whose lists are formatted only while it is read, so that the time and
// memory of a read do not depend on their lengths. Append everything before the
// first read.
class LazyText {
 public:
  // Appends what `append_element(index, output)` writes for each index below
  // `count`. It is copied, runs in order, and may run until the last read.
  template <typename AppendElement>
  void AppendElements(size_t count, AppendElement append_element) {
    if (count == 1) append_element(0, text_);
    if (count > 1)
      lists_.push_back({text_.size(), count, std::move(append_element)});
  }

  // Likewise, separated by commas, between square brackets.
  template <typename AppendElement>
  void AppendList(size_t count, const AppendElement& append_element) {
    text_ += '[';
    AppendElements(count, [append_element](size_t index, std::string& output) {
      if (index > 0) output += ',';
      append_element(index, output);
    });
    text_ += ']';
  }

  // Appends the next bytes to `piece`, until that has `max_size`.
  void Read(size_t max_size, ResponsePiece& piece);

  std::string ReadAll();

  // Keeps the capacity.
  void Clear();

  size_t text_size() const { return text_.size(); }
  bool is_read() const { return read_size_ == text_.size(); }

  // The text without its lists. Append to it directly; it must end after them.
  std::string& text() { return text_; }
  // Sizes of prefixes of text(), in ascending order. Read() converts them.
  // A prefix includes a list at its end.
  std::vector<uint64_t>& token_offsets() { return token_offsets_; }

 private:
  struct List {
    size_t text_offset;
    size_t element_count;
    std::function<void(size_t index, std::string& output)> append_element;
  };

  // Reads up to the next list, or the end.
  void ReadText(size_t max_size, ResponsePiece& piece);
  // Returns true if no byte of the list remains.
  bool ReadList(const List& list, size_t max_size, std::string& output);

  std::string text_;
  std::vector<uint64_t> token_offsets_;
  std::vector<List> lists_;
  size_t read_size_ = 0;  // Of `text_`.
  size_t token_index_ = 0;
  size_t list_index_ = 0;
  size_t element_index_ = 0;
  std::string element_suffix_;  // It did not fit into the last piece.
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_LAZY_TEXT_H_
