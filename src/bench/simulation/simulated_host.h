#ifndef MOESERVE_BENCH_SIMULATION_SIMULATED_HOST_H_
#define MOESERVE_BENCH_SIMULATION_SIMULATED_HOST_H_

#include <deque>
#include <vector>

#include "base/clock.h"
#include "controller/placement/placement.h"
#include "protocol/cluster/cluster.pb.h"

namespace moeserve {

struct SimulatedHostOptions {
  int thread_count = 4;
  double call_seconds = 1.54e-6;  // Of one thread, with weights in cache.
  double load_bytes_per_second = 2.4e9;
  Duration idle_timeout = std::chrono::seconds(60);
};

// A fluid model of an expert host: its blocks, loads and busy time.
class SimulatedHost {
 public:
  SimulatedHost(const BlockLayout& layout, const SimulatedHostOptions& options);

  // Executes the calls, or starts a load and returns false if the block is not
  // resident. The calls arrive in `message_count` batches.
  bool CallExpert(int layer, int expert, uint64_t call_count,
                  double message_count, TimePoint now);
  void ApplyDirective(const wire::HostDirective& directive, TimePoint now);

  // Completes loads, releases idle blocks and accounts for busy time.
  void FinishStep(Duration step, TimePoint now);

  const wire::ExpertHostReport& report() const { return report_; }
  // Loads of a block within an idle timeout of its previous load.
  int repeated_load_count() const { return repeated_load_count_; }

 private:
  struct Block {
    int layer = 0;
    ExpertMask experts = 0;
    TimePoint use_time;
    TimePoint load_time = TimePoint::min();
  };

  bool StartLoad(Block& block, TimePoint now);
  void Release(const Block& block);

  BlockLayout layout_;
  SimulatedHostOptions options_;
  wire::ExpertHostReport report_;
  std::vector<std::vector<Block>> blocks_;  // [layer][block]
  std::deque<Block*> load_queue_;
  double queue_head_loaded_bytes_ = 0;
  double step_call_count_ = 0;
  double step_invocation_count_ = 0;
  int repeated_load_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_BENCH_SIMULATION_SIMULATED_HOST_H_
