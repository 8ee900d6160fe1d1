#include "gateway/tenant_reports.h"

#include <gtest/gtest.h>

namespace moeserve {
namespace {

TEST(TenantReportsTest, HeartbeatsCarryEachChangeOnceAndInBoundedPieces) {
  constexpr int kPieceCount = 50;
  TenantReports reports;
  for (int index = 0;
       index < kPieceCount * TenantReports::kMaxReportsPerHeartbeat; ++index) {
    reports.GetReport(std::to_string(index));
  }
  uint64_t version = 0;
  const auto make_report = [&] {
    wire::GatewayReport report;
    version = reports.AddChanges(version, report);
    return report;
  };
  for (int piece = 1; piece <= kPieceCount; ++piece) {
    const wire::GatewayReport report = make_report();
    EXPECT_EQ(report.tenants_size(), TenantReports::kMaxReportsPerHeartbeat);
    EXPECT_EQ(report.has_more_tenants(), piece < kPieceCount);
  }
  EXPECT_EQ(make_report().tenants_size(), 0);

  for (const int stream_count : {1, 2}) {
    reports.GetReport("7").set_stream_count(stream_count);
    reports.MarkChanged(reports.GetReport("7"));
  }

  const wire::GatewayReport report = make_report();
  ASSERT_EQ(report.tenants_size(), 1);
  EXPECT_EQ(report.tenants(0).stream_count(), 2);
  EXPECT_EQ(make_report().tenants_size(), 0);
}

}  // namespace
}  // namespace moeserve
