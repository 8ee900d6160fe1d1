#include "orchestrator/execution/layer_step.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "base/prefetch.h"
#include "base/task_pool.h"
#include "model/kernels/instruction_set.h"
#include "model/kernels/prefetch_level.h"
#include "model/kernels/scratch_array.h"

namespace moeserve {
namespace {

// More tasks balance the threads better; larger ones reuse weights and KV more.
constexpr int kTasksPerThread = 4;
constexpr double kMinTaskCost = 40e-6;
// Also the longest time that an urgent step waits for a background task.
constexpr double kMaxTaskCost = 150e-6;
constexpr int kMaxDecodeRowsPerTask = 24;
constexpr int kMinPrefillRowsPerTask = 16;
constexpr int kPrefetchRowCount = 3;
constexpr int kMinSampleRowsPerTask = 4;
constexpr int kMaxSampleRowsPerTask = 24;
// The output head and sampling of one row, in the unit of CostModel.
constexpr double kSampleCost = 15e-6;
// A larger output head is divided by vocabulary, so that a step reads it once,
// on all threads. A smaller one is divided by rows.
constexpr int64_t kMaxWholeHeadByteCount = 8 << 20;
// Each slice normalizes all rows again.
constexpr int64_t kMaxHeadSliceByteCount = 4 << 20;

int64_t GetHeadByteCount(const ModelConfig& config) {
  return int64_t{config.vocabulary_size} * config.hidden_size;
}

// Returns the time to read the projections of a layer from memory.
double GetWeightReadCost(const ModelConfig& config) {
  return 2.0 * config.hidden_size * config.head_size *
         (config.head_count + config.kv_head_count) /
         kNominalMemoryBytesPerSecond;
}

// Returns the time to project the query, key and value of one row.
double GetProjectionCost(const ModelConfig& config) {
  return config.hidden_size * config.head_size *
         (config.head_count + 2 * config.kv_head_count) /
         GetNominalMacsPerSecond();
}

// Returns the rows of a prefill task of about `task_cost`.
int GetTileSize(double row_cost, double task_cost) {
  int tile_size = kKvPagePositionCount;
  while (tile_size > kMinPrefillRowsPerTask &&
         row_cost * tile_size > 1.5 * task_cost) {
    tile_size /= 2;
  }
  return tile_size;
}

// Starts to load bytes that another core wrote. A CPU that streams into L2 also
// has more such misses pending there than in L1.
void PrefetchSharedBytes(const void* address, size_t size, bool is_written) {
  if (kStreamPrefetchLevel == CacheLevel::kL1)
    return (is_written ? PrefetchForWriting : Prefetch)(address, size);
  const auto* bytes = static_cast<const std::byte*>(address);
  for (size_t offset = 0; offset < size; offset += 64)
    PrefetchLine<CacheLevel::kL2>(bytes + offset);
  asm volatile("");  // Otherwise GCC deletes callers that only prefetch.
}

// Makes sequences with the same leading KV pages adjacent, so that a task reads
// those from memory once. The later layers keep the order.
void SortByKvPages(SegmentList& segments) {
  const auto get_pages = [](const std::unique_ptr<Segment>& segment) {
    return std::span(segment->rows[0].kv_pages,
                     DivideRoundingUp(segment->end, kKvPagePositionCount));
  };
  std::ranges::sort(segments, std::ranges::lexicographical_compare, get_pages);
}

// Fills the element of SequenceRequest::prompt_logprobs for `position`.
const SampledToken& ScorePosition(const SequenceRequest& request, int position,
                                  std::span<const float> logits) {
  SampledToken& entry = (*request.prompt_logprobs)[position];
  entry = ScoreToken(logits, entry.token,
                     request.generation.prompt_logprob_count.value_or(0));
  return entry;
}

}  // namespace

LayerStep::LayerStep(const Decoder& decoder, int layer, SegmentList segments,
                     Priority priority, int thread_count)
    : decoder_(decoder),
      layer_(layer),
      is_last_layer_(layer == decoder.config().layer_count - 1),
      layout_(decoder.config()),
      segments_(std::move(segments)),
      batch_(std::make_shared<ExpertBatch>()) {
  if (layer == decoder.config().layer_count) {
    PlanSampleTasks(thread_count);
    if (priority == Priority::kBackground) PlanScoreTasks();
    return;
  }
  if (layer == 0 && priority == Priority::kUrgent) SortByKvPages(segments_);
  batch_row_indices_.reserve(segments_.size() + 1);
  for (const auto& segment : segments_) {
    batch_row_indices_.push_back(batch_->row_count);
    batch_->row_count += segment->GetRoutedRowCount(is_last_layer_);
    local_cost_ += segment->local_cost;
  }
  batch_row_indices_.push_back(batch_->row_count);
  batch_->layer = layer;
  batch_->priority = priority;
  batch_->inputs = SharedBuffer(batch_->row_count * layout_.input_byte_size());
  if (priority == Priority::kUrgent) {
    PlanDecodeTasks(thread_count);
  } else {
    PlanPrefillTasks(std::clamp(local_cost_ / (kTasksPerThread * thread_count),
                                kMinTaskCost, kMaxTaskCost));
  }
}

// Each task reads the layer's dense weights, so the first ones are large. They
// shrink towards the end, so that the threads finish together.
void LayerStep::PlanDecodeTasks(int thread_count) {
  // Up to one task per thread, a task should outweigh that read.
  const double min_task_cost =
      std::max(kMinTaskCost, std::min(2 * GetWeightReadCost(decoder_.config()),
                                      local_cost_ / thread_count));
  double remaining_cost = local_cost_;
  for (int index = 0; index < segments_.size();) {
    const double task_cost =
        std::max(min_task_cost, remaining_cost / thread_count);
    const int begin = index;
    double cost = 0;
    for (; cost < task_cost && index < segments_.size() &&
           index - begin < kMaxDecodeRowsPerTask;
         ++index) {
      cost += segments_[index]->local_cost;
    }
    remaining_cost -= cost;
    tasks_.push_back({TaskKind::kDecode, begin, index});
  }
}

void LayerStep::PlanPrefillTasks(double task_cost) {
  const int segment_count = segments_.size();
  projected_row_counts_ = std::vector<std::atomic<int>>(segment_count);
  const int projection_size =
      GetTileSize(GetProjectionCost(decoder_.config()), kMaxTaskCost);
  for (int index = 0; index < segment_count; ++index) {
    const int row_count = segments_[index]->row_count();
    for (int row = 0; row < row_count; row += projection_size) {
      tasks_.push_back({TaskKind::kProject, row,
                        std::min(row + projection_size, row_count), index});
    }
  }
  for (int index = 0; index < segment_count; ++index) {
    const Segment& segment = *segments_[index];
    const int row_count = segment.row_count();
    const int tile_size =
        GetTileSize(segment.local_cost / row_count, task_cost);
    for (int row = row_count - segment.GetRoutedRowCount(is_last_layer_);
         row < row_count; row += tile_size) {
      tasks_.push_back({TaskKind::kAttend, row,
                        std::min(row + tile_size, row_count), index});
    }
  }
}

void LayerStep::PlanSampleTasks(int thread_count) {
  const int row_count =
      std::stable_partition(
          segments_.begin(), segments_.end(),
          [](const auto& segment) { return segment->samples_token; }) -
      segments_.begin();
  if (row_count > 0 &&
      GetHeadByteCount(decoder_.config()) > kMaxWholeHeadByteCount)
    return PlanSlicedSampleTasks(row_count, thread_count);
  const int tile_size =
      std::clamp<int>(DivideRoundingUp(row_count, thread_count),
                      kMinSampleRowsPerTask, kMaxSampleRowsPerTask);
  for (int index = 0; index < row_count; index += tile_size) {
    tasks_.push_back(
        {TaskKind::kSample, index, std::min(index + tile_size, row_count)});
  }
  local_cost_ = row_count * kSampleCost;
}

void LayerStep::PlanScoreTasks() {
  for (int index = 0; index < std::ssize(segments_); ++index) {
    const Segment& segment = *segments_[index];
    if (!segment.scores_prompt) continue;
    const int end = segment.row_count() - segment.samples_token;
    for (int row = 0; row < end; row += kMinPrefillRowsPerTask) {
      tasks_.push_back({TaskKind::kScore, row,
                        std::min(row + kMinPrefillRowsPerTask, end), index});
    }
    local_cost_ += end * kSampleCost;
  }
}

void LayerStep::PlanSlicedSampleTasks(int row_count, int thread_count) {
  const ModelConfig& config = decoder_.config();
  const int64_t byte_count = GetHeadByteCount(config);
  const int slice_count = RoundUp(
      static_cast<int>(DivideRoundingUp(byte_count, kMaxHeadSliceByteCount)),
      thread_count);
  sampled_rows_.resize(row_count);
  logits_ = std::make_unique_for_overwrite<float[]>(
      static_cast<size_t>(row_count) * config.vocabulary_size);
  pending_row_count_ = row_count;
  pending_slice_count_ = slice_count;
  for (int index = 0; index < row_count; index += kMaxSampleRowsPerTask) {
    tasks_.push_back({TaskKind::kCompleteRows, index,
                      std::min(index + kMaxSampleRowsPerTask, row_count)});
  }
  for (int index = 0; index < slice_count; ++index)
    tasks_.push_back({TaskKind::kHeadSlice, index, slice_count});
  for (int index = 0; index < row_count; ++index)
    tasks_.push_back({TaskKind::kSampleSliced, index, index + 1});
  local_cost_ = byte_count * (1 / kNominalMemoryBytesPerSecond +
                              row_count / GetNominalMacsPerSecond());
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
    case TaskKind::kCompleteRows:
      return RunCompleteRowsTask(task);
    case TaskKind::kHeadSlice:
      return RunHeadSliceTask(task);
    case TaskKind::kSampleSliced:
      return RunSampleSlicedTask(task);
    case TaskKind::kScore:
      return RunScoreTask(task);
  }
}

