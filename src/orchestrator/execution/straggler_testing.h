#ifndef MOESERVE_ORCHESTRATOR_EXECUTION_STRAGGLER_TESTING_H_
#define MOESERVE_ORCHESTRATOR_EXECUTION_STRAGGLER_TESTING_H_

#include <array>
#include <atomic>
#include <thread>
#include <utility>

#include "base/task_pool.h"
#include "model/decoder.h"

namespace moeserve {

// A pool that repeats the overdue tasks of even the shortest jobs.
class RepeatingExecutor final : public Executor {
 public:
  void Submit(Job job) override { pool_.Submit(std::move(job)); }
  void SubmitFirst(Job job) override { pool_.SubmitFirst(std::move(job)); }
  void RunInline(Job job) override {
    if (job.task_count == 0) return pool_.RunInline(std::move(job));
    pool_.Submit(std::move(job));
  }
  void Drain() override {
    threads_ = {};
    pool_.Drain();
  }
  int worker_count() const override { return 1; }
  Duration GetBusyTime() const override { return pool_.GetBusyTime(); }

 private:
  void Poll(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      if (!pool_.TryRunTask(Priority::kBackground, /*may_block=*/true))
        std::this_thread::yield();
    }
  }

  TaskPool pool_{0, "test"};
  std::array<std::jthread, 2> threads_{
      std::jthread([this](const std::stop_token& stop) { Poll(stop); }),
      std::jthread([this](const std::stop_token& stop) { Poll(stop); })};
};

// Stalls the first run of each attention task of the last layer until well
// after the second run.
class StragglingDecoder final : public Decoder {
 public:
  explicit StragglingDecoder(const Decoder& decoder) : decoder_(decoder) {}

  const ModelConfig& config() const override { return decoder_.config(); }
  void EmbedToken(TokenId token, float* residual) const override {
    decoder_.EmbedToken(token, residual);
  }
  void ProjectQkv(int layer, std::span<const TokenRow> rows) const override {
    if (layer + 1 == config().layer_count) race_count_ += straggler_count_;
    decoder_.ProjectQkv(layer, rows);
  }
  void Attend(int layer, std::span<const TokenRow> rows) const override {
    if (layer + 1 == config().layer_count) {
      if (TaskPool::IsRepeatedRun()) {
        ++repeat_count_;
      } else {
        ++straggler_count_;
        for (const int count = ++stall_count_; repeat_count_ < count;)
          std::this_thread::yield();
        // Lets the next pass reach this layer, unless the pipeline delays it.
        std::this_thread::sleep_for(std::chrono::milliseconds(50));
        --straggler_count_;
      }
    }
    decoder_.Attend(layer, rows);
  }
  void Route(int layer, std::span<const TokenRow> rows,
             std::byte* expert_inputs) const override {
    decoder_.Route(layer, rows, expert_inputs);
  }
  void AddExpertResult(const ExpertInput& input, const ExpertResult& result,
                       float* residual) const override {
    decoder_.AddExpertResult(input, result, residual);
  }
  void ComputeLogitSlice(std::span<const TokenRow> rows, int slice_index,
                         int slice_count, float* logits) const override {
    decoder_.ComputeLogitSlice(rows, slice_index, slice_count, logits);
  }

  int repeat_count() const { return repeat_count_; }
  // Counts writes to the layer's KV cache while a straggler could read it.
  int race_count() const { return race_count_; }

 private:
  const Decoder& decoder_;
  mutable std::atomic<int> stall_count_ = 0;
  mutable std::atomic<int> repeat_count_ = 0;
  mutable std::atomic<int> straggler_count_ = 0;
  mutable std::atomic<int> race_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXECUTION_STRAGGLER_TESTING_H_
