#include "gateway/body_scheduler.h"

#include "gtest/gtest.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

class BodySchedulerTest : public testing::Test {
 protected:
  static BodyJob MakeJob(const Tenant& tenant, size_t body_size = 58'000) {
    return {
        .tenant = tenant, .body_size = body_size, .precedes_first_token = true};
  }

  void AddJobs(const Tenant& tenant, int count) {
    for (int i = 0; i < count; ++i) scheduler_.AddJob(MakeJob(tenant), now_);
  }

  // Returns the tenant whose job ran, or 0.
  TenantId RunJob(Priority priority, Duration cpu_time, bool is_paid) {
    const std::optional<BodyJob> job = scheduler_.TakeJob(priority, now_);
    if (!job) return 0;
    now_ += cpu_time;
    scheduler_.RecordCpuTime(job->tenant, cpu_time, is_paid, now_);
    return job->tenant.id;
  }

  const Tenant flooding_{.id = 1, .expert_calls_per_second = 100};
  const Tenant other_{.id = 2, .weight = 3};
  BodyScheduler scheduler_;
  TimePoint now_;
};

TEST_F(BodySchedulerTest, RunsNewTenantAheadOfBacklog) {
  AddJobs(flooding_, 64);
  RunJob(Priority::kUrgent, 1ms, /*is_paid=*/true);
  AddJobs(other_, 1);

  EXPECT_EQ(RunJob(Priority::kUrgent, 1ms, /*is_paid=*/true), other_.id);
}

TEST_F(BodySchedulerTest, DividesTimeByWeightWhateverRanUncontended) {
  scheduler_.RecordCpuTime(other_, 100s, /*is_paid=*/true, now_);
  AddJobs(flooding_, 40);
  AddJobs(other_, 40);

  int other_count = 0;
  for (int i = 0; i < 40; ++i) {
    other_count +=
        RunJob(Priority::kUrgent, 15ms, /*is_paid=*/true) == other_.id;
  }

  EXPECT_NEAR(other_count, 30, 1);
}

TEST_F(BodySchedulerTest, MovesQueuedJobsToBackgroundAfterUnpaidWork) {
  AddJobs(flooding_, 64);
  EXPECT_TRUE(scheduler_.CanRunInline(MakeJob(flooding_, 100), now_));

  RunJob(Priority::kUrgent, 15ms, /*is_paid=*/false);

  EXPECT_FALSE(scheduler_.CanRunInline(MakeJob(flooding_, 100), now_));
  EXPECT_TRUE(scheduler_.CanRunInline(MakeJob(other_, 100), now_));
  EXPECT_FALSE(scheduler_.TakeJob(Priority::kUrgent, now_));
  EXPECT_TRUE(scheduler_.TakeJob(Priority::kBackground, now_));
  EXPECT_TRUE(scheduler_.TakeJob(Priority::kUrgent, now_ + 2s));
}

TEST_F(BodySchedulerTest, RunsLargeBodiesAndOtherEndpointsInBackground) {
  scheduler_.AddJob(MakeJob(flooding_, 100'000), now_);
  scheduler_.AddJob({.tenant = other_, .body_size = 2000}, now_);

  EXPECT_FALSE(scheduler_.TakeJob(Priority::kUrgent, now_));
  EXPECT_TRUE(scheduler_.TakeJob(Priority::kBackground, now_));
  EXPECT_TRUE(scheduler_.TakeJob(Priority::kBackground, now_));
}

TEST_F(BodySchedulerTest, LimitsClosedLoopFloodInCpuTimeAndRefusals) {
  AddJobs(flooding_, 64);
  int run_count = 0;
  int refusal_count = 0;
  for (const TimePoint end_time = now_ + 110s; now_ < end_time;) {
    if (RunJob(Priority::kUrgent, 10ms, /*is_paid=*/false) != 0 ||
        RunJob(Priority::kBackground, 10ms, /*is_paid=*/false) != 0) {
      ++run_count;
      AddJobs(flooding_, 1);
      continue;
    }
    now_ = scheduler_.GetWakeTime(now_).value();
    const int expired_count = scheduler_.TakeExpiredJobs(now_).size();
    refusal_count += expired_count;
    AddJobs(flooding_, expired_count);
  }

  EXPECT_NEAR(run_count, 60, 2);  // 0.5% of 110 s and of the 10 s burst.
  EXPECT_NEAR(refusal_count, 64 * 110 / 2.0, 100);
}

TEST_F(BodySchedulerTest, KeepsCapacityBesideManyFloodingTenants) {
  for (TenantId id = 10; id < 26; ++id) {
    while (scheduler_.HasCapacity(id)) AddJobs({.id = id}, 1);
  }

  EXPECT_TRUE(scheduler_.HasCapacity(other_.id));
}

}  // namespace
}  // namespace moeserve
