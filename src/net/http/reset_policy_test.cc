#include "net/http/reset_policy.h"

#include "gtest/gtest.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""ms;
using Action = ResetPolicy::Action;

constexpr TimePoint kStartTime;
constexpr TcpSenderState kClosedWindow;

TcpSenderState MakeInFlightState(Duration time_since_transmission,
                                 uint32_t retransmission_count = 2) {
  return {.has_segments_in_flight = true,
          .is_window_open = true,
          .time_since_transmission = time_since_transmission,
          .retransmission_timeout = 800ms,
          .retransmission_count = retransmission_count};
}

TEST(ResetPolicyTest, ResetsAfterDroppingSegmentsForTheGracePeriod) {
  ResetPolicy policy;

  EXPECT_EQ(policy.ChooseAction(kClosedWindow, kStartTime),
            Action::kDropSegments);
  EXPECT_EQ(policy.ChooseAction(kClosedWindow, kStartTime + 19ms),
            Action::kWait);
  EXPECT_EQ(policy.ChooseAction(kClosedWindow, kStartTime + 20ms),
            Action::kReset);
}

TEST(ResetPolicyTest, WaitsForPacedBytesInAnOpenWindow) {
  EXPECT_EQ(ResetPolicy().ChooseAction({.is_window_open = true}, kStartTime),
            Action::kWait);
}

TEST(ResetPolicyTest, ResetsOnlyBetweenRetransmissions) {
  const auto choose_action = [](Duration time_since_transmission) {
    return ResetPolicy().ChooseAction(
        MakeInFlightState(time_since_transmission), kStartTime);
  };

  EXPECT_EQ(choose_action(399ms), Action::kWait);
  EXPECT_EQ(choose_action(400ms), Action::kDropSegments);
  EXPECT_EQ(choose_action(600ms), Action::kDropSegments);
  EXPECT_EQ(choose_action(601ms), Action::kWait);
}

TEST(ResetPolicyTest, WaitsForTheAcknowledgementOfADistantClient) {
  const auto choose_action = [](Duration time_since_transmission) {
    TcpSenderState state = MakeInFlightState(time_since_transmission);
    state.round_trip_time = 900ms;
    state.round_trip_deviation = 25ms;
    state.retransmission_timeout = 2200ms;
    return ResetPolicy().ChooseAction(state, kStartTime);
  };

  EXPECT_EQ(choose_action(1199ms), Action::kWait);
  EXPECT_EQ(choose_action(1200ms), Action::kDropSegments);
}

TEST(ResetPolicyTest, WaitsForARetransmissionAfterDroppingAnAcknowledgement) {
  ResetPolicy policy;
  policy.ChooseAction(kClosedWindow, kStartTime);

  EXPECT_EQ(policy.ChooseAction(MakeInFlightState(20ms), kStartTime + 20ms),
            Action::kAcceptSegments);
  EXPECT_EQ(policy.ChooseAction(MakeInFlightState(500ms), kStartTime + 500ms),
            Action::kWait);
  EXPECT_EQ(
      policy.ChooseAction(MakeInFlightState(500ms, 3), kStartTime + 1300ms),
      Action::kDropSegments);
}

}  // namespace
}  // namespace moeserve
