#include "orchestrator/admission/reservations.h"

#include <random>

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

}  // namespace
}  // namespace moeserve
