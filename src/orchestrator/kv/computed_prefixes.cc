#include "orchestrator/kv/computed_prefixes.h"

#include <algorithm>

namespace moeserve {
namespace {

// In each direction. Only sequences that differ in their output, such as the
// choices of a request, need more than one.
constexpr int kMaxNeighborCount = 256;

}  // namespace

bool ComputedPrefixes::Key::operator<(const Key& other) const {
  if (tenant != other.tenant) return tenant < other.tenant;
  return std::ranges::lexicographical_compare(prompt, other.prompt);
}

void ComputedPrefixes::Add(const std::shared_ptr<Sequence>& sequence) {
  const auto [entry, is_new] = entries_.try_emplace(sequence.get());
  if (!is_new) return;
  const SequenceRequest& request = sequence->request;
  entry->second = sequences_.emplace(
      Key{request.tenant, request.generation.prompt}, sequence);
}

void ComputedPrefixes::Remove(const Sequence& sequence) {
  if (const auto entry = entries_.extract(&sequence))
    sequences_.erase(entry.mapped());
}

void ComputedPrefixes::RemoveUnreferenced() {
  std::erase_if(sequences_, [this](const auto& entry) {
    if (entry.second.use_count() > 1) return false;
    entries_.erase(entry.second.get());
    return true;
  });
}

PrefixCache::Match ComputedPrefixes::Find(
    TenantId tenant, std::span<const TokenId> tokens) const {
  const Sequence* source = nullptr;
  int max_token_count = 0;
  const auto search = [&](auto entry, auto end) {
    for (int count = 0;
         count < kMaxNeighborCount && entry != end &&
         entry->first.tenant == tenant && max_token_count < std::ssize(tokens);
         ++count, ++entry) {
      const Sequence& sequence = *entry->second;
      if (!sequence.has_memory()) continue;
      const int token_count =
          std::ranges::mismatch(tokens, sequence.GetReusableTokens()).in1 -
          tokens.begin();
      if (token_count <= max_token_count) continue;
      source = &sequence;
      max_token_count = token_count;
    }
  };
  const auto successor = sequences_.upper_bound({tenant, tokens});
  search(std::make_reverse_iterator(successor), sequences_.rend());
  search(successor, sequences_.end());
  if (source == nullptr) return {};
  const auto pages = source->page_table.pages().first(
      DivideRoundingUp(max_token_count, kKvPagePositionCount));
  return {max_token_count, {pages.begin(), pages.end()}};
}

}  // namespace moeserve
