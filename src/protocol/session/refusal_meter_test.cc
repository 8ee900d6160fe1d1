#include "protocol/session/refusal_meter.h"

#include "gtest/gtest.h"

namespace moeserve {
namespace {

class RefusalMeterTest : public testing::Test {
 protected:
  // Returns the refused fraction afterwards. The rates are per second.
  double OfferLoad(double seconds, double admitted_rate, double refused_rate) {
    constexpr double kStepSeconds = 0.125;
    for (int step = 0; step < seconds / kStepSeconds; ++step) {
      meter_.AdvanceTime(now_ += FromSeconds(kStepSeconds));
      meter_.RecordOffer(admitted_rate * kStepSeconds, /*is_refused=*/false);
      meter_.RecordOffer(refused_rate * kStepSeconds, /*is_refused=*/true);
    }
    return meter_.GetRefusedFraction();
  }

  TimePoint now_;
  RefusalMeter meter_;
};

TEST_F(RefusalMeterTest, AveragesBurstOverSeveralSeconds) {
  EXPECT_EQ(OfferLoad(30, 100, 0), 0);

  EXPECT_NEAR(OfferLoad(0.5, 100, 100), 0.09, 0.01);
}

TEST_F(RefusalMeterTest, ForgetsFivefoldOverloadWithinTenSeconds) {
  EXPECT_NEAR(OfferLoad(30, 100, 400), 0.8, 0.01);

  EXPECT_LT(OfferLoad(10, 70, 0), 0.02);
}

}  // namespace
}  // namespace moeserve
