#include "bench/simulation/admission_simulator.h"

#include <array>
#include <cmath>
#include <queue>
#include <random>
#include <utility>
#include <vector>

#include "orchestrator/admission/admission_policy.h"

namespace moeserve {
namespace {

constexpr int kTenantCount = 400;  // The flooding tenant has this index.
constexpr double kZipfExponent = 1.1;
constexpr double kMeanStreamSeconds = 10;
constexpr double kStreamSigma = 0.8;
// 20 output tokens, each with three prompt tokens.
constexpr double kExpertCallsPerStreamSecond = 20 * (96 + 3 * 92);

std::discrete_distribution<int> MakeTenantDistribution(
    const AdmissionScenario& scenario) {
  std::vector<double> weights;
  double sum = 0;
  for (int rank = 1; rank <= kTenantCount; ++rank) {
    sum += weights.emplace_back(std::pow(rank, -kZipfExponent));
  }
  weights.push_back(sum * scenario.flood_stream_count /
                    scenario.regular_stream_count);
  return {weights.begin(), weights.end()};
}

}  // namespace

AdmissionResult SimulateAdmission(const AdmissionScenario& scenario) {
  std::mt19937_64 random(scenario.seed);
  std::discrete_distribution<int> tenants = MakeTenantDistribution(scenario);
  std::exponential_distribution<double> arrival_gaps(
      (scenario.regular_stream_count + scenario.flood_stream_count) /
      kMeanStreamSeconds);
  std::lognormal_distribution<double> stream_seconds(
      std::log(kMeanStreamSeconds) - kStreamSigma * kStreamSigma / 2,
      kStreamSigma);
  std::uniform_int_distribution<int> orchestrators(
      0, scenario.orchestrator_count - 1);

  std::vector<AdmissionPolicy> policies(scenario.orchestrator_count);
  std::vector<int> stream_counts(scenario.orchestrator_count);
  using StreamEnd = std::pair<TimePoint, int>;  // With the orchestrator.
  std::priority_queue<StreamEnd, std::vector<StreamEnd>, std::greater<>> ends;
  // Indexed by whether the tenant floods.
  std::array<double, 2> request_counts{};
  std::array<double, 2> refusal_counts{};
  double stream_count_sum = 0;

  for (TimePoint now; now.time_since_epoch() < scenario.duration;
       now += FromSeconds(arrival_gaps(random))) {
    for (; !ends.empty() && ends.top().first <= now; ends.pop()) {
      --stream_counts[ends.top().second];
    }
    const double seconds = stream_seconds(random);
    const AdmissionPolicy::Request request{
        .tenant = tenants(random),
        .work = seconds * kExpertCallsPerStreamSecond};
    std::array candidates = {orchestrators(random), orchestrators(random)};
    if (stream_counts[candidates[1]] < stream_counts[candidates[0]]) {
      std::swap(candidates[0], candidates[1]);
    }
    bool is_admitted = false;
    for (const int index : candidates) {
      const ResourcePressure pressure{.decode =
                                          (stream_counts[index] + 1.0) /
                                          scenario.streams_per_orchestrator};
      is_admitted = policies[index].AdmitRequest(request, pressure, now).ok();
      if (!is_admitted) continue;
      ++stream_counts[index];
      ends.emplace(now + FromSeconds(seconds), index);
      break;
    }
    if (now.time_since_epoch() < scenario.duration / 2) continue;
    const bool is_flood = request.tenant == kTenantCount;
    ++request_counts[is_flood];
    refusal_counts[is_flood] += !is_admitted;
    stream_count_sum += ends.size();
  }
  return {refusal_counts[0] / request_counts[0],
          request_counts[1] > 0 ? refusal_counts[1] / request_counts[1] : 0,
          stream_count_sum / (request_counts[0] + request_counts[1])};
}

}  // namespace moeserve
