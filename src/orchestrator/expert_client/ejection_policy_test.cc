#include "orchestrator/expert_client/ejection_policy.h"

#include <array>

#include "gmock/gmock.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr TimePoint kStart(1000s);

class EjectionPolicyTest : public testing::Test {
 protected:
  void RecordCalls(const std::array<Duration, 3>& latencies, TimePoint now) {
    for (int index = 0; index < 3 * 20; ++index) {
      scores_[index % 3].RecordLatency(latencies[index % 3], 2ms, now);
    }
  }

  std::vector<int> EjectHosts(TimePoint now) {
    return EjectOutliers(std::array{&scores_[0], &scores_[1], &scores_[2]},
                         now);
  }

  std::array<HostScore, 3> scores_;
};

TEST_F(EjectionPolicyTest, EjectsSlowHostForLongerAfterFailedProbation) {
  RecordCalls({1ms, 10ms, 1ms}, kStart);
  EXPECT_THAT(EjectHosts(kStart), ElementsAre(1));
  EXPECT_TRUE(scores_[1].IsEjected(kStart + 1s));
  EXPECT_FALSE(scores_[1].IsEjected(kStart + 2s));
  EXPECT_THAT(EjectHosts(kStart + 2s), IsEmpty());

  RecordCalls({1ms, 10ms, 1ms}, kStart + 2s);
  EXPECT_THAT(EjectHosts(kStart + 2s), ElementsAre(1));
  EXPECT_TRUE(scores_[1].IsEjected(kStart + 5s));

  RecordCalls({1ms, 1ms, 1ms}, kStart + 6s);
  EXPECT_THAT(EjectHosts(kStart + 6s), IsEmpty());
}

TEST_F(EjectionPolicyTest, KeepsHostsThatAreAllSlow) {
  RecordCalls({20ms, 30ms, 20ms}, kStart);

  EXPECT_THAT(EjectHosts(kStart), IsEmpty());
}

TEST_F(EjectionPolicyTest, KeepsHostAfterSingleLongCalls) {
  RecordCalls({1ms, 1ms, 1ms}, kStart);
  scores_[0].RecordLatency(1s, 2ms, kStart);
  scores_[0].RecordLatency(1s, 2ms, kStart);

  EXPECT_THAT(EjectHosts(kStart), IsEmpty());
}

TEST_F(EjectionPolicyTest, EjectsAtMostOneThirdForRepeatedStalls) {
  for (const Duration time : {0s, 1s, 2s}) {
    EXPECT_THAT(EjectHosts(kStart + time), IsEmpty());
    scores_[0].RecordStall(10ms, kStart + time);
    scores_[1].RecordStall(100ms, kStart + time);
    scores_[2].RecordStall(100ms, kStart + time);
  }

  EXPECT_THAT(EjectHosts(kStart + 2s), ElementsAre(1));
  EXPECT_THAT(EjectHosts(kStart + 3s), IsEmpty());
}

TEST_F(EjectionPolicyTest, KeepsOnlyHost) {
  for (int index = 0; index < 5; ++index) scores_[0].RecordStall(1s, kStart);

  EXPECT_THAT(EjectOutliers(std::array{&scores_[0]}, kStart), IsEmpty());
}

}  // namespace
}  // namespace moeserve
