#include "ledger_member/rules/sizing_rule.h"

#include "gtest/gtest.h"

namespace moeserve::ledger_member {
namespace {

constexpr uint64_t kGibibyte = uint64_t{1} << 30;

TEST(SizingRuleTest, LeavesMostOfSmallHostFree) {
  const auto parameters = ComputeSizeParameters(3 * kGibibyte, 8 * kGibibyte);

  EXPECT_EQ(parameters.at("shared_buffers"), "512MB");
  EXPECT_EQ(parameters.at("max_wal_size"), "2048MB");
  EXPECT_EQ(parameters.at("max_slot_wal_keep_size"), "2048MB");
}

TEST(SizingRuleTest, ScalesOnlyRetainedWalOnLargeHost) {
  const auto parameters =
      ComputeSizeParameters(256 * kGibibyte, 8192 * kGibibyte);

  EXPECT_EQ(parameters.at("shared_buffers"), "4096MB");
  EXPECT_EQ(parameters.at("max_wal_size"), "16384MB");
  EXPECT_EQ(parameters.at("max_slot_wal_keep_size"), "1048576MB");
}

}  // namespace
}  // namespace moeserve::ledger_member
