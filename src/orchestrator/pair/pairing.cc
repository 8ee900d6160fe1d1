#include "orchestrator/pair/pairing.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <map>
#include <utility>
#include <vector>

namespace moeserve {
namespace {

struct PairCandidate {
  PairMember member;
  uint64_t hash;
};

// Unreachable members keep their pairs, so that a loss disturbs no other pair
// while the cluster recovers from it.
std::vector<PairCandidate> ListPairCandidates(const wire::ClusterTable& table) {
  std::map<std::string, PairMember> by_machine;
  for (const wire::Member& member : table.members()) {
    if (member.role() == wire::ROLE_GATEWAY) continue;
    PairMember& entry = by_machine[member.machine()];
    std::string& address = member.role() == wire::ROLE_ORCHESTRATOR
                               ? entry.orchestrator
                               : entry.expert_host;
    if (address.empty() || member.state() == wire::MEMBER_STATE_ACTIVE)
      address = member.address();
  }
  std::vector<PairCandidate> candidates;
  for (auto& [machine, member] : by_machine) {
    if (member.orchestrator.empty() || member.expert_host.empty()) continue;
    candidates.push_back(
        {std::move(member), XXH3_64bits(machine.data(), machine.size())});
  }
  return candidates;
}

uint64_t GetPairScore(uint64_t first_hash, uint64_t second_hash) {
  const std::array hashes = {std::min(first_hash, second_hash),
                             std::max(first_hash, second_hash)};
  return XXH3_64bits(hashes.data(), sizeof hashes);
}

}  // namespace

// The greedy matching by score, found with a nearest-neighbor chain.
std::optional<Pairing> FindPairing(const wire::ClusterTable& table,
                                   const std::string& address) {
  const std::vector<PairCandidate> candidates = ListPairCandidates(table);
  std::vector<const PairCandidate*> unmatched;
  std::vector<const PairCandidate*> chain;
  for (const PairCandidate& candidate : candidates) {
    unmatched.push_back(&candidate);
    if (candidate.member.orchestrator == address) chain = {&candidate};
  }
  while (!chain.empty() && unmatched.size() > 1) {
    const PairCandidate* last = chain.back();
    const PairCandidate* best =
        std::ranges::max(unmatched, {}, [last](const PairCandidate* other) {
          return std::pair(other != last,
                           GetPairScore(last->hash, other->hash));
        });
    if (chain.size() < 2 || best != chain[chain.size() - 2]) {
      chain.push_back(best);
      continue;
    }
    if (chain.size() == 2) return Pairing{best->member, last->member};
    std::erase(unmatched, last);
    std::erase(unmatched, best);
    chain.resize(chain.size() - 2);
  }
  return std::nullopt;
}

}  // namespace moeserve
