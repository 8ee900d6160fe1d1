#include "gateway/session_client/orchestrator_selection.h"

#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <tuple>
#include <utility>

namespace moeserve {
namespace {

constexpr size_t kPrefixKeyTokenCount = 32;

// Costs are in seconds of prefill delay. journal/design/routing-by-reports.md
// has the measurements behind these constants.

// The cost of not using the longest cached prefix, times the speedup that it
// gives. A miss costs the tenant's quota, whatever the machine's
// speed. A tenant's prefix spreads under load before a conversation moves.
constexpr double kCacheMissSeconds = 4;
constexpr double kMaxCacheSpeedup = 5;
// The same if the prefix can be fetched, which costs the tenant nothing. A
// prefix then moves to the streams with similar experts.
constexpr double kPrefixFetchSeconds = 0.5;
// The cost of holding exactly one's share of the sessions. It grows with the
// fourth power of the session count, so it bounds every affinity.
constexpr double kFullShareSeconds = 1;
// The same for a replay or a redirected request, which has no time to queue.
constexpr double kUrgentFullShareSeconds = 0.1;
constexpr double kSessionCountSlack = 8;
// The cost of one nat of `expert_cross_entropy`. Unrelated requests add
// about 1.
constexpr double kDivergenceSeconds = 8;
// The cost of a link's token messages, which its sessions share.
constexpr double kLinkSeconds = 0.1;
// With fewer sessions per orchestrator, cohorts are too small to share weight
// reads or messages, so these two costs fade.
constexpr double kSharingSessionCount = 64;
// The cost of having been full all of the last second.
constexpr double kSaturationSeconds = 8;
// The cost of not using the first orchestrator in a prefix's rendezvous order,
// where its requests meet until one of them is reported as cached.
constexpr double kRendezvousSeconds = 0.015;
// In an overload, each orchestrator has room for moments. Requests that chased
// these would lose every affinity, and so lower the capacity.
constexpr double kMaxSpareFullFraction = 0.25;
// All gateways replay a lost orchestrator's streams at once, from equal
// reports. With a choice among all candidates, they would pick the same few.
// So they share this many choices for each replay.
constexpr double kTotalReplayChoiceCount = 16;
constexpr size_t kMinReplayChoiceCount = 4;

// Above this `min_gap_fraction`, a pass has no time for a useful cohort.
constexpr double kMaxGapFraction = 0.92;
// Passes that differ by less of the gap limit are equal within their noise.
constexpr double kMinGapFractionRange = 0.04;
// An orchestrator is bound by latency if a pass leaves less than this fraction
// of the gap limit, below that of a slow one, for its rows.
constexpr double kSufficientGapFraction = 0.4;
// Without any, its share is about one stream.
constexpr double kMinCapacityFraction = 0.005;

// The fraction of the cluster's capacity that starvation penalties may
// withhold.
constexpr double kMaxMeanStarvationPenalty = 0.15;
// They fade as the fraction of candidates with spare capacity falls to this.
constexpr double kMinSpareCandidateFraction = 0.5;
constexpr double kAmpleSpareCandidateFraction = 0.7;

// Aggregates over all candidates.
struct ClusterLoad {
  double GetUsableCapacity(const OrchestratorCandidate& candidate) const {
    return candidate.session_capacity *
           (1 - penalty_weight * candidate.starvation_penalty) *
           std::clamp((max_gap_fraction - candidate.min_gap_fraction) /
                          kSufficientGapFraction,
                      kMinCapacityFraction, 1.0);
  }

  double GetShare(const OrchestratorCandidate& candidate) const {
    return has_capacities ? GetUsableCapacity(candidate) / session_capacity
                          : candidate.thread_count / thread_count;
  }

  bool IsSlow(const OrchestratorCandidate& candidate) const {
    return candidate.is_starved ||
           candidate.min_gap_fraction > max_gap_fraction;
  }

  // An outdated report must not keep away the sessions that would correct it.
  double GetSecondsPerToken(const OrchestratorCandidate& candidate) const {
    return std::lerp(min_thread_seconds_per_token / candidate.thread_count,
                     candidate.prefill_seconds_per_token,
                     candidate.report_weight);
  }

  double GetOwnSessionFraction() const {
    return own_session_count / std::max(1.0, session_count);
  }

