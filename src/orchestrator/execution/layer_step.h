#ifndef MOESERVE_ORCHESTRATOR_EXECUTION_LAYER_STEP_H_
#define MOESERVE_ORCHESTRATOR_EXECUTION_LAYER_STEP_H_

#include <atomic>
#include <memory>
#include <vector>

#include "orchestrator/execution/segment.h"

namespace moeserve {

// The orchestrator's computation for one cohort at one layer, divided into
// tasks: add the previous layer's expert results, attend, and route. At
// `layer == layer_count` it samples tokens instead.
class LayerStep {
 public:
  // Segments of one sequence must be in position order. Urgent segments must be
  // single sampled rows whose earlier positions have passed this layer; the
  // first layer reorders them.
  LayerStep(const Decoder& decoder, int layer, SegmentList segments,
            Priority priority, int thread_count);

  int task_count() const { return static_cast<int>(tasks_.size()); }

  // Tasks may run concurrently, but must start in index order. They are
  // repeatable; see TaskPool::RunRepeatable(). A straggler reads this object
  // and the KV pages of its sequences at this layer.
  void RunTask(int task_index);

  int layer() const { return layer_; }
  double local_cost() const { return local_cost_; }
  SegmentList& segments() { return segments_; }
  // The expert call to make once all tasks have run. May have no rows.
  const std::shared_ptr<ExpertBatch>& batch() const { return batch_; }
  // Returns the row of batch() at which the segment at `index` starts; `index`
  // may be one past the last segment.
  int GetBatchRowIndex(int index) const { return batch_row_indices_[index]; }

 private:
  enum class TaskKind {
    kDecode,
    kProject,
    kAttend,
    kSample,
    kCompleteRows,
    kHeadSlice,
    kSampleSliced,
    kScore
  };

  // kProject, kAttend and kScore cover the rows [begin, end) of the segment at
  // `segment_index`, kHeadSlice is slice `begin` of `end`, and the others cover
  // the segments [begin, end). kCompleteRows, kHeadSlice and kSampleSliced are
  // the stages of kSample for a large output head.
  struct Task {
    TaskKind kind;
    int begin;
    int end;
    int segment_index = 0;
  };

  void PlanDecodeTasks(int thread_count);
  void PlanPrefillTasks(double task_cost);
  void PlanSampleTasks(int thread_count);
  void PlanScoreTasks();
  void PlanSlicedSampleTasks(int row_count, int thread_count);
  void PrepareResiduals(const Segment& segment, int begin, int end) const;
  void PrefetchRow(const Segment& segment, int row) const;
  void PrefetchDecodeRows(const Task& task) const;
  void RunDecodeTask(const Task& task) const;
  void AttendRepeatably(std::span<const TokenRow> rows,
                        std::byte* expert_inputs) const;
  void RunProjectTask(const Task& task);
  void RunAttendTask(const Task& task) const;
  void RunSampleTask(const Task& task) const;
  void RunCompleteRowsTask(const Task& task);
  void RunHeadSliceTask(const Task& task);
  void RunSampleSlicedTask(const Task& task) const;
  void CompleteSampledRows(const Task& task, TokenRow* rows) const;
  void SampleTokens(const Task& task, float* logits) const;
  void RunScoreTask(const Task& task) const;
  // The result is valid until the thread's next call.
  std::span<float> ComputeLogits(std::span<const TokenRow> rows) const;
  std::byte* GetExpertInput(int batch_row_index) const;

  const Decoder& decoder_;
  const int layer_;
  const bool is_last_layer_;
  const ExpertRowLayout layout_;
  SegmentList segments_;
  std::vector<int> batch_row_indices_;
  std::shared_ptr<ExpertBatch> batch_;
  std::vector<Task> tasks_;
  double local_cost_ = 0;
  // By segment, in prefill.
  std::vector<std::atomic<int>> projected_row_counts_;
  // For a large output head.
  std::vector<TokenRow> sampled_rows_;
  std::unique_ptr<float[]> logits_;
  std::atomic<int> pending_row_count_ = 0;
  std::atomic<int> pending_slice_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXECUTION_LAYER_STEP_H_
