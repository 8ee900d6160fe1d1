#ifndef MOESERVE_EXPERT_HOST_BLOCK_CACHE_H_
#define MOESERVE_EXPERT_HOST_BLOCK_CACHE_H_

#include <boost/asio/io_context.hpp>
#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "base/task_pool.h"
#include "base/timer.h"
#include "expert_host/expert_host_options.h"
#include "expert_host/host_metrics.h"
#include "expert_host/load_queue.h"
#include "expert_host/loop_poster.h"
#include "expert_host/residency_policy.h"
#include "expert_host/time_integral.h"
#include "expert_host/weight_arena.h"
#include "model/expert_store.h"

namespace moeserve {

// Loads blocks on its own threads and releases them, as ResidencyPolicy
// decides. Use it only on the event loop.
class BlockCache {
 public:
  // `on_load_finished` runs after each expert, whether warm or failed, and
  // never inside a method call.
  BlockCache(boost::asio::io_context& event_loop, const ExpertStore& store,
             WeightArena& arena, const ExpertHostOptions& options,
             HostMetrics& metrics,
             std::function<void(int layer)> on_load_finished);

  const ResidencyPolicy& residency() const { return residency_; }

  void Pin(int layer, ExpertMask blocks) { residency_.Pin(layer, blocks); }
  void Unpin(int layer, ExpertMask blocks) {
    residency_.Unpin(layer, blocks, Clock::now());
  }
  void RetainBlocks(int layer, ExpertMask blocks, Duration idle_time) {
    residency_.RecordUse(layer, blocks, Clock::now() - idle_time);
  }

  // Queues the absent experts of the request. Returns false, and does nothing,
  // if they do not fit in the memory budget.
  bool StartLoads(const ResidencyPolicy::LoadRequest& request,
                  Priority priority = Priority::kUrgent);
  // Reads a queued expert before those that no row waits for.
  void PrioritizeLoad(int layer, int expert) {
    load_queue_.Prioritize({layer, expert});
  }

  // Releases those of `blocks` that are warm, unpinned, and were loaded at
  // least an idle timeout ago.
  void ReleaseBlocks(int layer, ExpertMask blocks);
  // Call it periodically. Also updates the metrics, and converts recently
  // loaded experts to huge pages.
  void ReleaseIdleBlocks();

 private:
  void SubmitReads();
  void FinishRead(LoadQueue::Load load, const absl::Status& status);
  void SubmitCollapses(TimePoint now);
  void ReleaseMemory(int layer, ExpertMask experts);
  void AddResidentExperts(int expert_count);

  const ExpertStore& store_;
  WeightArena& arena_;
  HostMetrics& metrics_;
  const std::function<void(int)> on_load_finished_;
  ResidencyPolicy residency_;
  LoadQueue load_queue_;
  int active_read_count_ = 0;
  TimeIntegral load_seconds_;
  TimeIntegral resident_byte_seconds_;
  Timer bandwidth_timer_;
  LoopPoster poster_;
  std::map<std::pair<int, int>, TimePoint>
      collapse_times_;  // By layer and expert.
  bool is_collapsing_ = false;
  // One thread, because a collapse holds the kernel's lock of the address
  // space, and the event loop waits for that in each commit and release.
  // Absent with ExpertHostOptions::load_executor.
  std::optional<TaskPool> collapse_pool_;
  // After the members that reads use, so that its reads finish first.
  std::optional<TaskPool> read_pool_;
  Executor& read_executor_;
};

}  // namespace moeserve

#endif  // MOESERVE_EXPERT_HOST_BLOCK_CACHE_H_
