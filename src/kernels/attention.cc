#include "kernels/attention.h"

#include <algorithm>
#include <limits>
#include <vector>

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

// Bounds the scratch memory of a run.
constexpr size_t kMaxRunRowCount = 64;

// Adjacent rows of one sequence. All of them visit a span while it is in cache.
struct Run {
  // Returns the entries per KV head in the list of blocks.
  int GetBlockCount() const {
    return DivideRoundingUp(position_count, kSpanPositionCount) *
           kSpanPageCount;
  }

  std::span<const AttentionRow> rows;
  int position_count = 0;  // Of the longest row.
};

Run GetFirstRun(std::span<const AttentionRow> rows) {
  Run run;
  size_t size = 0;
  while (size < std::min(rows.size(), kMaxRunRowCount) &&
         rows[size].kv_pages == rows[0].kv_pages) {
    run.position_count =
        std::max(run.position_count, rows[size++].position + 1);
  }
  run.rows = rows.first(size);
  return run;
}

// Lists the KV blocks of all runs in the order of their use, so that prefetches
// cross pages, KV heads and sequences. Every span has kSpanPageCount entries.
void ListBlocks(AttentionShape shape, int layer,
                std::span<const AttentionRow> rows,
                std::vector<KvBlock>& blocks) {
  blocks.clear();
  while (!rows.empty()) {
    const Run run = GetFirstRun(rows);
    const int last_page = (run.position_count - 1) / kKvPagePositionCount;
    for (int kv_head = 0; kv_head < shape.kv_head_count; ++kv_head) {
      for (int page = 0; page < run.GetBlockCount(); ++page) {
        blocks.emplace_back(shape, rows[0].kv_pages[std::min(page, last_page)],
                            layer, kv_head);
      }
    }
    rows = rows.subspan(run.rows.size());
  }
}

// Updates the states of the query heads of `kv_head`. `blocks` starts at the
// head's first block and ends with the call's last one.
template <int kHeadSize, int kHeadCount>
void AttendKvHead(AttentionShape shape, const Run& run, int kv_head,
                  std::span<const KvBlock> blocks,
                  HeadState<kHeadSize>* states) {
  using Attention = SpanAttention<kHeadSize, kHeadCount>;
  const int group_size = shape.head_count / shape.kv_head_count;
  const int pass_count = run.rows.size() * (group_size / kHeadCount);
  for (int begin = 0; begin < run.position_count; begin += kSpanPositionCount) {
    const KvBlock* const span_blocks = blocks.data();
    blocks = blocks.subspan(kSpanPageCount);
    const int page_count = std::min<int>(
        DivideRoundingUp(run.position_count - begin, kKvPagePositionCount),
        kSpanPageCount);
    KvPrefetcher prefetcher(
        blocks.empty() ? span_blocks : blocks.data(),
        blocks.empty() ? 0 : KvBlock::GetByteSize(kHeadSize),
        pass_count * page_count * Attention::kPrefetchStepsPerPage);
    for (size_t i = 0; i < run.rows.size(); ++i) {
      const int position_count =
          std::min(run.rows[i].position + 1 - begin, kSpanPositionCount);
      if (position_count <= 0) continue;
      for (int head = kv_head * group_size; head < (kv_head + 1) * group_size;
           head += kHeadCount) {
        Attention::Run(span_blocks, position_count,
                       QueryView(shape, run.rows[i].query), head,
                       &states[i * shape.head_count + head], prefetcher);
      }
    }
    prefetcher.Finish();
  }
}

template <int kHeadSize>
void StoreOutput(int head_count, const HeadState<kHeadSize>* states,
                 QuantizedVector* output) {
  thread_local ScratchArray<float> scratch;
  float* const heads = scratch.Reserve(head_count * kHeadSize);
  for (int head = 0; head < head_count; ++head) {
    const Floats factor =
        Splat(1 / ReducePartialSums(states[head].denominators.data()));
    for (int i = 0; i < kHeadSize; i += kLaneCount) {
      StoreFloats(LoadFloats(&states[head].numerators[i]) * factor,
                  heads + head * kHeadSize + i);
    }
  }
  output->scale = Quantize(heads, head_count * kHeadSize, output->values());
}

template <int kHeadSize>
void AttendRows(AttentionShape shape, std::span<const KvBlock> blocks,
                std::span<const AttentionRow> rows,
                QuantizedVector* const* outputs) {
  thread_local ScratchArray<HeadState<kHeadSize>> scratch;
  const int group_size = shape.head_count / shape.kv_head_count;
  const auto attend_kv_head = group_size % 4 == 0 ? AttendKvHead<kHeadSize, 4>
                              : group_size % 2 == 0
                                  ? AttendKvHead<kHeadSize, 2>
                                  : AttendKvHead<kHeadSize, 1>;
  while (!rows.empty()) {
    const Run run = GetFirstRun(rows);
    const size_t state_count = run.rows.size() * shape.head_count;
    HeadState<kHeadSize>* const states = scratch.Reserve(state_count);
    for (HeadState<kHeadSize>& state : std::span(states, state_count)) {
#pragma GCC unroll 8
      for (int i = 0; i < kHeadSize; i += kLaneCount)
        StoreFloats(hn::Zero(kFloats), &state.numerators[i]);
      state.denominators = {};
      state.max_score = -std::numeric_limits<float>::infinity();
    }
    for (int kv_head = 0; kv_head < shape.kv_head_count; ++kv_head) {
      attend_kv_head(shape, run, kv_head, blocks, states);
      blocks = blocks.subspan(run.GetBlockCount());
    }
    for (size_t i = 0; i < state_count; i += shape.head_count) {
      StoreOutput(shape.head_count, &states[i], *outputs++);
    }
    rows = rows.subspan(run.rows.size());
  }
}

void ComputeAttention(AttentionShape shape, int layer,
                      std::span<const AttentionRow> rows,
                      std::span<QuantizedVector* const> outputs) {
  if (rows.empty()) return;
  thread_local std::vector<KvBlock> blocks;
  ListBlocks(shape, layer, rows, blocks);
  const auto attend_rows = shape.head_size == 32   ? AttendRows<32>
                           : shape.head_size == 64 ? AttendRows<64>
                                                   : AttendRows<128>;
  KvPrefetcher(blocks.data(), KvBlock::GetByteSize(shape.head_size), 1)
      .Finish();
  attend_rows(shape, blocks, rows, outputs.data());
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
