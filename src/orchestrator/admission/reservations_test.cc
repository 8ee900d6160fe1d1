#include "orchestrator/admission/reservations.h"

#include <random>

#include "gtest/gtest-spi.h"
#include "orchestrator/scheduling/planner_testing.h"

namespace moeserve {
namespace {

using ReservationsTest = PlannerFixture;

TEST_F(ReservationsTest, PreemptsOnlyIfThatAdmitsTheWaitingSequence) {
  std::mt19937 random(1);
  std::vector<std::shared_ptr<Sequence>> admitted;
  int preemption_count = 0;
  int refusal_count = 0;
  Reservations reservations(kv_cache_, [&](Sequence& victim) {
    ++preemption_count;
    reservations.RemoveLoad(victim);
    std::erase_if(admitted,
                  [&](const auto& entry) { return entry.get() == &victim; });
  });

  for (int step = 0; step < 5000; ++step) {
    const auto sequence =
        MakeSequence({.tenant = static_cast<TenantId>(random() % 6)},
                     1 + random() % (step % 2 == 0 ? 200 : 8000));
    const int previous_count = preemption_count;
    if (reservations.TryAdmit(sequence) == Reservations::Result::kReserved) {
      sequence->state = Sequence::State::kDecoding;
      admitted.push_back(sequence);
      continue;
    }
    ASSERT_EQ(preemption_count, previous_count) << "step=" << step;
    ++refusal_count;
    const auto finished = admitted.begin() + random() % admitted.size();
    reservations.RemoveLoad(**finished);
    admitted.erase(finished);
  }

  EXPECT_GT(preemption_count, 100);
  EXPECT_GT(refusal_count, 100);
}

class TimeSliceTest : public PlannerFixture {
 protected:
  bool TryStartStream(const std::shared_ptr<Sequence>& sequence) {
    if (reservations_.TryAdmit(sequence) != Reservations::Result::kReserved)
      return false;
    sequence->state = Sequence::State::kDecoding;
    streams_.push_back(sequence);
    return true;
  }

  void FillMemoryWithSmallTenants() {
    TenantId tenant = 1;
    while (TryStartStream(MakeSequence({.tenant = tenant}, 800))) ++tenant;
  }

  std::vector<std::shared_ptr<Sequence>> streams_;
  std::vector<TenantId> preempted_tenants_;
  Reservations reservations_{
      kv_cache_, [this](Sequence& victim) {
        preempted_tenants_.push_back(victim.request.tenant);
        reservations_.RemoveLoad(victim);
        std::erase_if(streams_, [&](const auto& entry) {
          return entry.get() == &victim;
        });
      }};
  // Of tenant 0. It needs a quarter of the memory.
  const std::shared_ptr<Sequence> long_replay_ =
      MakeSequence({.is_recovery = true}, 8000);
};

TEST_F(TimeSliceTest, LongReplayPreemptsItsTenantsShortStreamAndThenOthers) {
  ASSERT_TRUE(TryStartStream(MakeSequence({}, 1100)));
  FillMemoryWithSmallTenants();

  ASSERT_TRUE(reservations_.TryPreemptForReplay(*long_replay_));

  EXPECT_EQ(preempted_tenants_.at(0), 0);
  EXPECT_TRUE(TryStartStream(long_replay_));
}

TEST_F(TimeSliceTest, SmallTenantsReplayReturnsAfterALargeTenantsTimeSlice) {
  FillMemoryWithSmallTenants();
  ASSERT_TRUE(reservations_.TryPreemptForReplay(*long_replay_));
  ASSERT_TRUE(TryStartStream(long_replay_));
  const auto small_replay = MakeSequence(
      {.tenant = preempted_tenants_.at(0), .is_recovery = true}, 800);
  ASSERT_FALSE(TryStartStream(small_replay));

  long_replay_->tokens.resize(long_replay_->min_preemption_token_count);

  EXPECT_EQ(reservations_.TryAdmit(small_replay),
            Reservations::Result::kPending);
  EXPECT_EQ(preempted_tenants_.back(), 0);
}

// A known issue in README.md, so the failure is expected.
TEST_F(TimeSliceTest, KnownIssueLargeTenantsReplayPreemptsSmallTenants) {
  FillMemoryWithSmallTenants();

  reservations_.TryPreemptForReplay(*long_replay_);

  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(preempted_tenants_.empty()),
                          "preempted_tenants_");
}

}  // namespace
}  // namespace moeserve
