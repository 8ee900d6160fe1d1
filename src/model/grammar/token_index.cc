#include "model/grammar/token_index.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <utility>

#include "model/grammar/characters.h"
#include "model/grammar/scalar_states.h"

namespace moeserve {
namespace {

bool IsPlainToken(std::string_view bytes, const wire::GrammarNode& any_string) {
  StringState state;
  for (const unsigned char byte : bytes) {
    if (byte == '\\' || state.ConsumeByte(any_string, nullptr, byte) !=
                            StringState::Result::kContinued) {
      return false;
    }
  }
  return state.is_between_characters();
}

}  // namespace

void TokenTrie::AddToken(std::u32string_view labels, TokenId token) {
  int depth = 0;
  while (depth < std::min(last_path_.size(), labels.size()) &&
         nodes_[last_path_[depth]].label == labels[depth]) {
    ++depth;
  }
  for (last_path_.resize(depth); depth < labels.size(); ++depth) {
    last_path_.push_back(nodes_.size());
    nodes_.push_back({static_cast<int>(labels[depth]), depth, 0,
                      static_cast<int>(tokens_.size())});
  }
  for (const int index : last_path_) nodes_[index].subtree_end = nodes_.size();
  tokens_.push_back(token);
}

TokenIndex::TokenIndex(std::vector<std::string> token_bytes)
    : token_bytes_(std::move(token_bytes)) {
  std::vector<TokenId> tokens(vocabulary_size());
  std::iota(tokens.begin(), tokens.end(), 0);
  // UTF-8 sorts as its code points do.
  std::ranges::sort(tokens, {}, [&](TokenId token) { return GetBytes(token); });
  wire::GrammarNode any_string;
  any_string.set_maximum(std::numeric_limits<int>::max());
  const TokenMask empty_mask((vocabulary_size() + 63) / 64);
  std::vector<TokenMask>& masks = plain_tokens_by_max_length_;
  masks.push_back(empty_mask);
  std::u32string labels;
  for (const TokenId token : tokens) {
    const std::string_view bytes = GetBytes(token);
    if (bytes.empty()) continue;
    max_token_size_ = std::max<int>(max_token_size_, bytes.size());
    labels.clear();
    for (const unsigned char byte : bytes) labels.push_back(byte);
    all_tokens_by_byte_.AddToken(labels, token);
    if (!IsPlainToken(bytes, any_string)) {
      other_tokens_by_byte_.AddToken(labels, token);
      continue;
    }
    labels = DecodeCharacters(bytes);
    plain_tokens_by_character_.AddToken(labels, token);
    masks.resize(std::max(masks.size(), labels.size() + 1), empty_mask);
    AddToMask(token, masks[labels.size()]);
  }
  for (size_t length = 1; length < masks.size(); ++length) {
    std::ranges::transform(masks[length], masks[length - 1],
                           masks[length].begin(), std::bit_or());
  }
}

const TokenMask& TokenIndex::GetPlainTokens(int64_t max_length) const {
  return plain_tokens_by_max_length_[std::min(
      max_length, std::ssize(plain_tokens_by_max_length_) - 1)];
}

}  // namespace moeserve
