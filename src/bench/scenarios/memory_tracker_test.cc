#include "bench/scenarios/memory_tracker.h"

#include <fmt/format.h>

#include "gtest/gtest.h"

namespace moeserve::bench {

namespace {

TEST(MemoryTrackerTest, OraclesHoldOnlyCalledExperts) {
  MemoryTracker tracker(/*idle_timeout_s=*/3);

  // The first of two experts of 1 GB is called once, between 1 s and 2 s.
  for (int second = 0; second <= 10; ++second) {
    tracker.AddSnapshot({static_cast<double>(second),
                         json::parse(fmt::format(
                             R"({{"expert_count":2,"model_expert_bytes":2e9,)"
                             R"("layers":[{{"expert_call_counts":[{},7]}}]}})",
                             second >= 2 ? 1 : 0)),
                         {{"gateway", {.resident_bytes = 5e9}}}});
  }

  EXPECT_EQ(tracker.totals().oracle_gb_seconds, 1);
  EXPECT_EQ(tracker.totals().timeout_oracle_gb_seconds, 3);
  EXPECT_EQ(tracker.totals().process_gb_seconds, 50);
}

}  // namespace

}  // namespace moeserve::bench
