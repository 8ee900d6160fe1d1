#ifndef MOESERVE_ORCHESTRATOR_PAIR_PAIR_POLICY_H_
#define MOESERVE_ORCHESTRATOR_PAIR_PAIR_POLICY_H_

#include "base/clock.h"
#include "orchestrator/scheduling/cost_model.h"

namespace moeserve {

enum class PairMode { kNever, kAuto, kAlways };

// Decides from the latencies of decode layers whether an orchestrator uses its
// partner. Performs no I/O.
class PairPolicy {
 public:
  // `layer_limit` is the gap limit over the layer count.
  PairPolicy(PairMode mode, Duration layer_limit)
      : mode_(mode), layer_limit_seconds_(ToSeconds(layer_limit)) {}

  void RecordLayer(const LayerSample& sample, bool is_offloaded, TimePoint now);

  // Returns whether the partner should have mirrors.
  bool IsEnabled(TimePoint now) const;

  // Returns whether to serve the partner. A worker with short round trips uses
  // its cores better for streams of its own.
  bool AcceptsMirrors() const {
    return mode_ == PairMode::kAlways || has_slow_network_;
  }

  // Call it before each offload. Returns true for those that are left out to
  // measure the ordinary path.
  bool ShouldSampleOrdinaryPath();

  // Returns the time after which an offload is abandoned.
  Duration GetTimeout() const;

 private:
  // The mean of about the last `max_count` samples.
  struct Average {
    void Add(double sample, int max_count);

    double value = 0;
    int count = 0;
  };

  const PairMode mode_;
  const double layer_limit_seconds_;
  Average network_seconds_;  // Of ordinary calls.
  Average stream_count_;
  Average ordinary_seconds_;  // Of a layer.
  Average offloaded_seconds_;
  bool has_slow_network_ = false;
  bool has_load_ = false;
  TimePoint last_sample_time_ = TimePoint::min();
  TimePoint retry_time_ = TimePoint::min();
  Duration backoff_{};
  int offload_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_PAIR_PAIR_POLICY_H_
