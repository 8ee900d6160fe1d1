#include "bench/conversation_planner.h"

#include "gtest/gtest.h"

namespace moeserve::bench {
namespace {

Trace GenerateMultiTurnTrace(double duration_s, Shard shard = {}) {
  return Workload(GetNamedWorkloads().at("multi-turn"), /*seed=*/1)
      .GenerateTrace(/*rate=*/20, duration_s, /*trace_index=*/0, shard);
}

TEST(ConversationPlannerTest, TurnsFollowTheirRepliesAndFitTheContext) {
  const Trace trace = GenerateMultiTurnTrace(300);
  std::map<int64_t, const TraceRequest*> last_turns;
  std::map<int64_t, size_t> token_counts;

  for (const TraceRequest& request : trace) {
    EXPECT_LE(token_counts[request.conversation] +=
              request.prompt.size() + request.max_tokens,
              4096);
    if (const TraceRequest* previous =
            std::exchange(last_turns[request.conversation], &request)) {
      EXPECT_EQ(request.tenant, previous->tenant);
      EXPECT_GT(request.arrival_s,
                previous->arrival_s + 1 + 0.05 * previous->max_tokens);
    }
  }

  EXPECT_NEAR(trace.size(), 6000, 400);
  EXPECT_GT(trace.size(), 2.5 * last_turns.size());
}

TEST(ConversationPlannerTest, ShardsHoldWholeConversations) {
  Trace merged;
  for (int index = 0; index < 3; ++index) {
    const Trace shard = GenerateMultiTurnTrace(40, {index, 3});
    for (const TraceRequest& request : shard) {
      EXPECT_EQ(request.conversation % 3, index);
    }
    MergeTraces(merged, shard, 0);
    EXPECT_EQ(ParseTrace(FormatTrace(shard))->back().conversation,
              shard.back().conversation);
  }

  EXPECT_TRUE(merged == GenerateMultiTurnTrace(40));
}

}  // namespace
}  // namespace moeserve::bench