// Brings the residuals of rows [begin, end) to the start of this layer. They
// were routed at the previous one.
void LayerStep::PrepareResiduals(const Segment& segment, int begin,
                                 int end) const {
  if (layer_ == 0) {
    for (int row = begin; row < end; ++row) {
      decoder_.EmbedToken(segment.tokens[row], segment.rows[row].residual);
    }
    return;
  }
  const int first_routed_row =
      segment.row_count() -
      segment.GetRoutedRowCount(layer_ == decoder_.config().layer_count);
  for (int row = begin; row < end; ++row) {
    if (row + kPrefetchRowCount < end)
      PrefetchRow(segment, row + kPrefetchRowCount);
    const int batch_row = segment.batch_row_index + row - first_routed_row;
    const ExpertInput input =
        layout_.GetInput(segment.batch->inputs.data(), batch_row);
    decoder_.AddExpertResult(input, segment.batch->results[batch_row],
                             segment.rows[row].residual);
  }
}

// A row's residual and expert result were last touched by other cores.
void LayerStep::PrefetchRow(const Segment& segment, int row) const {
  const int hidden_size = decoder_.config().hidden_size;
  PrefetchSharedBytes(segment.rows[row].residual, hidden_size * sizeof(float),
                      /*is_written=*/true);
  if (layer_ == 0) return;
  const ExpertResult& result =
      segment.batch->results[segment.batch_row_index + row];
  if (result.combined != nullptr)
    PrefetchSharedBytes(result.combined, layout_.output_byte_size(),
                        /*is_written=*/false);
}

