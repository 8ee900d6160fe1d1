#include "model/kernels/attention.h"

#include <algorithm>
#include <vector>

#include "base/prefetch.h"
#include "base/task_pool.h"
#include "model/kernels/attention_prefetcher.h"
#include "model/kernels/layout.h"
#include "model/kernels/scratch_array.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/kernels/attention.cc"
#include "hwy/foreach_target.h"
// Per-target headers must follow foreach_target.h.
#include "model/kernels/attention_span-inl.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {
namespace {

// Bounds the scratch memory of a run.
constexpr size_t kMaxRunRowCount = 64;

// This many rows take about 10 us for one span.
constexpr size_t kPreemptionRowCount = 8;

// Returns this thread's T for the priority of its task, because an urgent task
// can run inside a background one.
template <typename T>
T& GetTaskLocal() {
  thread_local T values[2];
  return values[TaskPool::IsInBackgroundTask()];
}

// Returns the count of leading positions that both runs read from the same
// full pages.
int CountSharedPositions(const AttentionRun& first,
                         const AttentionRun& second) {
  const std::span pages(first.rows[0].kv_pages,
                        std::min(first.position_count, second.position_count) /
                            kKvPagePositionCount);
  return (std::mismatch(pages.begin(), pages.end(), second.rows[0].kv_pages)
              .first -
          pages.begin()) *
         kKvPagePositionCount;
}

void SplitIntoRuns(std::span<const AttentionRow> rows,
                   std::vector<AttentionRun>& runs) {
  runs.clear();
  while (!rows.empty()) {
    AttentionRun run;
    size_t size = 0;
    while (size < std::min(rows.size(), kMaxRunRowCount) &&
           rows[size].kv_pages == rows[0].kv_pages) {
      run.position_count =
          std::max(run.position_count, rows[size++].position + 1);
    }
    run.rows = rows.first(size);
    if (!runs.empty())
      run.cached_position_count = CountSharedPositions(run, runs.back());
    runs.push_back(run);
    rows = rows.subspan(size);
  }
}

// Adds all spans to the states of the rows of `run`.
template <int kHeadSize, int kHeadCount>
void AttendRun(AttentionShape shape, int layer, const AttentionRun& run,
               KvPrefetcher& prefetcher,
               AttentionState<kHeadSize, kHeadCount>* states) {
  using Attention = SpanAttention<kHeadSize, kHeadCount>;
  const int group_size = shape.head_count / shape.kv_head_count;
  for (int kv_head = 0; kv_head < shape.kv_head_count; ++kv_head) {
    for (int begin = 0; begin < run.position_count;
         begin += kSpanPositionCount) {
      Attention attention(
          shape.arithmetic, run.rows[0].kv_pages + begin / kKvPagePositionCount,
          KvBlock::GetOffset(shape, layer, kv_head),
          prefetcher.StartSpan(
              run, begin,
              group_size / kHeadCount * Attention::kPrefetchStepsPerPage));
      // A single row is bound by memory, and would only wait here instead.
      const bool prefetches_outputs =
          run.rows.size() > 1 && kv_head + 1 == shape.kv_head_count &&
          begin + kSpanPositionCount >= run.position_count;
      for (size_t row = 0; row < run.rows.size(); ++row) {
        if (row % kPreemptionRowCount == 1) TaskPool::YieldToUrgentTasks();
        const std::span<const std::byte> output = run.rows[row].next_output;
        if (prefetches_outputs && !output.empty())
          PrefetchForWriting(output.data(), output.size());
        const int position_count =
            std::min(run.rows[row].position + 1 - begin, kSpanPositionCount);
        if (position_count <= 0) continue;
        for (int head = kv_head * group_size; head < (kv_head + 1) * group_size;
             head += kHeadCount) {
          attention.Attend(
              position_count, QueryView(shape, run.rows[row].query), head,
              states[(row * shape.head_count + head) / kHeadCount]);
        }
      }
      attention.Finish();
    }
  }
}

template <int kHeadSize, int kHeadCount>
void StoreOutput(int head_count,
                 const AttentionState<kHeadSize, kHeadCount>* states,
                 QuantizedVector* output) {
  thread_local ScratchArray<float> scratch;
  float* const heads = scratch.Reserve(head_count * kHeadSize);
  for (int head = 0; head < head_count; ++head) {
    const auto& state = states[head / kHeadCount];
    const Floats factor = Splat(
        1 / ReducePartialSums(state.softmax.denominators[head % kHeadCount]));
    for (int i = 0; i < kHeadSize; i += kLaneCount) {
      StoreFloats(LoadFloats(&state.numerators[head % kHeadCount][i]) * factor,
                  heads + head * kHeadSize + i);
    }
  }
  output->scale = Quantize(heads, head_count * kHeadSize, output->values());
}

template <int kHeadSize, int kHeadCount>
void AttendRuns(AttentionShape shape, int layer,
                std::span<const AttentionRun> runs, KvPrefetcher& prefetcher,
                QuantizedVector* const* outputs) {
  using State = AttentionState<kHeadSize, kHeadCount>;
  auto& scratch = GetTaskLocal<ScratchArray<State>>();
  const size_t states_per_row = shape.head_count / kHeadCount;
  for (const AttentionRun& run : runs) {
    const size_t state_count = run.rows.size() * states_per_row;
    State* const states = scratch.Reserve(state_count);
    for (State& state : std::span(states, state_count)) state.Reset();
    AttendRun(shape, layer, run, prefetcher, states);
    for (size_t i = 0; i < state_count; i += states_per_row) {
      StoreOutput(shape.head_count, &states[i], *outputs++);
    }
  }
}

template <int kHeadSize>
auto SelectKernel(int group_size) {
  return group_size % 4 == 0   ? AttendRuns<kHeadSize, 4>
         : group_size % 2 == 0 ? AttendRuns<kHeadSize, 2>
                               : AttendRuns<kHeadSize, 1>;
}

void ComputeAttention(AttentionShape shape, int layer,
                      std::span<const AttentionRow> rows,
                      std::span<QuantizedVector* const> outputs) {
  if (rows.empty()) return;
  auto& runs = GetTaskLocal<std::vector<AttentionRun>>();
  auto& prefetcher = GetTaskLocal<KvPrefetcher>();
  SplitIntoRuns(rows, runs);
  prefetcher.Reset(
      shape, layer, runs,
      kPrefetchesInTwoStages ? kStreamPrefetchLevel : CacheLevel::kL1);
  const auto attend_runs =
      shape.head_size == 32
          ? SelectKernel<32>(shape.head_count / shape.kv_head_count)
      : shape.head_size == 64
          ? SelectKernel<64>(shape.head_count / shape.kv_head_count)
          : SelectKernel<128>(shape.head_count / shape.kv_head_count);
  attend_runs(shape, layer, runs, prefetcher, outputs.data());
}

}  // namespace
}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace moeserve {

HWY_EXPORT(ComputeAttention);

void ComputeAttention(AttentionShape shape, int layer,
                      std::span<const AttentionRow> rows,
                      std::span<QuantizedVector* const> outputs) {
  HWY_DYNAMIC_DISPATCH(ComputeAttention)(shape, layer, rows, outputs);
}

}  // namespace moeserve
#endif  // HWY_ONCE
