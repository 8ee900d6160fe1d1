#include "controller/placement/expert_tracker.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/cluster/expert_mask_fields.h"

namespace moeserve {
namespace {

// Time constants of the exponential moving averages.
constexpr double kCallRateSeconds = 2;
constexpr double kWorkRateSeconds = 15;
// The least time that the first difference of two reports covers.
constexpr double kMinCoveredSeconds = 0.25;
// Priors, in calls per second, that decide the loads when calls are rare.
constexpr double kPriorExpertRate = 0.1;
constexpr double kPriorLayerRate = 500;
constexpr double kPriorLastLayerLoad = 0.5;
constexpr double kMinLastLayerLoad = 0.05;
constexpr double kMinLoadBurstBytes = 16e6;

void UpdateLoadRate(const wire::ExpertHostReport& report,
                    ExpertTracker::Host& host) {
  const double bytes = report.loaded_bytes_total() - host.burst_start_bytes;
  const double seconds = report.load_seconds_total() - host.burst_start_seconds;
  if (bytes < kMinLoadBurstBytes || !(seconds > 0) ||
      std::ranges::any_of(host.layers, &ExpertTracker::HostLayer::loading)) {
    return;
  }
  host.load_bytes_per_second =
      std::max(host.load_bytes_per_second, bytes / seconds);
  host.burst_start_bytes = report.loaded_bytes_total();
  host.burst_start_seconds = report.load_seconds_total();
}

}  // namespace

void ExpertTimes::Record(ExpertMask experts, TimePoint time) {
  if (experts != 0) latest_time_ = std::max(latest_time_, time);
  ForEachExpert(experts, [&](int expert) {
    times_[expert] = std::max(times_[expert], time);
  });
}

ExpertMask ExpertTimes::GetExpertsAfter(TimePoint time) const {
  if (latest_time_ <= time) return 0;
  ExpertMask experts = 0;
  for (int expert = 0; expert < kMaxExpertCount; ++expert) {
    if (times_[expert] > time) experts |= ExpertMask{1} << expert;
  }
  return experts;
}

ExpertTracker::ExpertTracker(const BlockLayout& layout)
    : layout_(layout), layers_(layout.layer_count) {}

void ExpertTracker::RecordReport(const std::string& address,
                                 const wire::ExpertHostReport& report,
                                 TimePoint now, Duration delay) {
  if (!first_report_time_) first_report_time_ = now;
  Host& host = hosts_[address];
  host.idle_timeout = FromSeconds(report.idle_timeout_seconds());
  host.layers.resize(layout_.layer_count);
  std::vector<const wire::LayerReport*> layer_reports(
      layout_.layer_count, &wire::LayerReport::default_instance());
  for (const wire::LayerReport& layer_report : report.layers()) {
    const int layer = layer_report.layer();
    if (layer >= 0 && layer < layout_.layer_count &&
        layer_report.expert_call_counts_size() <= layout_.expert_count) {
      layer_reports[layer] = &layer_report;
    }
  }
  for (int layer = 0; layer < layout_.layer_count; ++layer) {
    const wire::LayerReport& layer_report = *layer_reports[layer];
    HostLayer& state = host.layers[layer];
    const ExpertMask resident =
        GetResidentExperts(layer_report) & layout_.GetLayerMask();
    state.load_times.Record(resident & ~state.resident, now);
    state.resident = resident;
    state.loading = GetLoadingExperts(layer_report) & layout_.GetLayerMask();

    ExpertMask called_experts = 0;
    for (int expert = 0; expert < layer_report.expert_call_counts_size();
         ++expert) {
      const uint64_t count = layer_report.expert_call_counts(expert);
      const uint64_t previous = std::exchange(state.call_counts[expert], count);
      if (!host.has_baseline || count <= previous) continue;
      called_experts |= ExpertMask{1} << expert;
      layers_[layer].call_rates[expert] +=
          (count - previous) / kCallRateSeconds;
      layers_[layer].work_rate += (count - previous) / kWorkRateSeconds;
    }
    const uint64_t requested_count = layer_report.requested_experts_total();
    const uint64_t previous_count =
        std::exchange(state.requested_expert_count, requested_count);
    if (host.has_baseline && requested_count > previous_count) {
      layers_[layer].work_rate += kWeightStreamingRowCount *
                                  (requested_count - previous_count) /
                                  kWorkRateSeconds;
    }
    state.call_times.Record(called_experts, now - delay);
    layers_[layer].call_times.Record(called_experts, now - delay);
  }
  UpdateLoadRate(report, host);
  host.has_baseline = true;
}

void ExpertTracker::AdvanceTime(TimePoint now) {
  const double seconds =
      ToSeconds(now - std::exchange(last_advance_time_, now));
  const double factor = std::exp(-seconds / kCallRateSeconds);
  for (Layer& layer : layers_) {
    // Flushing small rates to zero avoids denormal arithmetic.
    for (double& rate : layer.call_rates)
      rate = rate > 1e-3 ? rate * factor : 0;
    layer.work_rate *= std::exp(-seconds / kWorkRateSeconds);
  }
}

double ExpertTracker::GetCallRateCoverage() const {
  if (!first_report_time_) return 1;
  const double seconds = std::max(
      ToSeconds(last_advance_time_ - *first_report_time_), kMinCoveredSeconds);
  return -std::expm1(-seconds / kCallRateSeconds);
}

std::vector<ExpertValues> ExpertTracker::EstimateExpertLoads() const {
  double other_layers_rate = 0;
  for (size_t layer = 0; layer + 1 < layers_.size(); ++layer) {
    other_layers_rate += layers_[layer].work_rate / (layers_.size() - 1);
  }
  const double last_layer_load = std::clamp(
      (layers_.back().work_rate + kPriorLastLayerLoad * kPriorLayerRate) /
          (other_layers_rate + kPriorLayerRate),
      kMinLastLayerLoad, 1.0);

  std::vector<ExpertValues> loads;
  for (const Layer& layer : layers_) {
    const double layer_load = &layer == &layers_.back() ? last_layer_load : 1;
    const double total_rate =
        SumValues(layer.call_rates, layout_.GetLayerMask()) +
        kPriorExpertRate * layout_.expert_count;
    ExpertValues& values = loads.emplace_back();
    for (int expert = 0; expert < layout_.expert_count; ++expert) {
      values[expert] = layer_load *
                       (layer.call_rates[expert] + kPriorExpertRate) /
                       total_rate;
    }
  }
  return loads;
}

bool ExpertTracker::HasResidentExperts() const {
  return std::ranges::any_of(hosts_, [](const auto& entry) {
    return std::ranges::any_of(entry.second.layers, &HostLayer::resident);
  });
}

const ExpertTracker::Host* ExpertTracker::FindHost(
    const std::string& address) const {
  const auto host = hosts_.find(address);
  return host == hosts_.end() ? nullptr : &host->second;
}

}  // namespace moeserve
