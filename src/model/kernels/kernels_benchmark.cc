// Run on idle cores. MOESERVE_INSTRUCTION_SET selects the instruction set.

#include <algorithm>
#include <cmath>
#include <cstring>
#include <iostream>
#include <numeric>
#include <random>
#include <vector>

#include "benchmark/benchmark.h"
#include "model/kernels/instruction_set.h"
#include "model/kernels/kv_page_copy.h"
#include "model/kernels/quantize.h"
#include "model/kernels/random_inputs_testing.h"
#include "model/kernels/roofline.h"
#include "model/kernels/router.h"

namespace moeserve {
namespace {

// A working set of this size is read from DRAM.
constexpr int64_t kDramMegabytes = 600;
constexpr int kLayerCount = 24;
constexpr int kContextLength = 4096;

void ReportRate(benchmark::State& state, const char* name,
                double per_iteration) {
  state.counters[name] = {per_iteration,
                          benchmark::Counter::kIsIterationInvariantRate};
  state.SetLabel(GetInstructionSet());
}

// Fills `memory` with copies of its first `size` bytes; returns them shuffled.
std::vector<std::byte*> Replicate(const MappedMemory& memory, size_t size) {
  std::vector<std::byte*> copies = {memory.data()};
  for (size_t offset = size; offset + size <= memory.size(); offset += size) {
    copies.push_back(memory.data() + offset);
    std::memcpy(copies.back(), memory.data(), size);
  }
  std::ranges::shuffle(copies, std::mt19937(1));
  return copies;
}

// Copies of one random expert, which are visited in turn.
class ExpertPool {
 public:
  // Holds one expert if `megabytes` is 0.
  ExpertPool(ExpertShape shape, int64_t megabytes)
      : weight_count_(3 * shape.hidden_size * shape.intermediate_size),
        memory_(AllocateMemory(shape.GetPackedByteSize() + (megabytes << 20))) {
    RandomInputs random;
    PackExpert(shape, random.GenerateValues(weight_count_).data(),
               random
                   .GenerateScales(weight_count_ / 32,
                                   1 / std::sqrt(shape.hidden_size))
                   .data(),
               memory_.data());
    experts_ = Replicate(memory_, shape.GetPackedByteSize());
    if (megabytes == 0) experts_.resize(1);
  }

  const std::byte* TakeWeights() { return experts_[next_++ % experts_.size()]; }
  size_t weight_count() const { return weight_count_; }

