#include "orchestrator/admission/admission_policy.h"

#include "gtest/gtest.h"
#include "orchestrator/scheduling/planner_testing.h"

namespace moeserve {
namespace {

class SlowStreamAdmissionTest : public PlannerFixture {
 protected:
  // Returns the verdict beside one stream whose layers take 2.5 ms.
  AdmissionPolicy::Verdict GetVerdict(Duration expert_time) {
    constexpr RowLoad kLoad = {1, 100};
    LayerSample sample = MakeSample(kLoad);
    sample.call.expert_count = 4;
    sample.call.compute_time = expert_time;
    sample.latency = std::chrono::microseconds(2500);
    for (int index = 0; index < 2000; ++index) {
      cost_model_.RecordLayer(Priority::kUrgent, sample);
    }
    return AdmissionPolicy(cost_model_, decode_planner_, fair_queue_, kLoad,
                           /*max_position_count=*/1e6, config_.context_length)
        .verdict();
  }
};

TEST_F(SlowStreamAdmissionTest, AdmitsIfTheStreamOnlyWaitsForCores) {
  EXPECT_EQ(GetVerdict(std::chrono::microseconds(50)),
            AdmissionPolicy::Verdict::kFeasible);
}

TEST_F(SlowStreamAdmissionTest, RefusesIfItsExpertsTakeMuchOfThePeriod) {
  EXPECT_EQ(GetVerdict(std::chrono::milliseconds(1)),
            AdmissionPolicy::Verdict::kDecodingFull);
}

}  // namespace
}  // namespace moeserve
