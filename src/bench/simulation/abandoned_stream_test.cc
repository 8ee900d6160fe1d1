// A conversation that continues on any gateway after an abandoned stream.

#include <deque>
#include <random>
#include <utility>

#include "bench/simulation/scenario_testing.h"
#include "gtest/gtest-spi.h"
#include "model/generator/presets.h"
#include "protocol/session/page_hash.h"

namespace moeserve::simulation {
namespace {

// Two groups of gateways. A few reports to all of them spend a ReportBudget.
constexpr int kGatewayCount = 24;
constexpr int kWorkerCount = 42;
constexpr int kPromptLength = 3 * kHashedPageTokenCount;
constexpr int kConversationCount = 400;
constexpr double kArrivalIntervalSeconds = 0.005;

struct Turn {
  bench::RequestRecord record;
  AdmissionRecord admission;
  bool has_next_turn = false;
};

// Each client closes its stream at the first token, and extends its prompt
// after `delay_s`. Returns the number of prompts that are computed again.
int CountRecomputedPrompts(double delay_s) {
  std::deque<Turn> first_turns;
  std::deque<Turn> next_turns;
  EventQueue events(/*seed=*/1);
  const TimePoint start_time = Clock::now() + std::chrono::seconds(5);
  const ModelConfig config = GetPresetConfig("standard").value();
  SimulatedCluster cluster(events,
                           {.layout = Layout::kBothRoles,
                            .machine_count = kWorkerCount + kGatewayCount + 1,
                            .gateway_count = kGatewayCount},
                           config, start_time);
  const auto schedule_turn = [&](Turn& turn, std::vector<TokenId> prompt,
                                 size_t prompt_length, double arrival_s) {
    std::uniform_int_distribution<TokenId> draw_token(100, 8000);
    while (prompt.size() < prompt_length)
      prompt.push_back(draw_token(events.random()));
    turn.record.request = {.arrival_s = arrival_s,
                           .prompt = std::move(prompt),
                           .max_tokens = 100,
                           .cancel_after_tokens = 1};
    cluster.ScheduleRequest({{&turn.record, &turn.admission}},
                            /*tenant_weight=*/1);
  };
  for (int index = 0; index < kConversationCount; ++index) {
    schedule_turn(first_turns.emplace_back(), {}, kPromptLength,
                  kArrivalIntervalSeconds * index);
  }
  events.RunUntil(start_time);
  while (cluster.HasUnfinishedRequest()) {
    events.RunUntil(Clock::now() + std::chrono::milliseconds(1));
    for (Turn& first : first_turns) {
      if (first.record.outcome != bench::Outcome::kCancelled ||
          std::exchange(first.has_next_turn, true)) {
        continue;
      }
      schedule_turn(next_turns.emplace_back(), first.record.request.prompt,
                    kPromptLength + 8, first.record.end_time_s + delay_s);
    }
  }
  int admitted_count = 0;
  int recomputed_count = 0;
  for (const Turn& turn : next_turns) {
    if (!turn.record.usage) continue;
    ++admitted_count;
    recomputed_count += turn.record.usage->cached_tokens < kPromptLength;
  }
  EXPECT_GE(admitted_count, kConversationCount / 2);
  return recomputed_count;
}

using AbandonedStreamTest = LongSimulationTest;

// A strict expected failure. The ledger decides the bill, which is not
// affected.
TEST_F(AbandonedStreamTest, KnownIssueNextTurnFindsThePromptOnAnyGateway) {
  const int recomputed_count = CountRecomputedPrompts(/*delay_s=*/0.05);

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(recomputed_count, 0), "recomputed_count");
}

}  // namespace
}  // namespace moeserve::simulation