  double session_count = 0;
  double own_session_count = 0;
  double session_count_slack = 0;
  double session_capacity = 0;
  double thread_count = 0;
  double sharing_weight = 0;
  double max_gap_fraction = 0;
  double penalty_weight = 0;
  bool has_spare_capacity = false;
  bool has_capacities = true;
  double min_thread_seconds_per_token = std::numeric_limits<double>::max();
  double min_cross_entropy = std::numeric_limits<double>::max();
};

ClusterLoad SumLoads(std::span<const OrchestratorCandidate> candidates) {
  ClusterLoad load;
  std::vector<double> gap_fractions(candidates.size());
  std::ranges::transform(candidates, gap_fractions.begin(),
                         &OrchestratorCandidate::min_gap_fraction);
  load.max_gap_fraction = ComputeMaxGapFraction(std::move(gap_fractions));
  double spare_count = 0;
  double penalty_sum = 0;
  for (const OrchestratorCandidate& candidate : candidates) {
    spare_count +=
        HasSpareCapacity(candidate.is_full, candidate.full_fraction) &&
        !load.IsSlow(candidate);
    penalty_sum += candidate.starvation_penalty;
  }
  load.has_spare_capacity = spare_count > 0;
  const double max_penalty_sum = kMaxMeanStarvationPenalty * candidates.size();
  load.penalty_weight =
      max_penalty_sum / std::max(max_penalty_sum, penalty_sum) *
      std::clamp(
          (spare_count / candidates.size() - kMinSpareCandidateFraction) /
              (kAmpleSpareCandidateFraction - kMinSpareCandidateFraction),
          0.0, 1.0);
  for (const OrchestratorCandidate& candidate : candidates) {
    load.session_count += candidate.session_count;
    load.own_session_count += candidate.own_session_count;
    load.session_capacity += load.GetUsableCapacity(candidate);
    load.session_count_slack += kSessionCountSlack;
    load.thread_count += candidate.thread_count;
    load.has_capacities &= candidate.session_capacity > 0;
    load.min_thread_seconds_per_token =
        std::min(load.min_thread_seconds_per_token,
                 candidate.prefill_seconds_per_token * candidate.thread_count);
    load.min_cross_entropy = std::min(
        load.min_cross_entropy,
        candidate.expert_cross_entropy.value_or(load.min_cross_entropy));
  }
  load.sharing_weight = std::min(
      1.0, load.session_count / candidates.size() / kSharingSessionCount);
  return load;
}

// The rank is exponentially distributed, so each candidate has the lowest one
// for a share of the keys in proportion to its threads.
double ComputeRendezvousRank(const OrchestratorCandidate& candidate,
                             uint64_t key) {
  const uint64_t hash =
      XXH3_64bits_withSeed(&key, sizeof key, candidate.address_hash);
  return -std::log(std::ldexp((hash >> 11) + 1, -53)) / candidate.thread_count;
}

// Returns the time to finish the prefill, plus the cost of the session count.
double ComputeLoadSeconds(const OrchestratorCandidate& candidate,
                          const RoutingRequest& request,
                          const ClusterLoad& cluster) {
  const double share_ratio =
      candidate.session_count /
      (cluster.GetShare(candidate) *
       (cluster.session_count + cluster.session_count_slack));
  const double finish_seconds =
      candidate.prefill_delay_seconds +
      (request.token_count - candidate.cached_token_count) *
          cluster.GetSecondsPerToken(candidate);
  if (request.is_replay() || request.is_redirected) {
    return finish_seconds + kUrgentFullShareSeconds * std::pow(share_ratio, 4);
  }
  return finish_seconds + kFullShareSeconds * std::pow(share_ratio, 4) +
         kSaturationSeconds * candidate.full_fraction;
}

// Returns the cost of the work that the candidate's streams do not share.
double ComputeSharingSeconds(const OrchestratorCandidate& candidate,
                             const ClusterLoad& cluster) {
  // An orchestrator without a profile suits any request.
  const double divergence =
      candidate.expert_cross_entropy.value_or(cluster.min_cross_entropy) -
      cluster.min_cross_entropy;
  return cluster.sharing_weight *
         (kDivergenceSeconds * candidate.report_weight * divergence +
          kLinkSeconds / std::sqrt(1 + candidate.own_session_count));
}

// `preferred` has the longest cached prefix. Only load may cause a cache miss,
// so a candidate that cannot fetch it gains nothing by sharing.
double ComputeAffinitySeconds(const OrchestratorCandidate& candidate,
                              const OrchestratorCandidate& preferred,
                              const RoutingRequest& request,
                              const ClusterLoad& cluster) {
  const double sharing_seconds = ComputeSharingSeconds(candidate, cluster);
  if (candidate.cached_token_count == preferred.cached_token_count) {
    return sharing_seconds;
  }
  const double cache_speedup =
      std::min(kMaxCacheSpeedup,
               (request.token_count - candidate.cached_token_count) /
                   (request.token_count - preferred.cached_token_count + 1.0));
  // In an overload, most fetches would precede a refusal.
  if (request.may_move_prefix && preferred.can_send_pages &&
      cluster.has_spare_capacity) {
    return sharing_seconds + kPrefixFetchSeconds * cache_speedup;
  }
  return std::max(sharing_seconds, ComputeSharingSeconds(preferred, cluster)) +
         kCacheMissSeconds * cache_speedup;
}

size_t SelectForNewRequest(std::span<const OrchestratorCandidate> candidates,
                           const RoutingRequest& request,
                           const ClusterLoad& cluster) {
  const OrchestratorCandidate& preferred = *std::ranges::min_element(
      candidates, {}, [&](const OrchestratorCandidate& candidate) {
        return std::pair(-candidate.cached_token_count,
                         ComputeRendezvousRank(candidate, request.prefix_key));
      });
  std::vector<std::tuple<bool, bool, double>> costs;
  costs.reserve(candidates.size());
  for (const OrchestratorCandidate& candidate : candidates) {
    costs.emplace_back(cluster.IsSlow(candidate),
                       candidate.is_full && cluster.has_spare_capacity,
                       ComputeLoadSeconds(candidate, request, cluster) +
                           (request.is_redirected
                                ? 0
                                : ComputeAffinitySeconds(candidate, preferred,
                                                         request, cluster)) +
                           (&candidate == &preferred ? 0 : kRendezvousSeconds));
  }
  return std::ranges::min_element(costs) - costs.begin();
}

// A stalled stream does not wait for an affinity.
size_t SelectForRecovery(std::span<const OrchestratorCandidate> candidates,
                         const RoutingRequest& request,
                         const ClusterLoad& cluster) {
  const auto get_tier = [&](const OrchestratorCandidate& candidate) {
    return std::pair(candidate.lacks_memory, cluster.IsSlow(candidate));
  };
  const auto best_tier = get_tier(std::ranges::min(candidates, {}, get_tier));
  std::vector<std::pair<double, size_t>> choices;
  choices.reserve(candidates.size());
  for (size_t index = 0; index < candidates.size(); ++index) {
    if (get_tier(candidates[index]) != best_tier) continue;
    choices.emplace_back(
        ComputeRendezvousRank(candidates[index], request.id_hash), index);
  }
  std::ranges::sort(choices);
  const size_t choice_count = std::max<size_t>(
      kMinReplayChoiceCount,
      kTotalReplayChoiceCount * cluster.GetOwnSessionFraction());
  choices.resize(std::min(choices.size(), choice_count));
  return std::ranges::min(choices, {},
                          [&](const auto& choice) {
                            return ComputeLoadSeconds(candidates[choice.second],
                                                      request, cluster);
                          })
      .second;
}

}  // namespace

uint64_t ComputePrefixKey(int64_t tenant_id, std::span<const TokenId> prompt) {
  const auto start =
      prompt.first(std::min(prompt.size(), kPrefixKeyTokenCount));
  return XXH3_64bits_withSeed(start.data(), start.size_bytes(), tenant_id);
}

bool HasSpareCapacity(bool is_full, double full_fraction) {
  return !is_full && full_fraction < kMaxSpareFullFraction;
}

// If the fastest fifth is itself slow, the bound grows twice as fast as its
// passes, so that a cluster that cannot meet the limit uses most of its
// machines.
double ComputeMaxGapFraction(std::vector<double> min_gap_fractions) {
  if (min_gap_fractions.empty()) return kMaxGapFraction;
  const auto quintile =
      min_gap_fractions.begin() + (min_gap_fractions.size() - 1) / 5;
  std::ranges::nth_element(min_gap_fractions, quintile);
  return std::max(kMaxGapFraction,
                  2 * *quintile - kMaxGapFraction + kMinGapFractionRange);
}

size_t SelectOrchestrator(std::span<const OrchestratorCandidate> candidates,
                          const RoutingRequest& request) {
  const ClusterLoad cluster = SumLoads(candidates);
  return request.is_replay()
             ? SelectForRecovery(candidates, request, cluster)
             : SelectForNewRequest(candidates, request, cluster);
}

}  // namespace moeserve