 private:
  size_t weight_count_;
  MappedMemory memory_;
  std::vector<std::byte*> experts_;
  size_t next_ = 0;
};

// Returns rows with the distribution of normalized activations.
QuantizedBatch GenerateActivations(int row_count, int hidden_size) {
  RandomInputs random;
  QuantizedBatch batch(row_count, hidden_size);
  for (QuantizedVector* row : batch.rows())
    QuantizeVector(random.GenerateFloats(hidden_size, 1), row);
  return batch;
}

// Runs one invocation for each of `row_counts` in each call.
void RunExpertBenchmark(benchmark::State& state, ExpertShape shape,
                        int64_t megabytes, const std::vector<int>& row_counts) {
  ExpertPool pool(shape, megabytes);
  const int row_count = std::reduce(row_counts.begin(), row_counts.end());
  const QuantizedBatch inputs =
      GenerateActivations(row_count, shape.hidden_size);
  const QuantizedBatch outputs(row_count, shape.hidden_size);
  std::vector<ExpertInvocation> invocations;
  for (int begin = 0; const int count : row_counts) {
    invocations.push_back({nullptr,
                           std::span(inputs.rows()).subspan(begin, count),
                           std::span(outputs.rows()).subspan(begin, count)});
    begin += count;
  }
  while (state.KeepRunning()) {
    for (ExpertInvocation& invocation : invocations)
      invocation.weights = pool.TakeWeights();
    RunExperts(shape, invocations);
  }
  ReportRate(state, "MAC", pool.weight_count() * row_count);
  ReportRate(state, "bytes", shape.GetPackedByteSize() * row_counts.size());
}

// Arguments: batch size; working set in MB, or 0 for one expert.
void BenchmarkExpert(benchmark::State& state, ExpertShape shape) {
  RunExpertBenchmark(state, shape, state.range(1),
                     std::vector<int>(1, state.range(0)));
}

// A task of an expert host, with weights in DRAM. Arguments: the rows of its
// large invocation; the number of small ones; the rows of each.
void BenchmarkExpertTask(benchmark::State& state) {
  std::vector<int> row_counts(1 + state.range(1), state.range(2));
  row_counts[0] = state.range(0);
  RunExpertBenchmark(state, kStandardExpert, kDramMegabytes, row_counts);
}

// Arguments: row count; column count; batch size.
void BenchmarkMatrix(benchmark::State& state) {
  RandomInputs random;
  const MatrixShape shape{static_cast<int>(state.range(0)),
                          static_cast<int>(state.range(1))};
  const size_t weight_count = shape.row_count * shape.column_count;
  const MappedMemory packed = AllocateMemory(shape.GetPackedByteSize());
  PackMatrix(shape, random.GenerateValues(weight_count).data(),
             random.GenerateScales(shape.row_count, 1).data(), packed.data());
  const QuantizedBatch inputs =
      GenerateActivations(state.range(2), shape.column_count);
  const MappedMemory results =
      AllocateMemory(state.range(2) * shape.row_count * sizeof(float));
  std::vector<float*> outputs(state.range(2));
  for (size_t i = 0; i < outputs.size(); ++i)
    outputs[i] = reinterpret_cast<float*>(results.data()) + i * shape.row_count;
  while (state.KeepRunning())
    MultiplyMatrix(shape, packed.data(), inputs.rows(), outputs);
  ReportRate(state, "MAC", weight_count * state.range(2));
}

// Sequences whose groups of KV pages are scattered over a working set.
class KvCache {
 public:
  KvCache(AttentionShape shape, int row_count, int page_count,
          int64_t megabytes)
      : shape_(shape),
        page_count_(page_count),
        memory_(AllocateMemory(
            shape.GetKvPageShape(kLayerCount).GetArrayByteSize(page_count) +
            (megabytes << 20))),
        queries_(AllocateMemory(std::max(row_count, kKvPagePositionCount) *
                                shape.GetQueryByteSize())),
        rope_table_(shape.head_size, kContextLength, 10000),
        rows_(std::max(row_count, kKvPagePositionCount)) {
    const int projection_size =
        (shape.head_count + 2 * shape.kv_head_count) * shape.head_size;
    projections_ =
        RandomInputs().GenerateFloats(rows_.size() * projection_size, 1);
    projection_rows_ = GetRowPointers(projections_, projection_size);
    pages_ = {memory_.data()};
    for (size_t i = 0; i < rows_.size(); ++i) {
      rows_[i] = {queries_.data() + i * shape.GetQueryByteSize(), pages_.data(),
                  static_cast<int>(i % kKvPagePositionCount)};
    }
    Store(0);
    const KvPageShape page_shape = shape.GetKvPageShape(kLayerCount);
    Replicate(memory_, page_shape.block_size);
    pages_.clear();
    for (std::byte* group :
         Replicate(memory_, page_shape.GetArrayByteSize(1))) {
      for (int slot = 0; slot < kKvGroupPageCount; ++slot)
        pages_.push_back(group + page_shape.GetPageOffset(slot));
    }
    rows_.resize(row_count);
  }

  // Moves the rows to the next sequences, `run_size` positions in each.
  std::span<const AttentionRow> SelectNextRows(int run_size,
                                               int position_count) {
    for (size_t i = 0; i < rows_.size(); ++i) {
      if (i % run_size == 0) ++sequence_;
      rows_[i].kv_pages = &pages_[sequence_ % GetSequenceCount() * page_count_];
      rows_[i].position = position_count - run_size + i % run_size;
    }
    return rows_;
  }

  // Changes only after all sequences were visited.
  int GetLayer() const {
    return GetSequenceCount() == 1
               ? 0
               : sequence_ / GetSequenceCount() % kLayerCount;
  }

  void Store(int layer) const {
    StoreQueryKeyValue(shape_, rope_table_, layer, rows_, projection_rows_);
  }

 private:
  size_t GetSequenceCount() const { return pages_.size() / page_count_; }

