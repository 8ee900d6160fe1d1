#include "session_client/orchestrator_selection.h"

#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <tuple>

namespace moeserve {
namespace {

constexpr size_t kAffinityTokenCount = 32;
// The load bounds; see journal/session-routing.md.
constexpr double kMaxLoadRatio = 1.03;
constexpr double kSessionCountSlack = 2;
constexpr double kPrefillDelayStepSeconds = 0.25;

// The candidate with the lowest rank wins. It is exponentially distributed, so
// each candidate wins a share of the keys in proportion to its threads.
double ComputeRank(const OrchestratorCandidate& candidate,
                   uint64_t affinity_key) {
  const uint64_t hash = XXH3_64bits_withSeed(&affinity_key, sizeof affinity_key,
                                             candidate.address_hash);
  return -std::log(std::ldexp((hash >> 11) + 1, -53)) / candidate.thread_count;
}

}  // namespace

uint64_t ComputeAffinityKey(int64_t tenant_id,
                            std::span<const TokenId> prompt) {
  const auto start = prompt.first(std::min(prompt.size(), kAffinityTokenCount));
  return XXH3_64bits_withSeed(start.data(), start.size_bytes(), tenant_id);
}

size_t SelectOrchestrator(std::span<const OrchestratorCandidate> candidates,
                          uint64_t affinity_key) {
  double session_count = 0;
  double thread_count = 0;
  for (const OrchestratorCandidate& candidate : candidates) {
    session_count += candidate.session_count;
    thread_count += candidate.thread_count;
  }
  const double max_sessions_per_thread =
      kMaxLoadRatio * session_count / thread_count;

  // Compared in this order: being full, the prefill queue, too many sessions,
  // the rank.
  using Cost = std::tuple<bool, double, bool, double>;
  const auto compute_cost = [&](const OrchestratorCandidate& candidate) {
    return Cost(
        candidate.is_full,
        std::floor(candidate.prefill_delay_seconds / kPrefillDelayStepSeconds),
        candidate.session_count >=
            max_sessions_per_thread * candidate.thread_count +
                kSessionCountSlack,
        ComputeRank(candidate, affinity_key));
  };
  return std::ranges::min_element(candidates, {}, compute_cost) -
         candidates.begin();
}

}  // namespace moeserve