// Overlaps the cache misses of all rows, one level of pointers at a time.
void LayerStep::PrefetchDecodeRows(const Task& task) const {
  const auto segments =
      std::span(segments_).subspan(task.begin, task.end - task.begin);
  for (const auto& segment : segments) Prefetch(segment.get(), sizeof(Segment));
  for (const auto& segment : segments) PrefetchRow(*segment, 0);
}

void LayerStep::RunDecodeTask(const Task& task) const {
  PrefetchDecodeRows(task);
  std::array<TokenRow, kMaxDecodeRowsPerTask> row_storage;
  const auto rows = std::span(row_storage).first(task.end - task.begin);
  for (int index = task.begin; index < task.end; ++index)
    rows[index - task.begin] = segments_[index]->rows[0];
  if (!TaskPool::IsRepeatedRun()) {
    for (int index = task.begin; index < task.end; ++index)
      PrepareResiduals(*segments_[index], 0, 1);
    decoder_.ProjectQkv(layer_, rows);
  }
  AttendRepeatably(rows, GetExpertInput(batch_row_indices_[task.begin]));
}

// Works on copies of the queries, because the next layer overwrites them.
void LayerStep::AttendRepeatably(std::span<const TokenRow> rows,
                                 std::byte* expert_inputs) const {
  const size_t query_size = decoder_.GetQueryByteSize();
  // An urgent task can run inside Attend().
  thread_local ScratchArray<std::byte> scratches[2];
  auto& scratch = scratches[TaskPool::IsInBackgroundTask()];
  static_assert(kMaxDecodeRowsPerTask <= kKvPagePositionCount);
  std::byte* const queries = scratch.Reserve(kKvPagePositionCount * query_size);
  std::array<TokenRow, kKvPagePositionCount> copy_storage;
  for (const TokenRow& row : rows)
    PrefetchSharedBytes(row.query, query_size, /*is_written=*/false);
  const auto copies = std::span(copy_storage).first(rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    copies[index] = rows[index];
    copies[index].query = queries + index * query_size;
    std::memcpy(copies[index].query, rows[index].query, query_size);
  }
  if (TaskPool::RunRepeatable([&] { decoder_.Attend(layer_, copies); }))
    decoder_.Route(layer_, copies, expert_inputs);
}

