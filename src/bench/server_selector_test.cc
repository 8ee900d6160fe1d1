#include "bench/server_selector.h"

#include "gmock/gmock.h"

namespace moeserve::bench {

namespace {

TEST(ServerSelectorTest, TenantKeepsItsServerWithinTheLoadBound) {
  ServerSelector selector(4, Routing::kTenant);
  for (int i = 0; i < 40; ++i) EXPECT_EQ(selector.AcquireServer(i), i % 4);
  std::vector<int> added_counts(4);

  for (int i = 0; i < 8; ++i) ++added_counts[selector.AcquireServer(2)];

  EXPECT_THAT(added_counts, testing::ElementsAre(0, 0, 5, 3));
}

TEST(ServerSelectorTest, LeastLoadedFollowsReleases) {
  ServerSelector selector(3, Routing::kLeastLoaded);
  for (int i = 0; i < 3; ++i) EXPECT_EQ(selector.AcquireServer(0), i);

  selector.ReleaseServer(1);

  EXPECT_EQ(selector.AcquireServer(0), 1);
}

}  // namespace

}  // namespace moeserve::bench
