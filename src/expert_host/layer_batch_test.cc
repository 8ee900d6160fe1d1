#include "expert_host/layer_batch.h"

#include <cstring>
#include <future>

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

class LayerBatchTest : public testing::TestWithParam<ExpertShape> {
 protected:
  static constexpr int kRowCount = 70;
  static constexpr int kExpertCount = 5;

  // Random rows, and the outputs of an inline run on them.
  struct TestRows {
    SharedBuffer inputs;
    QuantizedBatch expected;
    QuantizedBatch actual;
    std::vector<BatchRow> rows;  // Their outputs are `actual`.
  };

  LayerBatchTest() {
    arena_.Commit(0, (1 << kExpertCount) - 1);
    for (int expert = 0; expert < kExpertCount; ++expert) {
      PackExpert(
          shape_,
          random_
              .GenerateValues(3 * shape_.hidden_size * shape_.intermediate_size)
              .data(),
          random_
              .GenerateScales(2 * shape_.intermediate_size + shape_.hidden_size,
                              0.03)
              .data(),
          arena_.GetWeights(0, expert).data());
    }
  }

  TestRows GenerateRows() {
    const QuantizedBatch activations =
        random_.GenerateBatch(kRowCount, shape_.hidden_size);
    const ExpertRowLayout layout({.hidden_size = shape_.hidden_size});
    TestRows result{SharedBuffer(kRowCount * layout.input_byte_size()),
                    QuantizedBatch(kRowCount, shape_.hidden_size),
                    QuantizedBatch(kRowCount, shape_.hidden_size)};
    std::vector<BatchRow> inline_rows;
    for (int row = 0; row < kRowCount; ++row) {
      const ExpertInput input = layout.GetInput(result.inputs.data(), row);
      std::ranges::copy(std::array{0, 1, 2, row == 9 ? 4 : 3},
                        input.experts.begin());
      std::ranges::copy(std::array{0.1, 0.2, 0.3, 0.4}, input.gates.begin());
      std::memcpy(&input.activation, &activations[row],
                  QuantizedVector::GetByteSize(shape_.hidden_size));
      inline_rows.push_back(
          {input, reinterpret_cast<std::byte*>(&result.expected[row])});
      result.rows.push_back(
          {input, reinterpret_cast<std::byte*>(&result.actual[row])});
    }
    LayerBatch(shape_, arena_, 0, inline_rows, 1, Priority::kUrgent)
        .RunInline();
    return result;
  }

  const ExpertShape shape_ = GetParam();
  RandomInputs random_;
  WeightArena arena_ =
      WeightArena::Create({.layer_count = 1, .expert_count = kExpertCount},
                          RoundUp(shape_.GetPackedByteSize(), kOsPageSize))
          .value();
};

// Large experts run as parts.
INSTANTIATE_TEST_SUITE_P(Shapes, LayerBatchTest,
                         testing::Values(kStandardExpert, kLargeExpert));

TEST_P(LayerBatchTest, PreemptedBackgroundTaskMatchesInlineRun) {
  const TestRows background_rows = GenerateRows();
  const TestRows urgent_rows = GenerateRows();
  LayerBatch background(shape_, arena_, 0, background_rows.rows, 1,
                        Priority::kBackground);
  LayerBatch urgent(shape_, arena_, 0, urgent_rows.rows, 1, Priority::kUrgent);
  const int urgent_task_count = urgent.PrepareExpertTasks();
  TaskPool pool(1, "test");
  std::promise<void> completion;
  int urgent_run_count = 0;

  pool.Submit({.task_count = background.PrepareExpertTasks(),
               .run_task =
                   [&](int index) {
                     if (index > 0) return background.RunExperts(index);
                     pool.Submit({urgent_task_count, [&](int urgent_index) {
                                    urgent.RunExperts(urgent_index);
                                    ++urgent_run_count;
                                  }});
                     background.RunExperts(index);
                     EXPECT_EQ(urgent_run_count, urgent_task_count);
                   },
               .on_complete = [&](Duration) { completion.set_value(); },
               .priority = Priority::kBackground});
  completion.get_future().wait();
  pool.Drain();

  for (const LayerBatch* batch : {&background, &urgent}) {
    for (int index = 0; index < batch->GetCombineTaskCount(); ++index)
      batch->CombineOutputs(index);
  }
  EXPECT_TRUE(background_rows.actual == background_rows.expected);
  EXPECT_TRUE(urgent_rows.actual == urgent_rows.expected);
}

TEST_P(LayerBatchTest, ThreadsWithStragglerMatchInlineRun) {
  const TestRows rows = GenerateRows();

  kernel_call_count = 0;
  is_straggler_released = false;
  TaskPool pool(4, "test");
  LayerBatch batch(shape_, arena_, 0, rows.rows, pool.worker_count(),
                   Priority::kUrgent,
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
            shape_.hidden_size == kLargeExpert.hidden_size);
  EXPECT_TRUE(rows.actual == rows.expected);
}

}  // namespace
}  // namespace moeserve
