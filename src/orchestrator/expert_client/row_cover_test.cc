#include "orchestrator/expert_client/row_cover.h"

#include "gmock/gmock.h"

namespace moeserve {
namespace {

using ::testing::ElementsAre;

TEST(RowCoverTest, UsesFewestTargetsAndPrefersEarlierOnes) {
  const std::vector<ExpertMask> targets = {0x003, 0x03f, 0x0ff};
  const RowCover cover =
      CoverRows({{0, 0x00f}, {1, 0x0c3}, {2, 0x001}, {3, 0x303}}, targets);

  EXPECT_THAT(cover.by_target,
              ElementsAre(RowRequests{{2, 0x001}, {3, 0x003}},
                          RowRequests{{0, 0x00f}}, RowRequests{{1, 0x0c3}}));
  EXPECT_THAT(cover.uncovered, ElementsAre(RowRequest{3, 0x300}));
}

TEST(RowCoverTest, RequestsEachExpertOfSplitRowOnce) {
  const std::vector<ExpertMask> targets = {0b0011, 0b1110};

  EXPECT_THAT(CoverRows({{5, 0b1111}}, targets).by_target,
              ElementsAre(RowRequests{{5, 0b0001}}, RowRequests{{5, 0b1110}}));
}

TEST(RowCoverTest, CoversNothingWithoutTargets) {
  EXPECT_THAT(CoverRows({{0, 0xf}}, {}).uncovered,
              ElementsAre(RowRequest{0, 0xf}));
}

}  // namespace
}  // namespace moeserve
