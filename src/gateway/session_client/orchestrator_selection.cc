#include "gateway/session_client/orchestrator_selection.h"

#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>
#include <vector>

namespace moeserve {
namespace {

constexpr size_t kAffinityTokenCount = 32;
// journal/session-routing.md has the measurements behind these constants.
// The part of a prompt that is expected to miss the prefix cache.
constexpr double kUncachedFraction = 0.7;
// Scales the cost of the rendezvous position. It exceeds the time that a cache
// hit saves this request, because a miss also delays later requests.
constexpr double kAffinityOverPrefillTime = 3;
constexpr double kMinAffinitySeconds = 0.02;
// The cost of holding exactly one's share of the sessions. It grows with the
// fourth power of the session count.
constexpr double kFullShareSeconds = 0.15;
constexpr double kSessionCountSlack = 8;

// The rank is exponentially distributed, so each candidate has the lowest one
// for a share of the keys in proportion to its threads.
double ComputeRank(const OrchestratorCandidate& candidate,
                   uint64_t affinity_key) {
  const uint64_t hash = XXH3_64bits_withSeed(&affinity_key, sizeof affinity_key,
                                             candidate.address_hash);
  return -std::log(std::ldexp((hash >> 11) + 1, -53)) / candidate.thread_count;
}

double ComputeLoadSeconds(const OrchestratorCandidate& candidate,
                          double sessions_per_thread) {
  const double share_ratio =
      candidate.session_count /
      (sessions_per_thread * candidate.thread_count + kSessionCountSlack);
  return candidate.prefill_delay_seconds +
         kUncachedFraction * candidate.prefill_seconds_per_token *
             static_cast<double>(candidate.unreported_token_count) +
         kFullShareSeconds * std::pow(share_ratio, 4);
}

}  // namespace

PromptAffinity ComputeAffinity(int64_t tenant_id,
                               std::span<const TokenId> prompt) {
  const auto start = prompt.first(std::min(prompt.size(), kAffinityTokenCount));
  return {XXH3_64bits_withSeed(start.data(), start.size_bytes(), tenant_id),
          static_cast<int>(prompt.size())};
}

size_t SelectOrchestrator(std::span<const OrchestratorCandidate> candidates,
                          const PromptAffinity& affinity) {
  double session_count = 0;
  double thread_count = 0;
  double seconds_per_token = 0;
  std::vector<std::pair<double, size_t>> ranked_indices;
  for (const OrchestratorCandidate& candidate : candidates) {
    session_count += candidate.session_count;
    thread_count += candidate.thread_count;
    seconds_per_token +=
        candidate.prefill_seconds_per_token / candidates.size();
    ranked_indices.emplace_back(ComputeRank(candidate, affinity.key),
                                ranked_indices.size());
  }
  std::ranges::sort(ranked_indices);
  const double affinity_seconds = std::max(
      kMinAffinitySeconds,
      kAffinityOverPrefillTime * affinity.token_count * seconds_per_token);

  std::vector<std::tuple<bool, double, size_t>> costs;
  for (const auto& [rank, index] : ranked_indices) {
    const OrchestratorCandidate& candidate = candidates[index];
    costs.emplace_back(
        candidate.is_full,
        ComputeLoadSeconds(candidate, session_count / thread_count) +
            affinity_seconds * std::log1p(costs.size()),
        index);
  }
  return std::get<size_t>(std::ranges::min(costs));
}

}  // namespace moeserve
