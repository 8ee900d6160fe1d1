#include "bench/scenarios/replica_tracker.h"

#include "gmock/gmock.h"

namespace moeserve::bench {

namespace {

// Host "a" serves the block throughout.
ServerSnapshot BuildSnapshot(double time_s, const char* state, double share) {
  const json::array replicas = {
      json::object{{"host", "a"}, {"share", 1 - share}, {"state", "warm"}},
      json::object{{"host", "b"}, {"share", share}, {"state", state}}};
  json::array blocks;
  blocks.push_back(json::object{{"replicas", replicas}});
  return {time_s, json::object{{"blocks", blocks}}};
}

TEST(ReplicaTrackerTest, DetectsReloadsChangesAndPrematureReplicas) {
  ReplicaTracker tracker;
  tracker.AddSnapshot(BuildSnapshot(0, "absent", 0));
  tracker.AddSnapshot(BuildSnapshot(1, "loading", 0));
  tracker.AddSnapshot(BuildSnapshot(2, "warm", 0.5));
  EXPECT_EQ(tracker.stats().min_reload_interval_s, INFINITY);
  EXPECT_EQ(tracker.stats().premature_replica_count, 0);

  tracker.AddSnapshot(BuildSnapshot(3, "absent", 0.5));
  tracker.AddSnapshot(BuildSnapshot(9, "loading", 0.5));

  EXPECT_EQ(tracker.stats().min_reload_interval_s, 8);
  EXPECT_EQ(tracker.stats().premature_replica_count, 1);
  EXPECT_EQ(tracker.stats().max_copy_count, 2);
  EXPECT_EQ(tracker.stats().copy_count, 2);
  EXPECT_EQ(tracker.stats().loading_server_count, 1);
  EXPECT_THAT(tracker.stats().placement_change_counts,
              testing::ElementsAre(testing::Pair(2, 1)));
}

}  // namespace

}  // namespace moeserve::bench
