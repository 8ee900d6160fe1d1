#ifndef MOESERVE_MODEL_TEXT_JSON_TOKENIZER_H_
#define MOESERVE_MODEL_TEXT_JSON_TOKENIZER_H_

#include <array>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/json/json_fields.h"
#include "model/text/merge_table.h"
#include "model/text/text_splitter.h"

namespace moeserve {

// The BPE encoder of a Hugging Face tokenizer.json, byte-level or with byte
// fallback. It equals the `tokenizers` library, except that no text encodes to
// a special token. Thread-safe.
class JsonTokenizer {
 public:
  struct Token {
    bool is_special = true;
    // The bytes or, for a special token, its name. Empty for an unused id.
    std::string text;
    bool is_byte_fallback = false;
    bool is_added = false;
  };

  // Returns an error that names any setting that is not implemented, or any
  // inconsistency among the tokens, their ids and the merges.
  static absl::StatusOr<JsonTokenizer> Parse(std::string_view text);

  // `text` must be valid UTF-8. It `is_first` unless a token precedes it in the
  // source of the prompt.
  std::vector<TokenId> Encode(std::string_view text, bool is_first) const;

  // These return -1 if no such token has `name`.
  TokenId FindAddedToken(std::string_view name) const;
  TokenId FindSpecialToken(std::string_view name) const;

  const std::vector<Token>& tokens() const { return tokens_; }  // By id.
  // The special tokens before a completion's prompt.
  const std::vector<TokenId>& prompt_prefix() const { return prompt_prefix_; }
  bool adds_prefix_space() const {
    return space_prefix_ != SpacePrefix::kNever;
  }

 private:
  // By the names that the file uses.
  using PieceIds = absl::flat_hash_map<std::string, TokenId>;

  // Ordinary tokens that are matched whole, before BPE.
  struct AddedTokens {
    absl::flat_hash_map<std::string, TokenId> ids;
    std::optional<TextSplitter> splitter;
  };

  // Which parts between added tokens get a leading space.
  enum class SpacePrefix { kNever, kAlways, kIfAbsent, kFirstIfAbsent };

  JsonTokenizer() { byte_tokens_.fill(-1); }

  absl::Status ReadNormalizer(const json::value& normalizer);
  absl::Status ReadPreTokenizer(const json::value& step);
  absl::StatusOr<PieceIds> ReadPieceIds(const json::value& model);
  absl::Status ReadAddedTokens(const json::array& entries,
                               const PieceIds& piece_ids);
  // Replaces the names of the ordinary pieces in `tokens_` with their bytes.
  absl::Status AddPieces(const PieceIds& piece_ids);
  absl::Status ReadMerges(const json::array& merges, const PieceIds& piece_ids);
  absl::Status ReadPostProcessor(const json::value& processor);
  absl::Status AddSplitter(const std::string& pattern);
  absl::Status AssignId(TokenId id, const std::string& name);
  absl::StatusOr<std::string> DecodePiece(std::string_view piece) const;

  std::string Normalize(std::string_view text) const;
  // Replaces space symbols, and adds the prefix space.
  std::string ConvertSpaces(std::string_view text, bool is_first) const;
  void AppendWords(std::string_view text,
                   std::span<const TextSplitter> splitters,
                   std::vector<TokenId>& output) const;
  void AppendWord(std::string_view word, std::vector<TokenId>& output) const;

  std::vector<Token> tokens_;
  PieceIds added_ids_;
  std::vector<TokenId> prompt_prefix_;
  AddedTokens raw_tokens_;         // Matched before normalization.
  AddedTokens normalized_tokens_;  // Matched after it.
  bool applies_nfc_ = false;
  bool is_byte_level_ = false;
  bool has_space_symbol_ = false;
  bool has_space_normalizer_ = false;  // It writes that symbol.
  bool ignores_merges_ = false;        // For a word that is a piece.
  SpacePrefix space_prefix_ = SpacePrefix::kNever;
  std::vector<TextSplitter> splitters_;
  MergeTable merge_table_;
  std::array<TokenId, 256> byte_tokens_;  // -1 if the byte has none.
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_TEXT_JSON_TOKENIZER_H_
