#include "orchestrator/layer_step.h"

#include <algorithm>
#include <array>
#include <thread>
#include <utility>

namespace moeserve {
namespace {

// More tasks balance the threads better; larger ones reuse weights and KV more.
constexpr int kTasksPerThread = 4;
constexpr double kMinTaskCost = 30e-6;
constexpr int kMaxDecodeRowsPerTask = 24;
constexpr int kMinPrefillRowsPerTask = 16;
constexpr int kMinSampleRowsPerTask = 4;
constexpr int kMaxSampleRowsPerTask = 24;
// The output head and sampling of one row, in the unit of CostModel.
constexpr double kSampleCost = 15e-6;

}  // namespace

LayerStep::LayerStep(const Decoder& decoder, int layer, SegmentList segments,
                     int thread_count)
    : decoder_(decoder),
      layer_(layer),
      is_last_layer_(layer == decoder.config().layer_count - 1),
      input_size_(ExpertInput::GetByteSize(decoder.config().hidden_size)),
      segments_(std::move(segments)),
      batch_(std::make_shared<ExpertBatch>()) {
  if (layer == decoder.config().layer_count) {
    PlanSampleTasks(thread_count);
    return;
  }
  std::ranges::stable_partition(segments_, &Segment::is_decode);
  batch_row_indices_.reserve(segments_.size() + 1);
  for (const auto& segment : segments_) {
    batch_row_indices_.push_back(batch_->row_count);
    batch_->row_count += segment->GetRoutedRowCount(is_last_layer_);
    local_cost_ += segment->local_cost;
  }
  batch_row_indices_.push_back(batch_->row_count);
  batch_->layer = layer;
  batch_->inputs = SharedBuffer(batch_->row_count * input_size_);
  PlanLayerTasks(thread_count);
}

void LayerStep::PlanLayerTasks(int thread_count) {
  const double task_cost =
      std::max(kMinTaskCost, local_cost_ / (kTasksPerThread * thread_count));
  const int segment_count = segments_.size();
  std::vector<Task> decode_tasks;
  int index = 0;
  while (index < segment_count && segments_[index]->is_decode) {
    Task& task = decode_tasks.emplace_back(Task{TaskKind::kDecode, index});
    for (double cost = 0;
         cost < task_cost && index - task.begin < kMaxDecodeRowsPerTask &&
         index < segment_count && segments_[index]->is_decode;
         ++index) {
      cost += segments_[index]->local_cost;
    }
    task.end = index;
  }

  std::vector<Task> attend_tasks;
  for (; index < segment_count; ++index) {
    const Segment& segment = *segments_[index];
    const int row_count = segment.row_count();
    tasks_.push_back({TaskKind::kProject, 0, row_count, index});
    int tile_size = kKvPagePositionCount;
    while (tile_size > kMinPrefillRowsPerTask &&
           segment.local_cost * tile_size / row_count > 1.5 * task_cost) {
      tile_size /= 2;
    }
    for (int row = row_count - segment.GetRoutedRowCount(is_last_layer_);
         row < row_count; row += tile_size) {
      attend_tasks.push_back({TaskKind::kAttend, row,
                              std::min(row + tile_size, row_count), index});
    }
  }
  pending_projection_count_ = tasks_.size();

  // Some decode tasks cover the wait for the projections. The rest come last,
  // after the attention tasks in order of decreasing cost, to even out the end.
  std::ranges::sort(attend_tasks, std::greater(), [this](const Task& task) {
    return (task.end - task.begin) * segments_[task.segment_index]->end;
  });
  const auto middle = decode_tasks.begin() +
                      std::min<size_t>(thread_count, decode_tasks.size());
  tasks_.insert(tasks_.end(), decode_tasks.begin(), middle);
  tasks_.insert(tasks_.end(), attend_tasks.begin(), attend_tasks.end());
  tasks_.insert(tasks_.end(), middle, decode_tasks.end());
}

void LayerStep::PlanSampleTasks(int thread_count) {
  const int row_count =
      std::ranges::stable_partition(segments_, &Segment::samples_token)
          .begin() -
      segments_.begin();
  const int tile_size =
      std::clamp<int>(DivideRoundingUp(row_count, thread_count),
                      kMinSampleRowsPerTask, kMaxSampleRowsPerTask);
  for (int index = 0; index < row_count; index += tile_size) {
    tasks_.push_back(
        {TaskKind::kSample, index, std::min(index + tile_size, row_count)});
  }
  local_cost_ = row_count * kSampleCost;
}

void LayerStep::RunTask(int task_index) {
  const Task& task = tasks_[task_index];
  switch (task.kind) {
    case TaskKind::kDecode:
      return RunDecodeTask(task);
    case TaskKind::kProject:
      return RunProjectTask(task);
    case TaskKind::kAttend:
      return RunAttendTask(task);
    case TaskKind::kSample:
      return RunSampleTask(task);
  }
}

// Brings the residuals to the start of this layer.
void LayerStep::PrepareResiduals(const Segment& segment) const {
  if (layer_ == 0) {
    for (int row = 0; row < segment.row_count(); ++row) {
      decoder_.EmbedToken(segment.tokens[row], segment.rows[row].residual);
    }
    return;
  }
  int batch_row = segment.batch_row_index;
  for (const TokenRow& row :
       std::span(segment.rows)
           .last(segment.GetRoutedRowCount(layer_ ==
                                           decoder_.config().layer_count))) {
    const auto* input = reinterpret_cast<const ExpertInput*>(
        segment.batch->inputs.data() + batch_row * input_size_);
    decoder_.AddExpertResult(*input, segment.batch->results[batch_row],
                             row.residual);
    ++batch_row;
  }
}

void LayerStep::RunDecodeTask(const Task& task) const {
  std::array<TokenRow, kMaxDecodeRowsPerTask> row_storage;
  const auto rows = std::span(row_storage).first(task.end - task.begin);
  for (int index = task.begin; index < task.end; ++index) {
    PrepareResiduals(*segments_[index]);
    rows[index - task.begin] = segments_[index]->rows[0];
  }
  decoder_.ProjectQkv(layer_, rows);
  decoder_.AttendAndRoute(layer_, rows,
                          GetExpertInput(batch_row_indices_[task.begin]));
}

void LayerStep::RunProjectTask(const Task& task) {
  const Segment& segment = *segments_[task.segment_index];
  PrepareResiduals(segment);
  decoder_.ProjectQkv(layer_, segment.rows);
  pending_projection_count_.fetch_sub(1, std::memory_order_release);
}

void LayerStep::RunAttendTask(const Task& task) const {
  // Every projection task has started, so this wait is short.
  while (pending_projection_count_.load(std::memory_order_acquire) > 0) {
    std::this_thread::yield();
  }
  const Segment& segment = *segments_[task.segment_index];
  decoder_.AttendAndRoute(
      layer_,
      std::span(segment.rows).subspan(task.begin, task.end - task.begin),
      GetExpertInput(batch_row_indices_[task.segment_index + 1] -
                     (segment.row_count() - task.begin)));
}

void LayerStep::RunSampleTask(const Task& task) const {
  std::array<TokenRow, kMaxSampleRowsPerTask> row_storage;
  const auto rows = std::span(row_storage).first(task.end - task.begin);
  for (int index = task.begin; index < task.end; ++index) {
    PrepareResiduals(*segments_[index]);
    rows[index - task.begin] = segments_[index]->rows.back();
  }
  const size_t vocabulary_size = decoder_.config().vocabulary_size;
  thread_local std::vector<float> logits;
  logits.resize(std::max(logits.size(), rows.size() * vocabulary_size));
  decoder_.ComputeLogits(rows, logits.data());
  for (int index = task.begin; index < task.end; ++index) {
    Segment& segment = *segments_[index];
    const GenerationRequest& request = segment.sequence->request.generation;
    segment.sampled_token = SampleToken(
        std::span(logits).subspan((index - task.begin) * vocabulary_size,
                                  vocabulary_size),
        request.sampling, segment.end - request.prompt.size());
  }
}

std::byte* LayerStep::GetExpertInput(int batch_row_index) const {
  return batch_->inputs.data() + batch_row_index * input_size_;
}

}  // namespace moeserve
