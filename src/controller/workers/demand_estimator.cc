#include "controller/workers/demand_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace moeserve {
namespace {

constexpr double kMaxAveragingSeconds = 60;
constexpr double kRecentTimeFraction = 0.25;
// The variance of a count of requests over its mean, with the variance of their
// lengths.
constexpr double kDispersionIndex = 3;
// At a constant demand, the recent rate stays within this multiple of the mean
// rate's error.
constexpr double kSurgeErrorCount = 6;
// The same for the difference between the recent rate and its own average, in
// that difference's errors.
constexpr double kRiseErrorCount = 4.5;
// The fraction of its saturation throughput at which a cluster meets its
// service levels.
constexpr double kSustainableFraction = 0.85;
// An orchestrator that is full for this fraction of the time is saturated.
constexpr double kSaturatedFullFraction = 0.5;
// Bounds the load while orchestrators are full and make no progress.
constexpr double kMinCapacityFraction = 0.1;

double GetRelativeError(double request_count) {
  return std::sqrt(kDispersionIndex / (2 * std::max(request_count, 1.0)));
}

void BlendCapacity(const wire::CapacityReport& sample, double gain,
                   wire::CapacityReport& mean) {
  const auto blend = [gain](double average, double value) {
    return std::isfinite(value) && value >= 0 ? std::lerp(average, value, gain)
                                              : average;
  };
  mean.set_max_output_tokens_per_second(
      blend(mean.max_output_tokens_per_second(),
            sample.max_output_tokens_per_second()));
  mean.set_seconds_per_output_token(blend(mean.seconds_per_output_token(),
                                          sample.seconds_per_output_token()));
  mean.set_seconds_per_prompt_token(blend(mean.seconds_per_prompt_token(),
                                          sample.seconds_per_prompt_token()));
  mean.set_full_fraction(blend(mean.full_fraction(), sample.full_fraction()));
}

}  // namespace

void DemandEstimator::Counts::AddScaled(const Counts& other, double factor) {
  for (const auto member :
       {&Counts::offered_requests, &Counts::offered_prompt_tokens,
        &Counts::admitted_requests, &Counts::prefilled_tokens,
        &Counts::cached_tokens, &Counts::output_tokens}) {
    const double sum = this->*member + factor * other.*member;
    this->*member = sum < 1e-9 ? 0 : sum;
  }
}

DemandEstimator::DemandEstimator(const WorkerOptions& options)
    : averaging_seconds_(
          std::min(kMaxAveragingSeconds, ToSeconds(options.stop_delay) / 2)),
      start_seconds_(ToSeconds(options.start_time)) {}

DemandEstimator::Counts DemandEstimator::ReadCounters(
    const wire::Heartbeat& heartbeat) {
  const wire::OrchestratorReport& report = heartbeat.orchestrator();
  Counts counters;
  counters.offered_requests = heartbeat.gateway().offered_prompts_total();
  counters.offered_prompt_tokens =
      heartbeat.gateway().offered_prompt_tokens_total();
  counters.admitted_requests = report.admitted_sessions_total();
  counters.prefilled_tokens = report.prefilled_tokens_total();
  counters.cached_tokens = report.cached_tokens_total();
  counters.output_tokens = report.generated_tokens_total();
  return counters;
}

void DemandEstimator::RequestRate::AddSample(double new_count,
                                             double new_seconds, double decay) {
  count = (count < 1e-9 ? 0 : decay * count) + new_count;
  seconds = decay * seconds + new_seconds;
}

double DemandEstimator::GetSurgeRate() const {
  const double noise = kSurgeErrorCount * GetRelativeError(mean_rate_.count);
  return std::max(0.0,
                  recent_rate_.GetRate() - (1 + noise) * mean_rate_.GetRate());
}

double DemandEstimator::GetSignificantRise() const {
  // A new controller's first means are noisier than `standard_error`.
  if (mean_rate_.seconds < averaging_seconds_ / 2) return 0;
  const double rise = recent_rate_.GetRate() - lagging_rate_.GetRate();
  const double standard_error =
      std::sqrt(kDispersionIndex * std::max(1.0, lagging_rate_.count) / 4) /
      lagging_rate_.seconds;
  return rise > kRiseErrorCount * standard_error ? rise : 0;
}

