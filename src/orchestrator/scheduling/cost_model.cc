#include "orchestrator/scheduling/cost_model.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "model/kernels/instruction_set.h"

namespace moeserve {
namespace {

// The part of one sample's relative error that a fit removes. About two passes
// correct the nominal coefficients.
constexpr double kFitGain = 0.03;
// Passes over which latencies are averaged. A stream's mean gap spans many
// passes, but a first token depends on one.
constexpr ByPriority<double> kAveragedPassCounts = {16, 1};
// Passes over which a decode layer's waits are also averaged: about half of a
// stream. A shared machine that is fast for two seconds may not stay so.
constexpr double kSustainedPassCount = 96;
// Passes within which refusals end a congestion that admitted prompts caused.
constexpr double kNetworkWindowPassCount = 48;
// A layer that waited longer for a block load is no sample of those waits.
// Shorter load times include the delay of a hedge.
constexpr auto kMinBlockLoadTime = std::chrono::milliseconds(100);
// Layers from which the current time of a pass is extrapolated.
constexpr double kCurrentLayerCount = 6;
// Seconds by which a layer's sample may exceed the mean. A longer stall is a
// retransmission or a failover, which less load would not shorten.
constexpr double kMaxSampleExcessSeconds = 0.02;
// The fraction of prefill passes that prefill_error() covers. Few requests
// start that late, so far fewer first tokens miss.
constexpr double kErrorQuantile = 0.95;
// The resolution of that quantile.
constexpr auto kErrorStep = std::chrono::milliseconds(10);
constexpr Duration kInitialError = 10 * kErrorStep;
// Errors of a steady load come in bursts, so the quantile may stay this high
// without a recent one.
constexpr Duration kMaxSteadyError = 25 * kErrorStep;
// The part of a prefill call's further network time that is due to its further
// rows. The rest is due to its farther hosts and its lower priority.
constexpr double kRowNetworkFraction = 0.7;
// The CPU time of one more call between machines, at each end.
constexpr double kRemoteCallSeconds = 150e-6;

void AddLatency(double& mean_seconds, double gain, Duration latency) {
  mean_seconds += gain * std::clamp(ToSeconds(latency) - mean_seconds,
                                    -mean_seconds, kMaxSampleExcessSeconds);
}

}  // namespace

double CostModel::LinearFit::Predict(const Vector& features) const {
  return std::inner_product(features.begin(), features.end(),
                            coefficients.begin(), 0.0);
}

// Each coefficient moves by its share of the prediction, so features that never
// vary keep their nominal ratio.
void CostModel::LinearFit::AddSample(const Vector& features, double value) {
  const double prediction = Predict(features);
  if (value <= 0) return;
  const double step = kFitGain * (std::min(value / prediction, 3.0) - 1);
  for (size_t index = 0; index < features.size(); ++index) {
    coefficients[index] *=
        1 + step * coefficients[index] * features[index] / prediction;
  }
}

CostModel::CostModel(const ModelConfig& config, int thread_count)
    : layer_count_(config.layer_count),
      expert_count_(config.expert_count),
      thread_count_(thread_count),
      prefill_error_(kInitialError) {
  const double mac_seconds = 1 / GetNominalMacsPerSecond();
  const double byte_seconds = 1 / kNominalMemoryBytesPerSecond;
  const double query_size = config.head_count * config.head_size;
  const double kv_size = config.kv_head_count * config.head_size;
  const double dense_size =
      config.hidden_size * (2 * (query_size + kv_size) + expert_count_);
  const double expert_size_per_thread =
      3.0 * config.hidden_size * config.intermediate_size / thread_count;
  for (const Priority priority : kPriorities) {
    // A decode row is bound by reading the KV cache, a chunk by arithmetic.
    const double position_seconds = std::max(
        4 * query_size * mac_seconds,
        priority == Priority::kUrgent ? 2 * kv_size * byte_seconds : 0);
    phases_[priority] = {
        .task_seconds = {{dense_size * byte_seconds,
                          2 * dense_size * mac_seconds, position_seconds}},
        .host_seconds = {{expert_size_per_thread * byte_seconds,
                          config.experts_per_token * expert_size_per_thread *
                              mac_seconds,
                          expert_size_per_thread * byte_seconds}},
        .half_coverage_row_count = expert_count_ / 2.0};
  }
}

void CostModel::RecordLayer(Priority priority, const LayerSample& sample) {
  Phase& phase = phases_[priority];
  phase.has_recent_sample = true;
  const ExpertCallTiming& call = sample.call;
  const auto [row_count, position_count] = sample.load;
  const double called_count = std::max(call.expert_count, 1);
  phase.task_seconds.AddSample({1, row_count, position_count},
                               ToSeconds(sample.task_time));
  phase.host_seconds.AddSample({1, row_count, called_count},
                               ToSeconds(call.compute_time));

  const double averaged_count =
      kAveragedPassCounts[priority] * layer_count_ * sample.cohort_count;
  const double gain =
      1 / std::min<double>(++phase.sample_count, averaged_count);
  AddLatency(phase.network_seconds, gain, call.network_time);
  AddLatency(phase.queue_seconds, gain,
             sample.latency - call.network_time - call.load_time -
                 call.compute_time - sample.task_time / thread_count_);
  phase.row_count = std::lerp(phase.row_count, row_count, gain);
  phase.half_coverage_row_count =
      std::lerp(phase.half_coverage_row_count,
                row_count * (expert_count_ / called_count - 1), gain);
  host_thread_ratio_ = std::lerp(
      host_thread_ratio_, 1.0 * call.host_thread_count / thread_count_, gain);
  local_call_fraction_ = std::lerp(local_call_fraction_, call.is_local, gain);
  if (priority == Priority::kBackground) return;
  AddLatency(current_layer_seconds_, 1 / kCurrentLayerCount,
             sample.latency - call.load_time);
  if (call.load_time < kMinBlockLoadTime) {
    // The slow first samples after an idle period are soon outweighed.
    const double sample_count =
        std::clamp(phase.sample_count / 4.0, 1.0,
                   kSustainedPassCount * layer_count_ * sample.cohort_count);
    sustained_wait_seconds_ =
        std::lerp(sustained_wait_seconds_,
                  std::min(ToSeconds(sample.latency - call.compute_time -
                                     sample.task_time / thread_count_),
                           ToSeconds(kMinBlockLoadTime)) -
                      GetNetworkSecondsPerRow() * row_count,
                  1 / sample_count);
  }
  // Once the mean has settled, this rises far more slowly than a load drains.
  min_network_seconds_ = std::min(
      phase.network_seconds,
      std::lerp(min_network_seconds_, phase.network_seconds,
                phase.sample_count <= layer_count_ ? 1 : gain / layer_count_));
  UpdateNetworkWindows(sample.cohort_count);
}

void CostModel::UpdateNetworkWindows(int cohort_count) {
  // The mean of the first pass has not settled.
  current_window_network_seconds_ =
      window_pass_count_ < 1
          ? min_network_seconds_
          : std::min(current_window_network_seconds_, min_network_seconds_);
  window_pass_count_ += 1.0 / (layer_count_ * cohort_count);
  if (window_pass_count_ >= kNetworkWindowPassCount) {
    previous_window_network_seconds_ = current_window_network_seconds_;
    window_pass_count_ = 0;
  }
  previous_window_network_seconds_ =
      std::min(previous_window_network_seconds_, min_network_seconds_);
}

double CostModel::GetPersistentNetworkSeconds() const {
  if (HasLocalExperts()) return GetMinNetworkSeconds();
  return layer_count_ *
         std::max(previous_window_network_seconds_,
                  std::min(idle_round_trip_seconds_, min_network_seconds_));
}

void CostModel::RecordSampling(int row_count, Duration task_time) {
  double& seconds = phases_.urgent.sampling_seconds;
  seconds = std::lerp(seconds,
                      std::min(ToSeconds(task_time) / row_count,
                               seconds + kMaxSampleExcessSeconds),
                      1 / kAveragedPassCounts.urgent);
}

void CostModel::RecordPrefillError(Duration error) {
  max_recent_error_ = std::max(max_recent_error_, error);
  const double step_count = kErrorQuantile - (error <= prefill_error_);
  prefill_error_ = std::max(
      Duration::zero(),
      prefill_error_ + FromSeconds(step_count * ToSeconds(kErrorStep)));
}

void CostModel::DecayPrefillDelays() {
  if (HasLocalExperts()) return;
  phases_.background.queue_seconds /= 2;
  prefill_error_ =
      std::min(prefill_error_, (prefill_error_ + kInitialError) / 2);
}

void CostModel::ExpireSamples() {
  const Duration max_error =
      std::max(kMaxSteadyError, std::exchange(max_recent_error_, {}));
  prefill_error_ = std::min(prefill_error_, phases_.background.has_recent_sample
                                                ? max_error
                                                : kInitialError);
  for (const Priority priority : kPriorities) {
    Phase& phase = phases_[priority];
    // The next samples then replace the means.
    if (!std::exchange(phase.has_recent_sample, false)) phase.sample_count = 0;
  }
}

double CostModel::GetTaskSeconds(Priority priority, RowLoad load) const {
  return phases_[priority].task_seconds.Predict(
      {0, load.row_count, load.position_count});
}

double CostModel::GetMarginalSeconds(Priority priority, RowLoad load) const {
  return layer_count_ *
         (GetTaskSeconds(priority, load) / thread_count_ +
          host_thread_ratio_ *
              phases_[priority].host_seconds.Predict({0, load.row_count, 0}));
}

double CostModel::GetBusySeconds(Priority priority, RowLoad cohort) const {
  const Phase& phase = phases_[priority];
  return GetStepSeconds(phase, cohort) + local_call_fraction_ *
                                             host_thread_ratio_ *
                                             GetHostSeconds(phase, cohort);
}

double CostModel::GetQueueSeconds(Priority priority) const {
  const Phase& phase = phases_[priority];
  if (priority == Priority::kBackground || HasLocalExperts())
    return layer_count_ * phase.queue_seconds;
  return layer_count_ *
         std::max(phase.queue_seconds,
                  sustained_wait_seconds_ +
                      GetNetworkSecondsPerRow() * phase.row_count -
                      phase.network_seconds);
}

double CostModel::GetCallSeconds() const {
  return HasLocalExperts() ? 0 : layer_count_ * kRemoteCallSeconds;
}

double CostModel::PredictPassSeconds(Priority priority, RowLoad cohort) const {
  const Phase& phase = phases_[priority];
  const double row_seconds = priority == Priority::kUrgent
                                 ? layer_count_ * GetNetworkSecondsPerRow() *
                                       (cohort.row_count - phase.row_count)
                                 : 0;
  return GetStepSeconds(phase, cohort) + GetHostSeconds(phase, cohort) +
         GetNetworkSeconds(priority) + row_seconds + GetQueueSeconds(priority);
}

// Decode cohorts vary too little for a fit, so the slope comes from the larger
// cohorts of prefill. At least half of a decode call's time counts as fixed.
double CostModel::GetNetworkSecondsPerRow() const {
  const Phase& decode = phases_.urgent;
  const Phase& prefill = phases_.background;
  if (HasLocalExperts() || decode.row_count == 0 ||
      prefill.row_count < 2 * decode.row_count) {
    return 0;
  }
  return kRowNetworkFraction *
         std::clamp((prefill.network_seconds - decode.network_seconds) /
                        (prefill.row_count - decode.row_count),
                    0.0, decode.network_seconds / decode.row_count / 2);
}

double CostModel::GetStepSeconds(const Phase& phase, RowLoad cohort) const {
  return (layer_count_ * phase.task_seconds.Predict(
                             {1, cohort.row_count, cohort.position_count}) +
          cohort.row_count * phase.sampling_seconds) /
         thread_count_;
}

double CostModel::GetHostSeconds(const Phase& phase, RowLoad cohort) const {
  if (cohort.empty()) return 0;
  const double called_count =
      expert_count_ * cohort.row_count /
      (cohort.row_count + phase.half_coverage_row_count);
  return layer_count_ *
         phase.host_seconds.Predict({1, cohort.row_count, called_count});
}

}  // namespace moeserve
