#include "orchestrator/admission/admission_policy.h"
#include "orchestrator/scheduling/planner_testing.h"

namespace moeserve {
namespace {

class DecodePlannerTest : public PlannerFixture {
 protected:
  void AddStreams(TenantId tenant, int stream_count,
                  double stream_fraction = 0) {
    for (int index = 0; index < stream_count; ++index) {
      auto sequence = MakeSequence(
          {.tenant = tenant, .tenant_stream_fraction = stream_fraction}, 1000);
      sequence->scheduled_count = 999;
      decode_planner_.AddSequence(std::move(sequence), now_);
    }
    decode_planner_.UpdatePlan();
  }

  static int CountStreams(const std::vector<std::shared_ptr<Sequence>>& cohort,
                          TenantId tenant) {
    return std::ranges::count(cohort, tenant, [](const auto& sequence) {
      return sequence->request.tenant;
    });
  }
};

TEST_F(DecodePlannerTest, SplitsCohortOnlyToMeetTheGapLimit) {
  options_.gap_limit = std::chrono::milliseconds(120);
  TrainModel(/*round_trip_seconds=*/0.003);
  AddStreams(0, 100);
  EXPECT_EQ(decode_planner_.UpdatePlan().cohort_count, 1);

  AddStreams(0, 250);

  EXPECT_EQ(decode_planner_.UpdatePlan().cohort_count, 2);
}

TEST_F(DecodePlannerTest, FeasibilityCountsContextLength) {
  TrainModel();

  EXPECT_TRUE(decode_planner_.IsFeasible({250, 250 * 200}));
  EXPECT_FALSE(decode_planner_.IsFeasible({250, 250 * 4000}));
}

TEST_F(DecodePlannerTest, ServesStreamsIfRoundTripsAloneExceedTheLimit) {
  TrainModel(/*round_trip_seconds=*/0.003);

  EXPECT_TRUE(decode_planner_.IsFeasible(kTrainingLoad));
}

TEST_F(DecodePlannerTest, RaisesTheLimitOnlyIfRemoteRoundTripsStayAboveIt) {
  constexpr double kLongRoundTripSeconds = 0.003;
  RecordRemotePasses(40, kTrainingLoad, kLongRoundTripSeconds);
  EXPECT_FALSE(decode_planner_.IsFeasible(kTrainingLoad));

  RecordRemotePasses(10, kTrainingLoad, kLongRoundTripSeconds);
  EXPECT_TRUE(decode_planner_.IsFeasible(kTrainingLoad));

  RecordRemotePasses(40, kTrainingLoad, /*round_trip_seconds=*/0.001);
  // After an idle period, the next samples replace the means.
  cost_model_.ExpireSamples();
  cost_model_.ExpireSamples();
  RecordRemotePasses(40, kTrainingLoad, kLongRoundTripSeconds);
  EXPECT_FALSE(decode_planner_.IsFeasible(kTrainingLoad));
}

TEST_F(DecodePlannerTest, LatestLaunchesKeepTheMeanGapWithinTheLimit) {
  TrainModel();
  AddStreams(0, 1);
  const TimePoint start_time = now_;

  for (int position = 1; position < 90; ++position) {
    now_ = decode_planner_.GetLaunchTime(/*is_paced=*/true);
    auto cohort = decode_planner_.TakeCohort(now_);
    now_ += FromSeconds(decode_planner_.UpdatePlan().pass_seconds);
    decode_planner_.AddSequence(cohort.at(0), now_);
  }

  EXPECT_LT(now_ - start_time, 89 * options_.gap_limit);
  EXPECT_GT(now_ - start_time, 80 * options_.gap_limit);
}

TEST_F(DecodePlannerTest, SlowsTenantOverItsShareOnlyForAnother) {
  TrainModel();
  AddStreams(0, 600);
  for (auto& sequence : decode_planner_.TakeCohort(now_)) {
    decode_planner_.RemoveSequence(*sequence);
  }
  EXPECT_TRUE(decode_planner_.empty());
  AddStreams(0, 600);
  AddStreams(1, 10);

  const auto cohort = decode_planner_.TakeCohort(now_);

  EXPECT_EQ(CountStreams(cohort, 1), 10);
  EXPECT_GT(CountStreams(cohort, 0), 200);
  const AdmissionPolicy policy(cost_model_, decode_planner_, fair_queue_,
                               /*reserved_load=*/{}, /*max_position_count=*/1e6,
                               config_.context_length);
  EXPECT_EQ(policy.CheckTenant(*fair_queue_.GetAccount(0, 1)),
            AdmissionPolicy::Verdict::kDecodingFull);
  EXPECT_EQ(policy.CheckTenant(*fair_queue_.GetAccount(1, 1)),
            AdmissionPolicy::Verdict::kFeasible);
  EXPECT_TRUE(decode_planner_.IsFeasible(RowLoad{1, 1000} * cohort.size()));
}

TEST_F(DecodePlannerTest, DoesNotSlowSmallTenantThatRoutingConcentrates) {
  TrainModel();
  AddStreams(0, 600, /*stream_fraction=*/0.05);
  AddStreams(1, 10);

  decode_planner_.TakeCohort(now_);
  EXPECT_FALSE(decode_planner_.IsSlowed(*fair_queue_.GetAccount(0, 1)));

  AddStreams(0, 1, /*stream_fraction=*/0.9);
  decode_planner_.TakeCohort(now_);
  EXPECT_TRUE(decode_planner_.IsSlowed(*fair_queue_.GetAccount(0, 1)));
}

TEST_F(DecodePlannerTest, FullCohortLeavesTheStreamsWithTheMostSlackOnce) {
  options_.gap_limit = std::chrono::milliseconds(120);
  TrainModel(/*round_trip_seconds=*/0.003);
  AddStreams(0, 100);
  const auto first_cohort = decode_planner_.TakeCohort(now_);
  now_ += std::chrono::milliseconds(90);
  for (const auto& sequence : first_cohort)
    decode_planner_.AddSequence(sequence, now_);
  for (const TenantId tenant : {1, 2, 3, 4, 5}) AddStreams(tenant, 50);
  ASSERT_EQ(decode_planner_.UpdatePlan().cohort_count, 2);

  const auto second_cohort = decode_planner_.TakeCohort(now_);
  now_ += std::chrono::milliseconds(130);
  for (const auto& sequence : second_cohort)
    decode_planner_.AddSequence(sequence, now_);

  EXPECT_LE(second_cohort.size(), 1.1 * 350 / 2);
  EXPECT_EQ(CountStreams(second_cohort, 0), 0);
  EXPECT_EQ(CountStreams(decode_planner_.TakeCohort(now_), 0), 100);
}

TEST_F(DecodePlannerTest, SlowsStreamsForFewPromptsButNotForAFlood) {
  TrainModel();
  AddStreams(0, 250);
  const auto large_account = fair_queue_.GetAccount(0, 1);
  const auto other_account = fair_queue_.GetAccount(1, 1);

  other_account->prompt_load = RowLoad::FromRange(0, 1000) * 8;
  decode_planner_.TakeCohort(now_);
  EXPECT_TRUE(decode_planner_.IsSlowed(*large_account));

  decode_planner_.set_is_overloaded(true);
  decode_planner_.TakeCohort(now_);
  EXPECT_FALSE(decode_planner_.IsSlowed(*large_account));

  decode_planner_.set_is_overloaded(false);
  other_account->prompt_load = RowLoad::FromRange(0, 1000) * 30;
  decode_planner_.TakeCohort(now_);
  EXPECT_FALSE(decode_planner_.IsSlowed(*large_account));
}

}  // namespace
}  // namespace moeserve