void DemandEstimator::AddSamples(const Membership& membership, double seconds) {
  const double mean_decay = std::exp(-seconds / averaging_seconds_);
  const double recent_decay = std::pow(mean_decay, 1 / kRecentTimeFraction);
  // A surge makes the older samples obsolete.
  const double decay = GetSurgeRate() > 0
                           ? recent_decay * recent_rate_.seconds / seconds_
                           : mean_decay;
  sums_.AddScaled(sums_, decay - 1);
  seconds_ = decay * seconds_ + seconds;
  double request_count = 0;
  std::erase_if(nodes_, [&](const auto& entry) {
    const NodeRecord* record = membership.FindNode(entry.first);
    return record == nullptr || !record->is_connected ||
           record->heartbeat.process_id() != entry.second.process_id;
  });
  for (const auto& [address, record] : membership.nodes()) {
    if (!record.is_connected || record.HasRole(wire::ROLE_EXPERT_HOST)) {
      continue;
    }
    const auto [entry, is_new] = nodes_.try_emplace(address);
    Node& node = entry->second;
    node.process_id = record.heartbeat.process_id();
    Counts increase = ReadCounters(record.heartbeat);
    increase.AddScaled(std::exchange(node.counters, increase), -1);
    if (is_new) continue;
    node.sums.AddScaled(node.sums, decay - 1);
    node.sums.AddScaled(increase, 1);
    node.seconds = decay * node.seconds + seconds;
    BlendCapacity(record.heartbeat.orchestrator().capacity(),
                  seconds / node.seconds, node.capacity);
    sums_.AddScaled(increase, 1);
    request_count += increase.offered_requests;
  }
  mean_rate_.AddSample(request_count, seconds, mean_decay);
  recent_rate_.AddSample(request_count, seconds, recent_decay);
  lagging_rate_.AddSample(recent_rate_.GetRate() * seconds, seconds,
                          recent_decay);
}

// The prediction counts for less as the orchestrator approaches saturation,
// where its throughput is its capacity.
double DemandEstimator::GetCapacityFraction(const Node& node,
                                            const Counts& demand) {
  const wire::CapacityReport& capacity = node.capacity;
  const auto get_seconds = [&](const Counts& counts) {
    return counts.output_tokens * capacity.seconds_per_output_token() +
           counts.prefilled_tokens * capacity.seconds_per_prompt_token();
  };
  const double served =
      get_seconds(node.sums) / node.seconds / get_seconds(demand);
  const double predicted = std::min(1 / get_seconds(demand),
                                    capacity.max_output_tokens_per_second() /
                                        std::max(demand.output_tokens, 1e-9));
  const double saturation =
      std::min(1.0, capacity.full_fraction() / kSaturatedFullFraction);
  return std::max({served, std::lerp(predicted, served, saturation),
                   kMinCapacityFraction * predicted});
}

DemandEstimate DemandEstimator::Update(const Membership& membership,
                                       const AvoidedWorkers& avoided_workers,
                                       TimePoint now) {
  const Duration elapsed_time =
      now - std::exchange(update_time_, now).value_or(now);
  if (elapsed_time > Duration::zero()) {
    AddSamples(membership, ToSeconds(elapsed_time));
  }
  DemandEstimate estimate;
  const double recent_seconds = kRecentTimeFraction * averaging_seconds_;
  // A new controller's first samples are too noisy to start machines for.
  if (mean_rate_.seconds < recent_seconds) return estimate;
  estimate.requests_per_second = recent_rate_.GetRate();
  estimate.relative_error = GetRelativeError(mean_rate_.count);
  // One request may be waiting for its admission.
  estimate.offered_over_admitted =
      std::max(1.0, sums_.offered_requests / (sums_.admitted_requests + 1));
  // Refused requests have the output length and the cached fraction of the
  // admitted ones.
  const double prompt_factor =
      std::max(1.0, sums_.offered_prompt_tokens /
                        (sums_.prefilled_tokens + sums_.cached_tokens + 1));
  const Counts demand{
      .prefilled_tokens = prompt_factor * sums_.prefilled_tokens / seconds_,
      .output_tokens =
          estimate.offered_over_admitted * sums_.output_tokens / seconds_};
  if (demand.prefilled_tokens + demand.output_tokens == 0) return estimate;

  double capacity_sum = 0;
  int worker_count = 0;
  for (const auto& [address, node] : nodes_) {
    const NodeRecord* record = membership.FindNode(address);
    if (record == nullptr ||
        record->member.state() != wire::MEMBER_STATE_ACTIVE ||
        avoided_workers.Contains(record->member.machine()) ||
        node.capacity.seconds_per_output_token() == 0 ||
        node.capacity.seconds_per_prompt_token() == 0) {
      continue;
    }
    const double fraction = GetCapacityFraction(node, demand);
    estimate.capacities[record->member.machine()] += fraction;
    capacity_sum += fraction;
    ++worker_count;
  }
  estimate.is_load_known = capacity_sum > 0;
  if (!estimate.is_load_known) return estimate;

  estimate.load = worker_count / (kSustainableFraction * capacity_sum);
  // In a linear rise, each mean lags by its averaging time.
  const double rate_increase =
      GetSignificantRise() * (recent_seconds + start_seconds_) / recent_seconds;
  estimate.forecast_load =
      estimate.load *
      (1 + rate_increase / std::max(estimate.requests_per_second, 1e-9));
  return estimate;
}

}  // namespace moeserve
