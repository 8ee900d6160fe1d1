#ifndef MOESERVE_MODEL_GRAMMAR_TOKEN_INDEX_H_
#define MOESERVE_MODEL_GRAMMAR_TOKEN_INDEX_H_

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/config.h"

namespace moeserve {

// Bit `i % 64` of word `i / 64` stands for token `i`.
using TokenMask = std::vector<uint64_t>;

inline void AddToMask(TokenId token, TokenMask& mask) {
  mask[token / 64] |= uint64_t{1} << token % 64;
}

// A prefix tree in preorder, so a walk skips a subtree by its end index.
class TokenTrie {
 public:
  struct Node {
    int label;
    int depth;  // 0 for the first label of a token.
    int subtree_end;
    int token_begin;
  };

  // Tokens must be added in ascending order of `labels`, which is not empty.
  void AddToken(std::u32string_view labels, TokenId token);

  // Adds to `mask` each token for whose labels `consume_label(depth, label)`
  // returns true. Its state after a label belongs to `depth + 1`.
  template <typename ConsumeLabel>
  void AddAcceptedTokens(TokenMask& mask, ConsumeLabel consume_label) const {
    const int node_count = nodes_.size();
    for (int index = 0; index < node_count;) {
      const Node& node = nodes_[index];
      if (!consume_label(node.depth, node.label)) {
        index = node.subtree_end;
        continue;
      }
      const int token_end = ++index < node_count ? nodes_[index].token_begin
                                                 : std::ssize(tokens_);
      for (int next = node.token_begin; next < token_end; ++next)
        AddToMask(tokens_[next], mask);
    }
  }

 private:
  std::vector<Node> nodes_;
  std::vector<TokenId> tokens_;
  std::vector<int> last_path_;  // The nodes of the last token.
};

// The vocabulary, arranged for computing masks. A token is *plain* if it
// consists of whole characters that a JSON string holds unescaped. Most tokens
// are, and none of them ends a string. Immutable.
class TokenIndex {
 public:
  // Takes the bytes of each token; a control token has none.
  explicit TokenIndex(std::vector<std::string> token_bytes);

  int vocabulary_size() const { return token_bytes_.size(); }
  int max_token_size() const { return max_token_size_; }
  std::string_view GetBytes(TokenId token) const { return token_bytes_[token]; }

  // Returns the plain tokens of at most `max_length` characters.
  const TokenMask& GetPlainTokens(int64_t max_length) const;

  const TokenTrie& all_tokens_by_byte() const { return all_tokens_by_byte_; }
  const TokenTrie& other_tokens_by_byte() const {
    return other_tokens_by_byte_;
  }
  const TokenTrie& plain_tokens_by_character() const {
    return plain_tokens_by_character_;
  }

 private:
  std::vector<std::string> token_bytes_;
  int max_token_size_ = 0;
  std::vector<TokenMask> plain_tokens_by_max_length_;
  TokenTrie all_tokens_by_byte_;
  TokenTrie other_tokens_by_byte_;  // Those that are not plain.
  TokenTrie plain_tokens_by_character_;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_TOKEN_INDEX_H_
