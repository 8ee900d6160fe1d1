#include "kernels/attention.h"

#include <algorithm>
#include <array>

#include "kernels/attention_prefetcher.h"
#include "kernels/layout.h"
#include "kernels/scratch_array.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/attention.cc"
#include "hwy/foreach_target.h"
// Per-target headers must follow foreach_target.h.
#include "kernels/attention_span-inl.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {
namespace {

// Adds the span of `visit` to `states`, which are those of its run.
template <int kHeadSize, int kHeadCount>
void AttendSpan(AttentionShape shape, int layer,
                const AttentionSchedule::Visit& visit, KvPrefetcher& prefetcher,
                AttentionState<kHeadSize, kHeadCount>* states) {
  using Attention = SpanAttention<kHeadSize, kHeadCount>;
  const int group_size = shape.head_count / shape.kv_head_count;
  const int first_head = visit.kv_head * group_size;
  const int begin = visit.first_page * kKvPagePositionCount;
  Attention attention(
      visit.run[0].kv_pages + visit.first_page,
      KvBlock::GetOffset(shape, layer, visit.kv_head),
      prefetcher.StartVisit(
          visit, group_size / kHeadCount * Attention::kPrefetchStepsPerPage));
  for (int row = visit.first_row; row < visit.end_row; ++row) {
    const int position_count =
        std::min(visit.run[row].position + 1 - begin, kSpanPositionCount);
    if (position_count <= 0) continue;
    for (int head = first_head; head < first_head + group_size;
         head += kHeadCount) {
      attention.Attend(position_count, QueryView(shape, visit.run[row].query),
                       head,
                       states[(row * shape.head_count + head) / kHeadCount]);
    }
  }
  attention.Finish();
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
void RunSchedule(AttentionShape shape, std::span<const AttentionBatch> batches,
                 const AttentionSchedule& schedule) {
  using State = AttentionState<kHeadSize, kHeadCount>;
  thread_local std::array<ScratchArray<State>, kMaxAttentionBatchCount> scratch;
  std::array<std::span<State>, kMaxAttentionBatchCount> run_states;
  const size_t states_per_row = shape.head_count / kHeadCount;
  KvPrefetcher prefetcher(schedule, kHeadSize);
  for (const AttentionSchedule::Visit& visit : schedule.visits()) {
    const AttentionBatch& batch = batches[visit.batch_index];
    std::span<State>& states = run_states[visit.batch_index];
    if (visit.starts_run) {
      const size_t state_count = visit.run.size() * states_per_row;
      states = {scratch[visit.batch_index].Reserve(state_count), state_count};
      for (State& state : states) state.Reset();
    }
    AttendSpan(shape, batch.layer, visit, prefetcher, states.data());
    if (!visit.ends_run) continue;
    const size_t first_row = visit.run.data() - batch.rows.data();
    for (size_t row = 0; row < visit.run.size(); ++row) {
      StoreOutput(shape.head_count, &states[row * states_per_row],
                  batch.outputs[first_row + row]);
    }
  }
}

template <int kHeadSize>
auto SelectKernel(int group_size) {
  return group_size % 4 == 0   ? RunSchedule<kHeadSize, 4>
         : group_size % 2 == 0 ? RunSchedule<kHeadSize, 2>
                               : RunSchedule<kHeadSize, 1>;
}

void ComputeAttention(AttentionShape shape,
                      std::span<const AttentionBatch> batches) {
  thread_local AttentionSchedule schedule;
  schedule.Plan(shape, batches);
  if (schedule.visits().empty()) return;
  const int group_size = shape.head_count / shape.kv_head_count;
  const auto run_schedule = shape.head_size == 32 ? SelectKernel<32>(group_size)
                            : shape.head_size == 64
                                ? SelectKernel<64>(group_size)
                                : SelectKernel<128>(group_size);
  run_schedule(shape, batches, schedule);
}

}  // namespace
}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace moeserve {

HWY_EXPORT(ComputeAttention);

void ComputeAttention(AttentionShape shape,
                      std::span<const AttentionBatch> batches) {
  HWY_DYNAMIC_DISPATCH(ComputeAttention)(shape, batches);
}

}  // namespace moeserve
#endif  // HWY_ONCE
