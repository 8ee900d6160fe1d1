#include "expert_host/weight_arena.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/status_testing.h"
#include "gtest/gtest.h"
#include "protocol/expert/expert_mask.h"

namespace moeserve {
namespace {

constexpr size_t kExpertPageCount = 100;

class WeightArenaTest : public testing::Test {
 protected:
  void LoadExperts(ExpertMask experts) {
    arena_.Commit(0, experts);
    ForEachExpert(experts, [&](int expert) {
      std::ranges::fill(arena_.GetWeights(0, expert), std::byte{1});
      arena_.CollapseHugePages(0, expert);
    });
  }

  int CountResidentPages() const {
    std::vector<unsigned char> states(2 * kMaxExpertCount * kExpertPageCount);
    EXPECT_EQ(mincore(arena_.GetWeights(0, 0).data(),
                      states.size() * kOsPageSize, states.data()),
              0);
    return std::ranges::count(states, 1);
  }

  WeightArena arena_ =
      WeightArena::Create({.layer_count = 2, .expert_count = kMaxExpertCount},
                          kExpertPageCount* kOsPageSize)
          .value();
};

TEST_F(WeightArenaTest, UsesMemoryOnlyForCommittedExperts) {
  LoadExperts(0b1000101);
  EXPECT_EQ(CountResidentPages(), 3 * kExpertPageCount);

  LoadExperts(~ExpertMask{0b1000101});
  EXPECT_EQ(CountResidentPages(), kMaxExpertCount * kExpertPageCount);
}

TEST_F(WeightArenaTest, ReleasesPartOfHugePageAndKeepsTheRest) {
  LoadExperts(kAllExperts);
  arena_.Release(0, ~ExpertMask{0b100});
  arena_.CollapseHugePages(0, 2);

  EXPECT_EQ(CountResidentPages(), kExpertPageCount);
  EXPECT_EQ(std::ranges::count(arena_.GetWeights(0, 2), std::byte{1}),
            kExpertPageCount * kOsPageSize);
}

}  // namespace
}  // namespace moeserve
