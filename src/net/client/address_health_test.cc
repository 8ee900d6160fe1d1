#include "net/client/address_health.h"

#include "gtest/gtest.h"

namespace moeserve {
namespace {

constexpr TimePoint kFailureTime;
constexpr TimePoint kRetryTime = kFailureTime + AddressHealth::kRetryInterval;

TEST(AddressHealthTest, RetriesFailedAddressOncePerIntervalUntilItSucceeds) {
  AddressHealth health;
  health.RecordAttempt(2, /*has_succeeded=*/false, kFailureTime);

  EXPECT_EQ(health.SelectAddress(2, 3, kFailureTime), 0);
  EXPECT_EQ(health.SelectAddress(2, 3, kRetryTime), 2);
  EXPECT_EQ(health.SelectAddress(2, 3, kRetryTime), 1);
  health.RecordAttempt(2, /*has_succeeded=*/true, kRetryTime);
  EXPECT_EQ(health.SelectAddress(2, 3, kRetryTime), 2);
}

TEST(AddressHealthTest, SelectsFailedAddressIfThereIsNoOther) {
  AddressHealth health;
  health.RecordAttempt(0, /*has_succeeded=*/false, kFailureTime);

  EXPECT_EQ(health.SelectAddress(7, 1, kFailureTime), 0);
}

}  // namespace
}  // namespace moeserve
