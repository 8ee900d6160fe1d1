#include "cli/up/sizing.h"

#include "gmock/gmock.h"

namespace moeserve {
namespace {

using ::testing::ElementsAre;

TEST(SizingTest, GivesEachEventLoopACoreOfItsOwn) {
  const CoreLayout layout = PlanCoreLayout({2, 3, 4, 5, 6, 7, 8, 9}, 1, 1, 1);

  EXPECT_THAT(layout.orchestrators[0], ElementsAre(2, 3, 4, 5, 6, 7, 8));
  EXPECT_THAT(layout.expert_hosts[0], ElementsAre(2, 3, 4, 5, 6, 7, 9));
  EXPECT_THAT(layout.other_cores, ElementsAre(2, 3, 4, 5, 6, 7));
}

TEST(SizingTest, GivesGatewayACoreOfItsOwnOnLargeMachine) {
  const CoreSet cores = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11};

  const CoreLayout layout = PlanCoreLayout(cores, 1, 1, 1);

  EXPECT_THAT(layout.gateway_cores, ElementsAre(9));
  EXPECT_EQ(*layout.other_cores.rbegin(), 8);
  EXPECT_THAT(layout.orchestrators[0],
              ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 8, 10));
  EXPECT_THAT(layout.expert_hosts[0],
              ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 8, 11));
  EXPECT_THAT(PlanCoreLayout(cores, 1, 1, 2).gateway_cores, ElementsAre());
}

TEST(SizingTest, SharesAllCoresOfASmallMachine) {
  const CoreLayout layout = PlanCoreLayout({0, 1}, 1, 3, 1);

  EXPECT_THAT(layout.orchestrators[0], ElementsAre(0, 1));
  EXPECT_THAT(layout.expert_hosts[1], ElementsAre(0));
  EXPECT_THAT(layout.expert_hosts[2], ElementsAre(1));
  EXPECT_THAT(layout.other_cores, ElementsAre(0, 1));
}

TEST(SizingTest, GivesSingleThreadedProcessesOneCoreEach) {
  const CoreLayout layout = PlanSingleThreadedLayout({0, 2, 4, 6, 8}, 2, 1);

  EXPECT_THAT(layout.orchestrators[1], ElementsAre(2));
  EXPECT_THAT(layout.expert_hosts[0], ElementsAre(4));
  EXPECT_THAT(layout.other_cores, ElementsAre(6, 8));
}

}  // namespace
}  // namespace moeserve
