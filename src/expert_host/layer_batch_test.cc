#include "expert_host/layer_batch.h"

#include "base/status_testing.h"
#include "expert_host/expert_host_testing.h"
#include "gtest/gtest.h"

namespace moeserve {
namespace {

TEST(LayerBatchTest, ContinuesExactlyAfterEachYield) {
  constexpr int kRowCount = 100;
  const ExpertStore& store = GetTinyExpertStore();
  const ModelConfig& config = store.config();
  ASSERT_OK_AND_ASSIGN(WeightArena arena,
                       WeightArena::Create(config, store.GetExpertByteSize()));
  for (int expert = 0; expert < kExpertsPerToken; ++expert) {
    ASSERT_OK(store.ReadExpert(0, expert, arena.GetWeights(0, expert)));
  }
  std::mt19937_64 random(1);
  const SharedBuffer inputs = MakeRandomInputs(config, kRowCount, 0xf, random);
  const size_t vector_size = QuantizedVector::GetByteSize(config.hidden_size);
  const SharedBuffer outputs(kRowCount * vector_size);
  std::vector<BatchRow> rows;
  std::string expected;
  for (int index = 0; index < kRowCount; ++index) {
    rows.push_back({reinterpret_cast<const ExpertInput*>(
                        inputs.data() + index * inputs.size() / kRowCount),
                    outputs.data() + index * vector_size});
    expected += ComputeExpectedOutput(store, 0, *rows.back().input);
  }
  LayerBatch batch({config.hidden_size, config.intermediate_size}, arena, 0,
                   rows, /*thread_count=*/8);
  ASSERT_GE(batch.GetInvocationCount(), 2 * 8);

  const std::atomic<bool> should_yield = true;
  for (int count = batch.GetInvocationCount(); count > 0; --count) {
    ASSERT_EQ(batch.CountRemainingInvocations(), count);
    batch.RunExpertsUntil(should_yield);
  }
  for (int index = 0; index < batch.GetCombineTaskCount(); ++index) {
    batch.CombineOutputs(index);
  }

  EXPECT_TRUE(
      std::ranges::equal(std::as_bytes(std::span(expected)), outputs.bytes()));
}

}  // namespace
}  // namespace moeserve
