#include "expert_host/batch_scheduler.h"

#include <algorithm>
#include <cmath>
#include <thread>
#include <utility>

namespace moeserve {
namespace {

// Bounds the scratch memory of a batch and the time that others wait for it.
constexpr size_t kMaxMergedRowCount = 4096;
// A shorter batch finishes on the event loop before threads could take it over
// and hand it back.
constexpr double kMaxInlineSeconds = 200e-6;
// The second batch keeps threads busy while the first one finishes.
constexpr int kMinRunningBatchCount = 2;

}  // namespace

BatchScheduler::BatchScheduler(boost::asio::io_context& event_loop,
                               const ModelConfig& config,
                               const WeightArena& arena,
                               const ExpertHostOptions& options,
                               Executor& executor, HostMetrics& metrics,
                               CompletionHandler on_complete,
                               ReleaseHandler on_release)
    : shape_{config.hidden_size, config.intermediate_size},
      kernels_(options.kernels),
      arena_(arena),
      executor_(executor),
      slowdown_(options.faults.slowdown),
      metrics_(metrics),
      on_complete_(std::move(on_complete)),
      on_release_(std::move(on_release)),
      expert_call_counts_(config.layer_count),
      busy_seconds_(metrics.busy_seconds),
      poster_(event_loop) {
  StopThreads();
}

void BatchScheduler::AddRows(CallPart part, Priority priority) {
  lanes_[priority].queue.push_back(std::move(part));
  if (std::exchange(is_start_posted_, true)) return;
  // Deferred, so that calls that have already arrived can merge.
  poster_.Post([this] {
    is_start_posted_ = false;
    StartBatches();
  });
}

void BatchScheduler::StartBatches() {
  for (const Priority priority : kPriorities) {
    const Lane& lane = lanes_[priority];
    while (!lane.queue.empty() &&
           (lane.running_batch_count < kMinRunningBatchCount ||
            lane.running_invocation_count < 2 * executor_.worker_count())) {
      if (!StartBatch(priority)) return;
    }
  }
}

bool BatchScheduler::StartBatch(Priority priority) {
  Lane& lane = lanes_[priority];
  const auto batch = FormBatch(priority);
  LayerBatch& computation = *batch->computation;
  ++lane.running_batch_count;
  lane.running_invocation_count += computation.GetInvocationCount();
  if (!lane.queue.empty() || lane.running_batch_count > 1 || slowdown_ != 1 ||
      computation.EstimateSeconds() > kMaxInlineSeconds) {
    SubmitBatch(batch);
    return true;
  }
  executor_.RunInline(
      {.task_count = 1,
       .run_task = [batch](int) { batch->computation->RunInline(); },
       .on_complete =
           [this, batch](Duration task_time) {
             batch->task_time = task_time;
             FinishBatch(batch);
           },
       .priority = priority,
       .estimated_seconds = computation.EstimateSeconds()});
  return false;
}

BatchScheduler::BatchIterator BatchScheduler::FormBatch(Priority priority) {
  if (running_batches_.empty()) busy_seconds_.SetValue(1, Clock::now());
  const auto batch = running_batches_.emplace(running_batches_.end());
  batch->priority = priority;
  std::deque<CallPart>& queue = lanes_[priority].queue;
  const int layer = queue.front().GetLayer();
  size_t row_count = 0;
  for (CallPart& part : queue) {
    if (part.GetLayer() != layer) continue;
    row_count += part.row_indices.size();
    batch->parts.push_back(std::exchange(part, {}));
    if (row_count >= kMaxMergedRowCount) break;
  }
  std::erase_if(queue, [](const CallPart& part) { return !part.call; });

  std::vector<BatchRow> rows;
  rows.reserve(row_count);
  for (const CallPart& part : batch->parts) {
    batch->replies.push_back(AllocateReply(part, rows));
  }
  batch->computation.emplace(shape_, arena_, layer, std::move(rows),
                             executor_.worker_count(), priority, kernels_);
  return batch;
}

ExpertReply BatchScheduler::AllocateReply(const CallPart& part,
                                          std::vector<BatchRow>& rows) const {
  const auto get_output_size = [&part](const ExpertInput& input) {
    return CountOutputVectors(input) * part.call->layout.output_byte_size();
  };
  size_t byte_count = 0;
  for (const int row_index : part.row_indices) {
    byte_count += get_output_size(part.call->GetInput(row_index));
  }
  ExpertReply reply =
      AllocateExpertReply(part.call->header.call_id, RowOutcome::kComputed,
                          part.row_indices, byte_count);
  std::byte* output = reply.vectors.data();
  for (const int row_index : part.row_indices) {
    const ExpertInput input = part.call->GetInput(row_index);
    rows.push_back({input, output});
    output += get_output_size(input);
  }
  return reply;
}

void BatchScheduler::SubmitBatch(BatchIterator batch) {
  executor_.Submit(
      {.task_count = batch->computation->PrepareExpertTasks(),
       .run_task = [this, batch](int index) { RunExperts(*batch, index); },
       .on_complete =
           [this, batch](Duration task_time) {
             batch->task_time = task_time;
             CombineOutputs(batch);
           },
       .priority = batch->priority,
       .estimated_seconds = batch->computation->EstimateSeconds(),
       .on_straggler_count_change =
           [this, batch](int change) {
             if (change > 0) metrics_.repeated_tasks.Increment();
             poster_.Post([this, batch, change] {
               batch->straggler_count += change;
               ReleaseBatches();
             });
           }});
}

void BatchScheduler::RunExperts(RunningBatch& batch, int task_index) const {
  const TimePoint start_time = Clock::now();
  batch.computation->RunExperts(task_index);
  if (slowdown_ == 1) return;
  std::this_thread::sleep_for((Clock::now() - start_time) * (slowdown_ - 1));
}

void BatchScheduler::CombineOutputs(BatchIterator batch) {
  Executor::Job job{
      batch->computation->GetCombineTaskCount(),
      [batch](int index) { batch->computation->CombineOutputs(index); },
      [this, batch](Duration task_time) {
        batch->task_time += task_time;
        poster_.Post([this, batch] { FinishBatch(batch); });
      },
      batch->priority};
  if (job.task_count == 1) return executor_.RunInline(std::move(job));
  executor_.SubmitFirst(std::move(job));
}

void BatchScheduler::FinishBatch(BatchIterator batch) {
  // Detached first, so that the next batch starts before the replies are sent.
  std::list<RunningBatch> finished;
  finished.splice(finished.end(), running_batches_, batch);
  const LayerBatch& computation = *batch->computation;
  Lane& lane = lanes_[batch->priority];
  --lane.running_batch_count;
  lane.running_invocation_count -= computation.GetInvocationCount();
  if (running_batches_.empty()) busy_seconds_.SetValue(0, Clock::now());
  StartBatches();

  ExpertCallCounts& counts = expert_call_counts_[batch->parts[0].GetLayer()];
  for (int expert = 0; expert < kMaxExpertCount; ++expert) {
    counts[expert] += computation.expert_call_counts()[expert];
  }
  metrics_.expert_calls.Increment(computation.GetExpertCallCount());
  metrics_.expert_invocations.Increment(computation.GetInvocationCount());
  metrics_.task_seconds.Increment(ToSeconds(batch->task_time));
  metrics_.batch_rows.Observe(computation.GetRowCount());
  for (size_t index = 0; index < batch->parts.size(); ++index) {
    const double row_fraction =
        static_cast<double>(batch->parts[index].row_indices.size()) /
        computation.GetRowCount();
    batch->replies[index].header->compute_microseconds =
        std::ceil(1e6 * ToSeconds(batch->task_time) * row_fraction /
                  executor_.worker_count());
    on_complete_(batch->parts[index], batch->replies[index]);
  }
  finished_batches_.splice(finished_batches_.end(), finished);
  ReleaseBatches();
}

void BatchScheduler::ReleaseBatches() {
  finished_batches_.remove_if([this](const RunningBatch& batch) {
    if (batch.straggler_count > 0) return false;
    for (const CallPart& part : batch.parts) on_release_(part);
    return true;
  });
}

}  // namespace moeserve
