#include "bench/scenarios/expert_check.h"

#include <array>
#include <string>
#include <vector>

#include "expert_host/expert_host_testing.h"
#include "gtest/gtest.h"

namespace moeserve::bench {
namespace {

TEST(ExpertCheckTest, CountsRowsWhoseResultDiffers) {
  constexpr int kLayer = 3;
  constexpr int kRowCount = 5;
  const ExpertStore& store = GetTinyExpertStore();
  std::mt19937_64 random(1);
  const std::array batches = {std::make_shared<ExpertBatch>(
      ExpertBatch{kLayer, Priority::kUrgent, kRowCount,
                  MakeRandomInputs(store.config(), kRowCount, 0xff, random)})};
  const SharedBuffer& inputs = batches[0]->inputs;
  std::vector<std::string> outputs(kRowCount);
  for (int row = 0; row < kRowCount; ++row) {
    outputs[row] = ComputeExpectedOutput(
        kLayer, ExpertRowLayout(GetTinyExpertStore().config())
                    .GetInput(inputs.data(), row));
    batches[0]->results.push_back(
        {reinterpret_cast<const QuantizedVector*>(outputs[row].data())});
  }
  EXPECT_EQ(CountWrongRows(store, batches).value(), 0);

  outputs[2].back() ^= 1;

  EXPECT_EQ(CountWrongRows(store, batches).value(), 1);
}

}  // namespace
}  // namespace moeserve::bench