void LayerStep::RunProjectTask(const Task& task) {
  const Segment& segment = *segments_[task.segment_index];
  const int row_count = task.end - task.begin;
  PrepareResiduals(segment, task.begin, task.end);
  decoder_.ProjectQkv(layer_,
                      std::span(segment.rows).subspan(task.begin, row_count));
  projected_row_counts_[task.segment_index] += row_count;
}

void LayerStep::RunAttendTask(const Task& task) const {
  const Segment& segment = *segments_[task.segment_index];
  for (int index = 0; index <= task.segment_index; ++index) {
    TaskPool::WaitUntil([&] {
      return projected_row_counts_[index] == segments_[index]->row_count() ||
             segments_[index]->sequence != segment.sequence;
    });
  }
  AttendRepeatably(
      std::span(segment.rows).subspan(task.begin, task.end - task.begin),
      GetExpertInput(batch_row_indices_[task.segment_index + 1] -
                     (segment.row_count() - task.begin)));
}

void LayerStep::RunSampleTask(const Task& task) const {
  std::array<TokenRow, kMaxSampleRowsPerTask> row_storage;
  const auto rows = std::span(row_storage).first(task.end - task.begin);
  CompleteSampledRows(task, rows.data());
  SampleTokens(task, ComputeLogits(rows).data());
}

void LayerStep::RunCompleteRowsTask(const Task& task) {
  CompleteSampledRows(task, &sampled_rows_[task.begin]);
  pending_row_count_ -= task.end - task.begin;
}

void LayerStep::RunHeadSliceTask(const Task& task) {
  TaskPool::WaitUntil([this] { return pending_row_count_ == 0; });
  decoder_.ComputeLogitSlice(sampled_rows_, task.begin, task.end,
                             logits_.get());
  --pending_slice_count_;
}

void LayerStep::RunSampleSlicedTask(const Task& task) const {
  TaskPool::WaitUntil([this] { return pending_slice_count_ == 0; });
  const size_t vocabulary_size = decoder_.config().vocabulary_size;
  SampleTokens(task, &logits_[task.begin * vocabulary_size]);
}

// Completes the last layer of each segment's last row, and copies it to `rows`.
void LayerStep::CompleteSampledRows(const Task& task, TokenRow* rows) const {
  for (int index = task.begin; index < task.end; ++index) {
    const int row_count = segments_[index]->row_count();
    PrepareResiduals(*segments_[index], row_count - 1, row_count);
    rows[index - task.begin] = segments_[index]->rows.back();
  }
}

// `logits` starts with those of the task's first segment.
void LayerStep::SampleTokens(const Task& task, float* logits) const {
  const size_t vocabulary_size = decoder_.config().vocabulary_size;
  for (int index = task.begin; index < task.end; ++index) {
    Segment& segment = *segments_[index];
    const SequenceRequest& request = segment.sequence->request;
    const std::span<const float> row_logits(
        logits + (index - task.begin) * vocabulary_size, vocabulary_size);
    segment.sampled_token =
        segment.scores_prompt && segment.end == request.prompt_logprobs->size()
            ? ScorePosition(request, segment.end - 1, row_logits)
            : SampleToken(row_logits, request.generation.sampling,
                          std::span(segment.sequence->tokens)
                              .first(segment.end)
                              .subspan(request.generation.prompt.size()));
  }
}

void LayerStep::RunScoreTask(const Task& task) const {
  const Segment& segment = *segments_[task.segment_index];
  PrepareResiduals(segment, task.begin, task.end);
  const size_t vocabulary_size = decoder_.config().vocabulary_size;
  const std::span<const float> logits = ComputeLogits(
      std::span(segment.rows).subspan(task.begin, task.end - task.begin));
  for (int row = task.begin; row < task.end; ++row) {
    ScorePosition(
        segment.sequence->request, segment.begin + row,
        logits.subspan((row - task.begin) * vocabulary_size, vocabulary_size));
  }
}

std::span<float> LayerStep::ComputeLogits(
    std::span<const TokenRow> rows) const {
  thread_local std::vector<float> logits;
  logits.resize(
      std::max(logits.size(), rows.size() * decoder_.config().vocabulary_size));
  decoder_.ComputeLogits(rows, logits.data());
  return logits;
}

std::byte* LayerStep::GetExpertInput(int batch_row_index) const {
  return batch_->inputs.data() + batch_row_index * layout_.input_byte_size();
}

}  // namespace moeserve
