#ifndef MOESERVE_ORCHESTRATOR_KV_COMPUTED_PREFIXES_H_
#define MOESERVE_ORCHESTRATOR_KV_COMPUTED_PREFIXES_H_

#include <map>
#include <memory>
#include <span>
#include <unordered_map>

#include "orchestrator/execution/sequence.h"

namespace moeserve {

// The sequences that have completed their prefill, ordered by tenant and
// prompt.
class ComputedPrefixes {
 public:
  // Each does nothing if it is repeated.
  void Add(const std::shared_ptr<Sequence>& sequence);
  void Remove(const Sequence& sequence);
  // Removes the sequences whose owners are gone without a release.
  void RemoveUnreferenced();

  // Returns the longest prefix of `tokens`, billed or not, among the sequences
  // of `tenant` whose prompts are nearest to it. Other positions of its last
  // page may be changing.
  PrefixCache::Match Find(TenantId tenant,
                          std::span<const TokenId> tokens) const;

 private:
  struct Key {
    bool operator<(const Key& other) const;

    TenantId tenant;
    std::span<const TokenId> prompt;
  };
  using SequenceMap = std::multimap<Key, std::shared_ptr<Sequence>>;

  SequenceMap sequences_;
  std::unordered_map<const Sequence*, SequenceMap::iterator> entries_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_KV_COMPUTED_PREFIXES_H_
