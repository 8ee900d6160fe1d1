#include "expert_host/layer_batch.h"

#include <cstring>

#include "base/task_pool.h"
#include "gtest/gtest.h"
#include "model/kernels/random_inputs_testing.h"

namespace moeserve {
namespace {

// Stalls the first kernel call until `is_straggler_released`.
std::atomic<int> kernel_call_count;
std::atomic<bool> is_straggler_released;

template <auto kKernel, typename... Arguments>
void StallFirstCall(Arguments... arguments) {
  if (kernel_call_count++ == 0) is_straggler_released.wait(false);
  kKernel(arguments...);
}

using LayerBatchTest = testing::TestWithParam<ExpertShape>;
// Large experts run as parts.
INSTANTIATE_TEST_SUITE_P(Shapes, LayerBatchTest,
                         testing::Values(kStandardExpert, kLargeExpert));

TEST_P(LayerBatchTest, ThreadsWithStragglerMatchInlineRun) {
  const ExpertShape shape = GetParam();
  constexpr int kRowCount = 70;
  constexpr int kExpertCount = 5;
  RandomInputs random;
  auto arena =
      WeightArena::Create({.layer_count = 1, .expert_count = kExpertCount},
                          RoundUp(shape.GetPackedByteSize(), kOsPageSize));
  ASSERT_TRUE(arena.ok());
  arena->Commit(0, (1 << kExpertCount) - 1);
  for (int expert = 0; expert < kExpertCount; ++expert) {
    PackExpert(
        shape,
        random.GenerateValues(3 * shape.hidden_size * shape.intermediate_size)
            .data(),
        random
            .GenerateScales(2 * shape.intermediate_size + shape.hidden_size,
                            0.03)
            .data(),
        arena->GetWeights(0, expert).data());
  }
  const QuantizedBatch activations =
      random.GenerateBatch(kRowCount, shape.hidden_size);
  const ExpertRowLayout layout({.hidden_size = shape.hidden_size});
  const SharedBuffer inputs(kRowCount * layout.input_byte_size());
  const QuantizedBatch expected(kRowCount, shape.hidden_size);
  const QuantizedBatch actual(kRowCount, shape.hidden_size);
  std::vector<BatchRow> inline_rows;
  std::vector<BatchRow> parallel_rows;
  for (int row = 0; row < kRowCount; ++row) {
    const ExpertInput input = layout.GetInput(inputs.data(), row);
    std::ranges::copy(std::array{0, 1, 2, row == 9 ? 4 : 3},
                      input.experts.begin());
    std::ranges::copy(std::array{0.1, 0.2, 0.3, 0.4}, input.gates.begin());
    std::memcpy(&input.activation, &activations[row],
                QuantizedVector::GetByteSize(shape.hidden_size));
    inline_rows.push_back(
        {input, reinterpret_cast<std::byte*>(&expected[row])});
    parallel_rows.push_back(
        {input, reinterpret_cast<std::byte*>(&actual[row])});
  }
  LayerBatch(shape, *arena, 0, inline_rows, 1).RunInline();

  kernel_call_count = 0;
  is_straggler_released = false;
  TaskPool pool(4, "test");
  LayerBatch batch(shape, *arena, 0, parallel_rows, pool.worker_count(),
                   {StallFirstCall<RunExperts>, StallFirstCall<RunExpertPart>});
  const int task_count = batch.PrepareExpertTasks();
  std::atomic<bool> is_complete = false;
  pool.Submit({.task_count = task_count,
               .run_task = [&](int index) { batch.RunExperts(index); },
               .on_complete = [&](Duration) { is_complete = true; },
               .on_straggler_count_change = [](int) {}});
  while (kernel_call_count == 0) std::this_thread::yield();
  while (!is_complete) pool.TryRunTask(Priority::kUrgent, /*may_block=*/false);
  pool.RunAndWait(batch.GetCombineTaskCount(),
                  [&](int index) { batch.CombineOutputs(index); });
  is_straggler_released = true;
  is_straggler_released.notify_all();
  pool.Drain();

  EXPECT_EQ(task_count >= 3 * batch.GetInvocationCount(),
            shape.hidden_size == kLargeExpert.hidden_size);
  EXPECT_TRUE(actual == expected);
}

}  // namespace
}  // namespace moeserve
