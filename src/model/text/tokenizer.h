#ifndef MOESERVE_MODEL_TEXT_TOKENIZER_H_
#define MOESERVE_MODEL_TEXT_TOKENIZER_H_

#include <algorithm>
#include <array>
#include <cstddef>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "model/config.h"
#include "model/grammar/output_bounds.h"
#include "model/sampler.h"
#include "model/text/chat_format.h"
#include "model/text/merge_table.h"
#include "model/text/tool_format.h"

namespace moeserve {

class Grammar;
class JsonTokenizer;
struct ModelManifest;
class TokenIndex;

// The file of a seeded model, a SentencePiece model, and that of an imported
// one.
inline constexpr std::string_view kTokenizerFileName = "tokenizer.model";
inline constexpr std::string_view kJsonTokenizerFileName = "tokenizer.json";

// The number of byte fallback tokens.
inline constexpr int kByteValueCount = 256;

// Returns the name of a byte in a SentencePiece model, such as "<0x0A>".
std::string FormatBytePiece(int value);

// U+2581, which stands for a space in the pieces of a SentencePiece model.
inline constexpr char kSpaceSymbol[] = "\xe2\x96\x81";

// The ids of the seeded models, which also name the roles of any model's chat
// messages. No text encodes to a special token.
enum SpecialToken : TokenId {
  kUnknownToken = 0,
  kBosToken = 1,
  kEosToken = 2,
  kSystemToken = 3,
  kUserToken = 4,
  kAssistantToken = 5,
};
inline constexpr std::string_view kSpecialPieces[] = {
    "<unk>", "<s>", "</s>", "<|system|>", "<|user|>", "<|assistant|>"};

enum class TokenKind {
  kSpecial,   // Has no text.
  kByte,      // One raw byte.
  kFragment,  // Continues a word, or is a digit, punctuation or whitespace.
  kWord,      // A space and at least two letters.
};

// Converts between UTF-8 text and token ids. Decode(Encode(text)) == text,
// unless a tokenizer.json normalizes text.
// Token arguments must be in [0, vocabulary_size()). Thread-safe.
//
// Does not use libsentencepiece, whose exported copy of protobuf crashes a
// process that also links libprotobuf. See journal/design/tokenizer.md.
class Tokenizer {
 public:
  // Returns DataLoss if the tokenizer's file in `model_directory` does not have
  // the checksum that config.json records.
  static absl::StatusOr<Tokenizer> Load(
      const std::filesystem::path& model_directory);
  static absl::StatusOr<Tokenizer> Parse(std::string_view serialized_model);
  static absl::StatusOr<Tokenizer> ParseImported(std::string_view json_text,
                                                 const ModelManifest& manifest);

  // Adds no special token. `text` must be valid UTF-8. It `is_first` unless a
  // special token precedes it, which decides a leading space in some
  // vocabularies.
  std::vector<TokenId> Encode(std::string_view text,
                              bool is_first = true) const;

  // Returns valid UTF-8: each invalid sequence becomes U+FFFD. Special tokens
  // are omitted.
  std::string Decode(std::span<const TokenId> tokens) const;

  // Returns the bytes that `token` adds to a text; none for a special token.
  std::string_view GetBytes(TokenId token) const {
    return pieces_[token].bytes;
  }

  // Returns a unique name in valid UTF-8: " word", "</s>" or "bytes:\xe2".
  std::string_view GetLabel(TokenId token) const {
    return pieces_[token].label;
  }

  TokenKind GetKind(TokenId token) const { return pieces_[token].kind; }

  // Only of a seeded model.
  TokenId GetByteToken(unsigned char byte) const { return byte_tokens_[byte]; }

  // Returns whether `token` ends an output.
  bool IsEndOfSequence(TokenId token) const {
    return std::ranges::count(eos_tokens_, token) > 0;
  }

  // Returns null if `grammar` is. The tokenizer must outlive the filter.
  TokenFilter MakeFilter(std::shared_ptr<const Grammar> grammar) const;
  // The first call builds it.
  const TokenIndex& GetTokenIndex() const;

  TokenId eos_token() const { return eos_tokens_[0]; }
  // The special tokens before a completion's prompt.
  const std::vector<TokenId>& prompt_prefix() const { return prompt_prefix_; }
  // Null if the model cannot chat.
  const ChatFormat* chat_format() const {
    return chat_format_ ? &*chat_format_ : nullptr;
  }
  const OutputBounds& output_bounds() const { return output_bounds_; }
  // Null if the model cannot call tools.
  const ToolFormat* tool_format() const {
    return chat_format_ && chat_format_->tools ? &*chat_format_->tools
                                               : nullptr;
  }

  int vocabulary_size() const { return static_cast<int>(pieces_.size()); }
  // The largest GetBytes().size().
  size_t max_token_size() const { return max_token_size_; }

 private:
  struct Piece {
    TokenKind kind;
    std::string bytes;
    std::string label;
  };

  struct LazyTokenIndex {
    std::once_flag flag;
    std::shared_ptr<const TokenIndex> index;
  };

  Tokenizer() = default;

  // If set, it replaces `merge_table_` and `byte_tokens_`.
  std::shared_ptr<const JsonTokenizer> json_tokenizer_;
  MergeTable merge_table_;
  std::vector<Piece> pieces_;
  std::array<TokenId, kByteValueCount> byte_tokens_ = {};
  size_t max_token_size_ = 0;
  std::vector<TokenId> eos_tokens_ = {kEosToken};
  std::vector<TokenId> prompt_prefix_ = {kBosToken};
  std::optional<ChatFormat> chat_format_;
  OutputBounds output_bounds_;
  std::shared_ptr<LazyTokenIndex> token_index_ =
      std::make_shared<LazyTokenIndex>();
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_TEXT_TOKENIZER_H_