  AttentionShape shape_;
  int page_count_;
  MappedMemory memory_;
  MappedMemory queries_;
  RopeTable rope_table_;
  std::vector<AttentionRow> rows_;
  std::vector<float> projections_;
  std::vector<float*> projection_rows_;
  std::vector<std::byte*> pages_;
  size_t sequence_ = 0;
};

// Arguments: sequences; rows per sequence; context length; working set in MB.
void BenchmarkAttention(benchmark::State& state, AttentionShape shape) {
  const int run_size = state.range(1);
  const int row_count = state.range(0) * run_size;
  const int position_count = state.range(2);
  KvCache cache(shape, row_count,
                DivideRoundingUp(position_count, kKvPagePositionCount),
                state.range(3));
  const QuantizedBatch outputs(row_count, shape.head_count * shape.head_size);
  while (state.KeepRunning()) {
    const auto rows = cache.SelectNextRows(run_size, position_count);
    ComputeAttention(shape, cache.GetLayer(), rows, outputs.rows());
  }
  ReportRate(state, "MAC",
             2.0 * shape.head_count * shape.head_size * row_count *
                 (position_count - (run_size - 1) / 2.0));
  ReportRate(
      state, "bytes",
      1.0 * state.range(0) * position_count * GetKvPositionByteSize(shape));
}

// Arguments: sequences; rows per sequence.
void BenchmarkKvStore(benchmark::State& state) {
  const int row_count = state.range(0) * state.range(1);
  KvCache cache(kStandardAttention, row_count, 1, kDramMegabytes);
  while (state.KeepRunning()) {
    cache.SelectNextRows(state.range(1), kKvPagePositionCount);
    cache.Store(cache.GetLayer());
  }
  ReportRate(state, "rows", row_count);
}

void BenchmarkNormalize(benchmark::State& state) {
  const std::vector<float> input =
      RandomInputs().GenerateFloats(kStandardExpert.hidden_size, 1);
  const QuantizedBatch output(1, input.size());
  while (state.KeepRunning())
    NormalizeAndQuantize(input, input.data(), 1e-5F, &output[0]);
}

void BenchmarkCombine(benchmark::State& state) {
  const QuantizedBatch outputs =
      RandomInputs().GenerateBatch(4, kStandardExpert.hidden_size);
  const QuantizedBatch combined(1, kStandardExpert.hidden_size);
  const std::vector<float> gates(4, 0.25);
  while (state.KeepRunning())
    CombineExpertOutputs(kStandardExpert.hidden_size, outputs.rows(), gates,
                         &combined[0]);
}

void BenchmarkRouter(benchmark::State& state) {
  constexpr int kLogitCount = 64;
  // Too many rows for the branch predictor to memorize.
  constexpr int kRowCount = 16384;
  const std::vector<float> logits =
      RandomInputs().GenerateFloats(kRowCount * kLogitCount, 1);
  std::array<uint8_t, 4> experts;
  std::array<float, 4> gates;
  for (size_t i = 0; state.KeepRunning(); ++i) {
    SelectExperts(
        std::span(logits).subspan(i % kRowCount * kLogitCount, kLogitCount),
        experts, gates);
  }
}

void BenchmarkCoreLimits(benchmark::State& state) {
  while (state.KeepRunning()) {
    const CoreLimits limits =
        MeasureCoreLimits(kStandardExpert, 1, std::chrono::milliseconds(300))
            .value();
    state.counters["MAC"] = limits.expert_macs_per_second;
    state.counters["bytes"] = limits.memory_bytes_per_second;
  }
}

BENCHMARK(BenchmarkCoreLimits)->Iterations(1);
BENCHMARK_CAPTURE(BenchmarkExpert, standard, kStandardExpert)
    ->ArgsProduct({{1, 6, 12, 24, 48, 96, 384}, {0, kDramMegabytes}});
BENCHMARK_CAPTURE(BenchmarkExpert, large, kLargeExpert)
    ->ArgsProduct({{1, 24, 96}, {0, kDramMegabytes}});
BENCHMARK_CAPTURE(BenchmarkExpert, tiny, kTinyExpert)
    ->ArgsProduct({{1, 24}, {0}});
BENCHMARK(BenchmarkExpertTask)
    ->Args({30, 3, 1})
    ->Args({72, 4, 4})
    ->Args({84, 1, 12});
BENCHMARK(BenchmarkMatrix)->ArgsProduct({{64, 384, 8192}, {256}, {1, 8, 64}});
BENCHMARK_CAPTURE(BenchmarkAttention, standard, kStandardAttention)
    ->ArgsProduct({{1}, {16, 64}, {400, 1000, 4000}, {0, kDramMegabytes}})
    ->ArgsProduct({{1, 8}, {1}, {1150}, {0, kDramMegabytes}});
BENCHMARK_CAPTURE(BenchmarkAttention, large, kLargeAttention)
    ->Args({1, 64, 1000, 0})
    ->Args({8, 1, 1150, kDramMegabytes});
BENCHMARK_CAPTURE(BenchmarkAttention, tiny, kTinyAttention)
    ->Args({1, 64, 1000, 0})
    ->Args({24, 1, 40, kDramMegabytes})
    ->Args({8, 1, 1150, kDramMegabytes});
BENCHMARK(BenchmarkKvStore)->Args({1, 64})->Args({8, 1});
BENCHMARK(BenchmarkNormalize);
BENCHMARK(BenchmarkCombine);
BENCHMARK(BenchmarkRouter);

}  // namespace
}  // namespace moeserve

int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  if (benchmark::ReportUnrecognizedArguments(argc, argv)) return 1;
  if (const absl::Status status =
          moeserve::SelectInstructionSetFromEnvironment();
      !status.ok()) {
    std::cerr << status.message() << '\n';
    return 1;
  }
  benchmark::RunSpecifiedBenchmarks();
}
