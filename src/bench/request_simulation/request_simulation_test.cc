#include "bench/request_simulation/request_simulation.h"

#include "absl/base/config.h"
#include "gtest/gtest.h"

namespace moeserve::request_simulation {
namespace {

// The rarest required event occurs in about one seed of 60.
constexpr int kFullSampleSeedCount = 1000;
#ifdef ABSL_HAVE_ADDRESS_SANITIZER
constexpr int kSampleSeedCount = 200;
#else
constexpr int kSampleSeedCount = kFullSampleSeedCount;
#endif

// A sample without one of these would leave a promise unchecked.
constexpr const char* kRequiredEvents[] = {
    "body: 200 cancelled",
    "body: 200 completed",
    "body: 401 invalid_api_key",
    "body: 403 tenant_suspended",
    "body: 429 insufficient_quota",
    "body: 429 rate_limit_exceeded",
    "body: 503 ledger_unavailable",
    "calendar: month end",
    "cancel: 200 cancelled",
    "client: keyed array",
    "client: keyed repeat",
    "client: resume past the received tokens",
    "client: revoked key",
    "client: stall",
    "connection: client vanishes",
    "connection: partial body",
    "fault: gateway freeze",
    "fault: gateway kill",
    "fault: gateway loss",
    "fault: ledger outage",
    "ledger: bill in two months",
    "ledger: failed gateway_lost",
    "ledger: takeover of a failed request",
    "ledger: takeover of a running request",
    "ledger: tokens from a spool",
    "ledger: undone accept",
    "resume: choices",
    "resume: no output",
    "resume: prompt logprobs",
    "resume: schema",
    "stream: 200 cancelled",
    "stream: 200 completed",
    "stream: 200 insufficient_quota",
    "stream: 200 invalid_api_key",
    "stream: 200 request_superseded",
    "tenant: lowered cap",
};

TEST(RequestSimulationTest, SampleKeepsThePromisesAndHasEachKindOfEvent) {
  Coverage coverage;
  for (int seed = 1; seed <= kSampleSeedCount; ++seed) {
    const SeedResult result = SimulateSeed(seed);
    ASSERT_FALSE(result.violation.has_value()) << "seed " << seed << ":\n"
                                               << result.trace;
    for (const auto& [event, count] : result.coverage) coverage[event] += count;
  }
  if (kSampleSeedCount < kFullSampleSeedCount) return;
  for (const char* event : kRequiredEvents)
    EXPECT_GT(coverage[event], 0) << event;
}

TEST(RequestSimulationTest, RepeatsOfUndoneAcceptsKeepThePromises) {
  int undo_count = 0;
  for (int index = 0; index < kSampleSeedCount / 5; ++index) {
    SeedResult result = SimulateSeed(kFirstUndoSeed + index);
    ASSERT_FALSE(result.violation.has_value())
        << "seed " << kFirstUndoSeed + index << ":\n"
        << result.trace;
    undo_count += result.coverage["ledger: undone accept"];
  }
  EXPECT_GT(undo_count, kSampleSeedCount / 20);
}

TEST(RequestSimulationTest, SeedDeterminesTheTrace) {
  for (int seed = 1; seed <= kSampleSeedCount / 10; ++seed)
    ASSERT_EQ(SimulateSeed(seed).trace, SimulateSeed(seed).trace) << seed;
}

}  // namespace
}  // namespace moeserve::request_simulation
