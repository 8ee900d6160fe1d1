#ifndef MOESERVE_ORCHESTRATOR_SCHEDULING_COST_MODEL_H_
#define MOESERVE_ORCHESTRATOR_SCHEDULING_COST_MODEL_H_

#include <array>

#include "model/config.h"
#include "orchestrator/execution/row_load.h"
#include "orchestrator/expert_client/expert_client.h"

namespace moeserve {

// The measurements of one cohort at one layer.
struct LayerSample {
  RowLoad load;
  Duration task_time{};  // Of the orchestrator's tasks, summed.
  Duration latency{};  // From the start of the step to the last expert result.
  ExpertCallTiming call;
  int cohort_count = 1;  // In flight with the same priority.
};

// Predicts times from layer samples. A cohort's pass through all layers takes
// its service time, which is its task time over the threads of each node, plus
// network and queue times. Waits for block loads count as none of these.
class CostModel {
 public:
  CostModel(const ModelConfig& config, int thread_count);

  void RecordLayer(Priority priority, const LayerSample& sample);

  // Records the tasks that sampled the tokens of a decode cohort.
  void RecordSampling(int row_count, Duration task_time);

  // `error` is the time of a prefill pass minus its prediction at launch.
  void RecordPrefillError(Duration error);

  // Call it periodically, so that a disturbance ends with time and not only
  // with samples, which refusals make rare.
  void ExpireSamples();

  // Call it periodically while no prefill is in flight. Otherwise a prediction
  // that refuses every prompt would get no sample to correct it.
  void DecayPrefillDelays();

  // Call it while there are too few streams to lengthen the round trips.
  void RecordMinNetworkTime() {
    min_network_seconds_ = phases_.urgent.network_seconds;
  }

  void set_idle_round_trip_time(Duration time) {
    idle_round_trip_seconds_ = ToSeconds(time);
  }

  // Returns the orchestrator's task time for `load` at one layer.
  double GetTaskSeconds(Priority priority, RowLoad load) const;

  // Returns the task time of both roles that `load` adds to the pass of a large
  // cohort, over this orchestrator's threads.
  double GetMarginalSeconds(Priority priority, RowLoad load) const;

  // Returns for how long the pass of a cohort occupies this machine's cores.
  double GetBusySeconds(Priority priority, RowLoad cohort) const;

  // Returns this machine's CPU time for the messages of any pass.
  double GetCallSeconds() const;

  double PredictPassSeconds(Priority priority, RowLoad cohort) const;

  // Unlike the prediction, this follows a slowdown within a part of one pass.
  double GetCurrentDecodePassSeconds() const {
    return layer_count_ * current_layer_seconds_;
  }

  // Recent means of a pass.
  double GetNetworkSeconds(Priority priority) const {
    return layer_count_ * phases_[priority].network_seconds;
  }
  // For decode with remote experts, the sum of both is at least its mean over a
  // stream's time, with hedges and stalls.
  double GetQueueSeconds(Priority priority) const;

  // Returns the network time of a decode pass that no lower load would shorten.
  double GetMinNetworkSeconds() const {
    return layer_count_ * min_network_seconds_;
  }

  // With remote experts, the minimum of that time over the last 48 to 96 passes
  // of a stream. It is at least the part that the idle round trip explains.
  double GetPersistentNetworkSeconds() const;

  // A high quantile of the arguments of RecordPrefillError().
  Duration prefill_error() const { return prefill_error_; }

  // An expert host's threads over this orchestrator's.
  double host_thread_ratio() const { return host_thread_ratio_; }
  int thread_count() const { return thread_count_; }
  bool HasLocalExperts() const { return local_call_fraction_ > 0.5; }

 private:
  // A linear function with positive coefficients.
  struct LinearFit {
    using Vector = std::array<double, 3>;

    double Predict(const Vector& features) const;
    void AddSample(const Vector& features, double value);

    Vector coefficients;
  };

  // All times are per layer.
  struct Phase {
    LinearFit task_seconds;  // Of 1, the rows and the KV positions.
    LinearFit host_seconds;  // Of 1, the rows and the distinct experts.
    // The row count at which a cohort calls half of a layer's experts.
    double half_coverage_row_count = 0;
    double sampling_seconds = 0;  // Task time per row and pass.
    double network_seconds = 0;
    double queue_seconds = 0;
    double row_count = 0;  // The mean of the cohorts with those two times.
    int64_t sample_count = 0;
    bool has_recent_sample = false;  // Since ExpireSamples().
  };

  void UpdateNetworkWindows(int cohort_count);
  double GetNetworkSecondsPerRow() const;
  double GetStepSeconds(const Phase& phase, RowLoad cohort) const;
  double GetHostSeconds(const Phase& phase, RowLoad cohort) const;

  const int layer_count_;
  const int expert_count_;
  const int thread_count_;
  ByPriority<Phase> phases_;
  double min_network_seconds_ = 0;
  // The minima of `min_network_seconds_` in two consecutive windows of passes.
  double previous_window_network_seconds_ = 0;
  double current_window_network_seconds_ = 0;
  double idle_round_trip_seconds_ = 0;
  double window_pass_count_ = 0;
  double current_layer_seconds_ = 0;
  // Of a decode layer, without the network time of its rows.
  double sustained_wait_seconds_ = 0;
  double host_thread_ratio_ = 1;
  double local_call_fraction_ = 0;
  Duration prefill_error_;
  Duration max_recent_error_{};  // Since ExpireSamples().
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_SCHEDULING_COST_MODEL_H_
