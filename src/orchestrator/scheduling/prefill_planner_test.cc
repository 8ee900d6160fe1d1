#include "orchestrator/scheduling/planner_testing.h"

namespace moeserve {
namespace {

class PrefillPlannerTest : public PlannerFixture {
 protected:
  static constexpr RowLoad kInFlightLoad = {2000, 2'000'000};

  PrefillPlannerTest() { TrainModel(); }

  static bool AdmitAny(const Sequence& /*sequence*/) { return true; }

  std::shared_ptr<Sequence> AddPrompt(SequenceRequest request, int prompt_size,
                                      bool should_redirect = false) {
    auto sequence = MakeSequence(std::move(request), prompt_size);
    sequence->deadline =
        prefill_planner_.ComputeDeadline(sequence->request, now_);
    sequence->account->prompt_load += sequence->GetUnscheduledLoad();
    prefill_planner_.AddSequence(sequence, should_redirect);
    prefill_planner_.UpdatePlan();
    return sequence;
  }

  std::shared_ptr<Sequence> SelectSequence(
      RowLoad in_flight_load = kInFlightLoad) {
    return prefill_planner_.SelectSequence(AdmitAny, in_flight_load, now_);
  }

  int CountExpired() {
    return prefill_planner_.ListExpiredSequences(AdmitAny, kInFlightLoad, now_)
        .size();
  }
};

TEST_F(PrefillPlannerTest, ShortPromptOfBusiestTenantPassesLongOneIfBothFit) {
  AddPrompt({.tenant = 0}, 3000);
  const auto short_prompt = AddPrompt({.tenant = 1}, 500);
  fair_queue_.RecordService(*short_prompt->account, 100);

  EXPECT_EQ(SelectSequence(), short_prompt);
}

TEST_F(PrefillPlannerTest, SelectionReadsABoundedPartOfALongQueueAndServesAll) {
  constexpr int kReplayCount = 3000;
  for (int index = 0; index < kReplayCount; ++index)
    AddPrompt({.tenant = index % 2, .reason = wire::START_REASON_RECOVERY}, 10);
  EXPECT_EQ(prefill_planner_.committed_position_count(), 10 * kReplayCount);
  const auto other_prompt = AddPrompt({.tenant = 2}, 10);
  EXPECT_EQ(prefill_planner_.SelectSequence(
                [&](const Sequence& sequence) {
                  return &sequence == other_prompt.get();
                },
                {}, now_),
            other_prompt);

  for (int index = 0; index <= kReplayCount; ++index) {
    int read_count = 0;
    const auto sequence = prefill_planner_.SelectSequence(
        [&](const Sequence& /*sequence*/) { return ++read_count > 0; }, {},
        now_);
    ASSERT_NE(sequence, nullptr);
    ASSERT_LE(read_count, 1536);
    sequence->TransitionTo(Sequence::State::kReleased);
    prefill_planner_.UpdatePlan();
  }

  EXPECT_EQ(prefill_planner_.queued_seconds(), 0);
  EXPECT_EQ(prefill_planner_.committed_position_count(), 0);
}

TEST_F(PrefillPlannerTest, FollowsDeadlinesInBurstAndFairSharesInOverload) {
  const auto short_prompt = AddPrompt({.tenant = 0}, 100);
  fair_queue_.RecordService(*short_prompt->account, 100);
  now_ += std::chrono::milliseconds(300);
  for (int tenant = 1; tenant < 100; ++tenant)
    AddPrompt({.tenant = tenant}, 1000);
  EXPECT_EQ(SelectSequence(), short_prompt);

  for (int index = 0; index < 100; ++index) prefill_planner_.RecordRefusal();
  EXPECT_NE(SelectSequence(), short_prompt);

  for (int index = 0; index < 100; ++index) prefill_planner_.RecordAdmission();
  EXPECT_EQ(SelectSequence(), short_prompt);
}

TEST_F(PrefillPlannerTest, BurstGivesUpOneLongPromptForSeveralShortOnes) {
  const auto long_prompt = AddPrompt({.tenant = 0}, 1000);
  now_ += std::chrono::milliseconds(200);
  AddPrompt({.tenant = 1}, 300);
  EXPECT_EQ(SelectSequence(), long_prompt);

  for (int tenant = 2; tenant < 300; ++tenant)
    AddPrompt({.tenant = tenant}, 300);

  EXPECT_NE(SelectSequence(), long_prompt);
}

TEST_F(PrefillPlannerTest, AdmissionOfAnArrayCancelsTheRedirectOfItsPrompts) {
  const auto first = AddPrompt({.group_id = 1}, 100);
  const auto second = AddPrompt({.group_id = 1}, 100, /*should_redirect=*/true);
  first->state = Sequence::State::kPrefilling;

  prefill_planner_.CommitGroup(1);

  first->state = Sequence::State::kDecoding;
  prefill_planner_.UpdatePlan();
  EXPECT_EQ(SelectSequence(), second);
}

TEST_F(PrefillPlannerTest, LatePromptOfAnAdmittedArrayDoesNotExpire) {
  auto first = AddPrompt({.group_id = 1}, 100);
  first->state = Sequence::State::kPrefilling;
  prefill_planner_.CommitGroup(1);
  first->state = Sequence::State::kDecoding;

  const auto second = AddPrompt({.group_id = 1}, 100, /*should_redirect=*/true);
  now_ += std::chrono::seconds(10);

  EXPECT_EQ(CountExpired(), 0);
  EXPECT_EQ(SelectSequence(), second);
  first.reset();
  AddPrompt({.group_id = 1}, 100, /*should_redirect=*/true);
  EXPECT_EQ(CountExpired(), 1);
}

TEST_F(PrefillPlannerTest, OverloadLimitsOnlyTheWaitOfLaterPrompts) {
  AddPrompt({}, 4000);
  for (int index = 0; index < 100; ++index) prefill_planner_.RecordRefusal();
  AddPrompt({}, 4000);

  now_ += std::chrono::seconds(1);

  EXPECT_EQ(CountExpired(), 1);
}

TEST_F(PrefillPlannerTest, GatewayStartsARemoteOverloadThatAdmissionsEnd) {
  AddPrompt({.is_cluster_overloaded = true}, 100);
  EXPECT_FALSE(prefill_planner_.IsOverloaded());
  RecordRemotePasses(20, kTrainingLoad, /*round_trip_seconds=*/0.001);
  AddPrompt({.is_cluster_overloaded = true}, 100);
  prefill_planner_.RecordAdmission();
  EXPECT_TRUE(prefill_planner_.IsOverloaded());
  EXPECT_TRUE(prefill_planner_.IsSeverelyOverloaded());

  for (int index = 0; index < 10; ++index) prefill_planner_.RecordAdmission();

  EXPECT_FALSE(prefill_planner_.IsOverloaded());
}

TEST_F(PrefillPlannerTest, RemoteOverloadReservesTimeButLetsAPromptWait) {
  RecordRemotePasses(20, kTrainingLoad, /*round_trip_seconds=*/0.001);
  for (const int limit_ms : {1000, 500}) {
    options_.first_token_limit = std::chrono::milliseconds(limit_ms);
    const auto sequence = AddPrompt({.is_cluster_overloaded = true}, 500);
    const Duration slack =
        options_.first_token_limit -
        prefill_planner_.PredictPrefillTime(sequence->GetUnscheduledLoad());
    const Duration max_wait_time =
        std::max(options_.first_token_limit / 10,
                 slack - options_.first_token_limit * 15 / 100);
    ASSERT_GT(slack, max_wait_time + std::chrono::milliseconds(2));

    now_ += max_wait_time - std::chrono::milliseconds(1);
    EXPECT_EQ(CountExpired(), 0);
    now_ += std::chrono::milliseconds(2);
    EXPECT_EQ(CountExpired(), 1);
    sequence->state = Sequence::State::kReleased;
  }
}

TEST_F(PrefillPlannerTest, SmallTenantPassesBacklogOfAnother) {
  for (int index = 0; index < 100; ++index) AddPrompt({.tenant = 0}, 500);
  fair_queue_.RecordAdmission(*SelectSequence()->account, /*is_replay=*/false,
                              0.05);

  const auto small = AddPrompt({.tenant = 1}, 500);

  EXPECT_EQ(SelectSequence(), small);
}

TEST_F(PrefillPlannerTest, SharesByWeightRegardlessOfOfferedRate) {
  for (int index = 0; index < 1500; ++index) {
    const int weight = index % 3 == 0 ? 3 : 1;
    AddPrompt({.tenant = weight}, 1000)->account->weight = weight;
  }
  int heavy_count = 0;

  for (int index = 0; index < 500; ++index) {
    const std::shared_ptr<Sequence> sequence = SelectSequence();
    fair_queue_.RecordAdmission(
        *sequence->account, /*is_replay=*/false,
        prefill_planner_.GetServiceSeconds(sequence->GetUnscheduledLoad()));
    sequence->state = Sequence::State::kReleased;
    // The first admissions use up the burst credits, which are equal.
    heavy_count += index >= 100 && sequence->account->weight == 3;
  }

  EXPECT_NEAR(heavy_count, 300, 2);
}

TEST_F(PrefillPlannerTest, AdmittedPromptWithoutSlackIsNotPassed) {
  const auto admitted = AddPrompt({.tenant = 0}, 500);
  admitted->state = Sequence::State::kPrefilling;
  fair_queue_.RecordService(*admitted->account, 100);
  now_ += std::chrono::milliseconds(900);

  AddPrompt({.tenant = 1}, 500);

  EXPECT_EQ(SelectSequence(), admitted);
}

TEST_F(PrefillPlannerTest, RequestWaitsWhileItCanMeetItsDeadline) {
  for (int index = 0; index < 100; ++index) AddPrompt({}, 500);
  AddPrompt({.reason = wire::START_REASON_RECOVERY}, 500);

  now_ += std::chrono::milliseconds(500);
  EXPECT_EQ(CountExpired(), 0);
  now_ += std::chrono::milliseconds(500);
  EXPECT_EQ(CountExpired(), 100);
}

TEST_F(PrefillPlannerTest, ReplaysGoFirstUntilTheirTenantHasUsedItsCredit) {
  const auto request = AddPrompt({.tenant = 0}, 500);
  const auto replay = AddPrompt({.tenant = 1,
                                 .reason = wire::START_REASON_RECOVERY,
                                 .wait_time = std::chrono::seconds(2)},
                                500);
  fair_queue_.RecordAdmission(*replay->account, /*is_replay=*/true, 2);
  EXPECT_EQ(SelectSequence(), replay);

  fair_queue_.RecordAdmission(*replay->account, /*is_replay=*/true, 2);

  EXPECT_EQ(SelectSequence(), request);
}

TEST_F(PrefillPlannerTest, FloodingTenantWaitsForOtherPrefillButDoesNotStarve) {
  const auto deferred = AddPrompt({.is_tenant_flooding = true}, 500);

  EXPECT_EQ(SelectSequence(), nullptr);
  EXPECT_EQ(SelectSequence(/*in_flight_load=*/{}), deferred);
  now_ += std::chrono::seconds(4);
  EXPECT_EQ(SelectSequence(), deferred);
}

TEST_F(PrefillPlannerTest, ReplayOfFloodingTenantIsNotDeferred) {
  SequenceRequest request{.reason = wire::START_REASON_RECOVERY};
  request.known_tokens = {900};
  request.is_tenant_flooding = true;
  const auto replay = AddPrompt(request, 500);

  EXPECT_EQ(SelectSequence(), replay);
  EXPECT_FALSE(
      prefill_planner_.ShouldYield(*replay, RowLoad::FromRange(0, 512)));
}

TEST_F(PrefillPlannerTest, OnlyFloodingTenantYieldsWithinACohort) {
  const auto flooding = AddPrompt({.is_tenant_flooding = true}, 3000);
  const auto ordinary = AddPrompt({}, 3000);
  const RowLoad large_load = RowLoad::FromRange(0, 512);

  EXPECT_FALSE(
      prefill_planner_.ShouldYield(*flooding, RowLoad::FromRange(0, 64)));
  EXPECT_TRUE(prefill_planner_.ShouldYield(*flooding, large_load));
  EXPECT_FALSE(prefill_planner_.ShouldYield(*ordinary, large_load));
}

TEST_F(PrefillPlannerTest, SmallPromptIsBacklogOnceItQueuesBehindDecoding) {
  const RowLoad load = RowLoad::FromRange(0, 100);
  prefill_planner_.UpdatePlan();
  EXPECT_FALSE(prefill_planner_.HasBacklog(load));

  LayerSample sample = MakeSample(load);
  sample.latency += std::chrono::milliseconds(15);
  for (int index = 0; index < 100; ++index) {
    cost_model_.RecordLayer(Priority::kBackground, sample);
  }

  EXPECT_TRUE(prefill_planner_.HasBacklog(load));
  EXPECT_FALSE(prefill_planner_.HasBacklog({}));
}

TEST_F(PrefillPlannerTest, ReplayThatWaitsForMemoryCommitsNoPositions) {
  const auto replay =
      MakeSequence({.reason = wire::START_REASON_RECOVERY}, 3000);
  prefill_planner_.AddSequence(replay, /*should_redirect=*/false);
  prefill_planner_.UpdatePlan();
  ASSERT_EQ(prefill_planner_.committed_position_count(), 3000);

  replay->account->is_waiting_for_memory = true;
  prefill_planner_.UpdatePlan();

  EXPECT_EQ(prefill_planner_.committed_position_count(), 0);
}

}  // namespace
}  // namespace moeserve
