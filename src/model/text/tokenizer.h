#ifndef MOESERVE_MODEL_TEXT_TOKENIZER_H_
#define MOESERVE_MODEL_TEXT_TOKENIZER_H_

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
#include "model/text/merge_table.h"
#include "model/text/tool_format.h"

namespace moeserve {

class Grammar;
class TokenIndex;

// Name of the SentencePiece model within a model directory.
inline constexpr std::string_view kTokenizerFileName = "tokenizer.model";

// The number of byte fallback tokens.
inline constexpr int kByteValueCount = 256;

// Returns the name of a byte in a SentencePiece model, such as "<0x0A>".
std::string FormatBytePiece(int value);

// U+2581, which stands for a space in the pieces of a SentencePiece model.
inline constexpr char kSpaceSymbol[] = "\xe2\x96\x81";

// Ids that every tokenizer has. No text encodes to any of them.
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

// Converts between UTF-8 text and token ids. Decode(Encode(text)) == text.
// Token arguments must be in [0, vocabulary_size()). Thread-safe.
//
// Does not use libsentencepiece, whose exported copy of protobuf crashes a
// process that also links libprotobuf. See journal/design/tokenizer.md.
class Tokenizer {
 public:
  // Reads `model_directory` / kTokenizerFileName. Returns DataLoss if it does
  // not have the checksum that config.json records.
  static absl::StatusOr<Tokenizer> Load(
      const std::filesystem::path& model_directory);
  static absl::StatusOr<Tokenizer> Parse(std::string_view serialized_model);

  // Adds no special token. `text` must be valid UTF-8.
  std::vector<TokenId> Encode(std::string_view text) const;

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

  TokenId GetByteToken(unsigned char byte) const { return byte_tokens_[byte]; }

  // Returns whether `token` ends an output.
  bool IsEndOfSequence(TokenId token) const { return token == eos_token_; }

  // Returns null if `grammar` is. The tokenizer must outlive the filter.
  TokenFilter MakeFilter(std::shared_ptr<const Grammar> grammar) const;
  // The first call builds it.
  const TokenIndex& GetTokenIndex() const;

  TokenId eos_token() const { return eos_token_; }
  const OutputBounds& output_bounds() const { return output_bounds_; }
  // Null if the model cannot call tools.
  const ToolFormat* tool_format() const {
    return tool_format_ ? &*tool_format_ : nullptr;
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

  MergeTable merge_table_;
  std::vector<Piece> pieces_;
  std::array<TokenId, kByteValueCount> byte_tokens_ = {};
  size_t max_token_size_ = 0;
  TokenId eos_token_ = kEosToken;
  OutputBounds output_bounds_;
  std::optional<ToolFormat> tool_format_;
  std::shared_ptr<LazyTokenIndex> token_index_ =
      std::make_shared<LazyTokenIndex>();
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_TEXT_TOKENIZER_H_
