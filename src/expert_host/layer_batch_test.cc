#include "expert_host/layer_batch.h"

#include <cstring>

#include "base/task_pool.h"
#include "gtest/gtest.h"
#include "model/kernels/random_inputs_testing.h"

namespace moeserve {
namespace {

TEST(LayerBatchTest, PartsOnSeveralThreadsMatchInlineRun) {
  constexpr ExpertShape kShape = kLargeExpert;
  constexpr int kRowCount = 70;
  constexpr int kExpertCount = 5;
  RandomInputs random;
  auto arena =
      WeightArena::Create({.layer_count = 1, .expert_count = kExpertCount},
                          RoundUp(kShape.GetPackedByteSize(), kOsPageSize));
  ASSERT_TRUE(arena.ok());
  arena->Commit(0, (1 << kExpertCount) - 1);
  for (int expert = 0; expert < kExpertCount; ++expert) {
    PackExpert(
        kShape,
        random.GenerateValues(3 * kShape.hidden_size * kShape.intermediate_size)
            .data(),
        random
            .GenerateScales(2 * kShape.intermediate_size + kShape.hidden_size,
                            0.03)
            .data(),
        arena->GetWeights(0, expert).data());
  }
  const QuantizedBatch activations =
      random.GenerateBatch(kRowCount, kShape.hidden_size);
  const size_t input_size = ExpertInput::GetByteSize(kShape.hidden_size);
  const SharedBuffer inputs(kRowCount * input_size);
  const QuantizedBatch expected(kRowCount, kShape.hidden_size);
  const QuantizedBatch actual(kRowCount, kShape.hidden_size);
  std::vector<BatchRow> inline_rows;
  std::vector<BatchRow> parallel_rows;
  for (int row = 0; row < kRowCount; ++row) {
    auto* input = new (inputs.data() + row * input_size)
        ExpertInput{{0, 1, 2, static_cast<uint8_t>(row == 9 ? 4 : 3)},
                    {0.1, 0.2, 0.3, 0.4}};
    std::memcpy(&input->activation, &activations[row],
                QuantizedVector::GetByteSize(kShape.hidden_size));
    inline_rows.push_back(
        {input, reinterpret_cast<std::byte*>(&expected[row])});
    parallel_rows.push_back(
        {input, reinterpret_cast<std::byte*>(&actual[row])});
  }
  LayerBatch(kShape, *arena, 0, inline_rows, 1).RunInline();

  TaskPool pool(4, "test");
  LayerBatch batch(kShape, *arena, 0, parallel_rows, pool.worker_count());
  const int task_count = batch.PrepareExpertTasks();
  pool.RunAndWait(task_count, [&](int index) { batch.RunExperts(index); });
  pool.RunAndWait(batch.GetCombineTaskCount(),
                  [&](int index) { batch.CombineOutputs(index); });

  EXPECT_EQ(task_count, kExpertPartCount * batch.GetInvocationCount());
  EXPECT_TRUE(actual == expected);
}

}  // namespace
}  // namespace moeserve
