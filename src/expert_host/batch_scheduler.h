#ifndef MOESERVE_EXPERT_HOST_BATCH_SCHEDULER_H_
#define MOESERVE_EXPERT_HOST_BATCH_SCHEDULER_H_

#include <array>
#include <boost/asio/io_context.hpp>
#include <deque>
#include <functional>
#include <list>
#include <optional>
#include <vector>

#include "base/executor.h"
#include "expert_host/expert_host_options.h"
#include "expert_host/host_metrics.h"
#include "expert_host/layer_batch.h"
#include "expert_host/loop_poster.h"
#include "expert_host/received_call.h"
#include "expert_host/time_integral.h"

namespace moeserve {

// Computes rows whose experts are warm. It never waits for more rows, but while
// the threads are busy, queued rows of one layer merge into one batch. Use it
// only on the event loop.
class BatchScheduler {
 public:
  using CompletionHandler = std::function<void(const CallPart&, ExpertReply&)>;
  using ReleaseHandler = std::function<void(const CallPart&)>;
  using ExpertCallCounts = std::array<uint64_t, kMaxExpertCount>;

  // `on_complete` runs once for each part, never inside AddRows().
  // `on_release` follows when no thread reads the part's experts any more.
  BatchScheduler(boost::asio::io_context& event_loop, const ModelConfig& config,
                 const WeightArena& arena, const ExpertHostOptions& options,
                 Executor& executor, HostMetrics& metrics,
                 CompletionHandler on_complete, ReleaseHandler on_release);
  ~BatchScheduler() { executor_.Drain(); }  // Tasks use the batches.

  // The part's experts must stay warm until it is released.
  void AddRows(CallPart part, Priority priority);

  // Returns the executed calls of each expert of `layer`.
  const ExpertCallCounts& GetExpertCallCounts(int layer) const {
    return expert_call_counts_[layer];
  }

  // Frees the threads' stacks and scratch memory, unless a batch is running.
  // The next batch starts them again.
  void StopThreads() {
    if (running_batches_.empty()) executor_.Drain();
  }

  void UpdateMetrics() { busy_seconds_.UpdateCounter(Clock::now()); }

 private:
  struct RunningBatch {
    Priority priority = Priority::kUrgent;
    std::vector<CallPart> parts;
    std::vector<ExpertReply> replies;  // One for each part.
    std::optional<LayerBatch> computation;
    Duration task_time{};
    int straggler_count = 0;
  };
  using BatchIterator = std::list<RunningBatch>::iterator;

  // The batches of one priority.
  struct Lane {
    std::deque<CallPart> queue;
    int running_batch_count = 0;
    int running_invocation_count = 0;
  };

  void StartBatches();
  // Returns false if it ran a batch inline, whose completion starts the others.
  bool StartBatch(Priority priority);
  // Removes the oldest part and the others of its layer from their queue.
  BatchIterator FormBatch(Priority priority);
  ExpertReply AllocateReply(const CallPart& part,
                            std::vector<BatchRow>& rows) const;
  void SubmitBatch(BatchIterator batch);
  void RunExperts(RunningBatch& batch, int task_index) const;
  void CombineOutputs(BatchIterator batch);
  void FinishBatch(BatchIterator batch);
  void ReleaseBatches();

  const ExpertShape shape_;
  const ExpertKernels kernels_;
  const WeightArena& arena_;
  Executor& executor_;
  const double slowdown_;
  HostMetrics& metrics_;
  const CompletionHandler on_complete_;
  const ReleaseHandler on_release_;
  ByPriority<Lane> lanes_;
  bool is_start_posted_ = false;
  std::list<RunningBatch> running_batches_;
  std::list<RunningBatch> finished_batches_;  // Stragglers still use them.
  std::vector<ExpertCallCounts> expert_call_counts_;  // By layer.
  TimeIntegral busy_seconds_;
  LoopPoster poster_;
};

}  // namespace moeserve

#endif  // MOESERVE_EXPERT_HOST_BATCH_SCHEDULER_H_
