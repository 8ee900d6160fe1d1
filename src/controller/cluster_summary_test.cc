#include "controller/cluster_summary.h"

#include <fmt/format.h>

#include "base/status_testing.h"
#include "controller/cluster_status.h"
#include "controller/message_json.h"

namespace moeserve {
namespace {

class ClusterSummaryTest : public testing::Test {
 protected:
  ClusterSummaryTest() { control_plane_.StartLeading(1, now_); }

  // Replaces any process with the same address.
  wire::Heartbeat& StartNode(wire::Role role, const std::string& machine) {
    const std::string address =
        fmt::format("{}:700{}", machine, static_cast<int>(role));
    wire::Heartbeat& heartbeat = heartbeats_[address];
    heartbeat.Clear();
    heartbeat.set_process_id(++process_count_);
    heartbeat.mutable_member()->set_role(role);
    heartbeat.mutable_member()->set_address(address);
    heartbeat.mutable_member()->set_machine(machine);
    heartbeat.mutable_member()->set_thread_count(4);
    return heartbeat;
  }

  wire::GatewayReport& StartGateway(const std::string& machine) {
    return *StartNode(wire::ROLE_GATEWAY, machine).mutable_gateway();
  }

  void KillNode(const std::string& address) {
    heartbeats_.erase(address);
    control_plane_.HandleDisconnect(address, now_);
  }

  // Sends heartbeats once a second, and returns the summary at the end.
  wire::ClusterSummary AdvanceSeconds(int seconds) {
    for (int second = 0; second < seconds; ++second) {
      now_ += std::chrono::seconds(1);
      for (auto& [address, heartbeat] : heartbeats_) {
        heartbeat.set_uptime_seconds(heartbeat.uptime_seconds() + 1);
        EXPECT_OK(control_plane_.HandleHeartbeat(heartbeat, now_));
      }
      window_.UpdateSnapshots();
      control_plane_.Update(now_);
    }
    return MakeClusterSummary(MakeClusterStatus(control_plane_, now_), window_);
  }

  TimePoint now_{std::chrono::hours(1)};
  int process_count_ = 0;
  std::map<std::string, wire::Heartbeat> heartbeats_;
  ControlPlane control_plane_{{.layout = {.layer_count = 24,
                                          .expert_count = 64,
                                          .block_size = 8,
                                          .expert_bytes = 1'000'000}}};
  TrafficWindow window_{control_plane_.membership()};
};

TEST_F(ClusterSummaryTest, SumsRecentRatesOverGateways) {
  wire::GatewayReport& first = StartGateway("first");
  wire::GatewayReport& second = StartGateway("second");
  first.set_refused_requests_total(1000);  // Before this controller started.
  first.add_tenants()->set_name("idle");
  first.mutable_tenants(0)->set_throttled_requests_total(1000);
  AdvanceSeconds(1);
  for (wire::GatewayReport* gateway : {&first, &second}) {
    gateway->set_refused_requests_total(gateway->refused_requests_total() + 8);
    gateway->mutable_verdicts()->set_good_total(4);
    gateway->mutable_verdicts()->set_late_gaps_total(8);
    wire::TenantReport& tenant = *gateway->add_tenants();
    tenant.set_name("flooding");
    tenant.set_throttled_requests_total(20);
  }

  wire::ClusterSummary summary = AdvanceSeconds(4);

  EXPECT_EQ(summary.traffic().refused_per_second(), 4);
  EXPECT_EQ(summary.traffic().good_fraction(), 0.2);
  ASSERT_EQ(summary.tenants_size(), 1);
  EXPECT_EQ(summary.tenants(0).name(), "flooding");
  EXPECT_EQ(summary.tenants(0).throttled_per_second(), 10);
  summary = AdvanceSeconds(6);
  EXPECT_FALSE(summary.traffic().has_good_fraction());
  EXPECT_EQ(summary.tenants_size(), 0);
}

TEST_F(ClusterSummaryTest, KeepsTheTenantsThatAHeartbeatOmits) {
  const auto report_tenant = [](wire::GatewayReport& gateway, const char* name,
                                int accepted_count) {
    gateway.clear_tenants();
    wire::TenantReport& tenant = *gateway.add_tenants();
    tenant.set_name(name);
    tenant.set_accepted_requests_total(accepted_count);
    tenant.set_stream_count(1);
  };
  const auto& sums = control_plane_.membership().tenants().sums();
  wire::GatewayReport& first = StartGateway("first");
  report_tenant(StartGateway("second"), "early", 100);
  report_tenant(first, "early", 1000);
  first.set_has_more_tenants(true);
  AdvanceSeconds(1);
  report_tenant(first, "late", 2000);  // Also older than this controller.
  first.set_has_more_tenants(false);
  EXPECT_EQ(AdvanceSeconds(1).tenants(1).accepted_per_second(), 0);
  report_tenant(first, "late", 2006);
  AdvanceSeconds(1);
  first.clear_tenants();

  const wire::ClusterSummary summary = AdvanceSeconds(1);

  EXPECT_EQ(summary.tenants(0).stream_count(), 2);
  EXPECT_EQ(summary.tenants(1).accepted_per_second(), 2);
  EXPECT_EQ(sums.at("early").accepted_requests_total(), 1100);
  KillNode("first:7001");
  EXPECT_EQ(sums.at("early").accepted_requests_total(), 1100);
  EXPECT_EQ(sums.at("early").stream_count(), 1);
  StartGateway("first");
  AdvanceSeconds(1);
  EXPECT_EQ(sums.at("early").accepted_requests_total(), 100);
  EXPECT_FALSE(sums.contains("late"));
}

TEST_F(ClusterSummaryTest, OmitsTheCountersOfDeadProcesses) {
  for (const char* machine : {"killed", "restarted"}) {
    wire::GatewayReport& gateway = StartGateway(machine);
    gateway.set_stream_count(7);
    gateway.set_accepted_requests_total(100);
  }
  EXPECT_EQ(AdvanceSeconds(1).traffic().stream_count(), 14);

  KillNode("killed:7001");
  StartGateway("restarted");
  const wire::ClusterSummary summary = AdvanceSeconds(3);

  EXPECT_EQ(summary.traffic().stream_count(), 0);
  EXPECT_EQ(summary.traffic().accepted_per_second(), 0);
  EXPECT_EQ(summary.nodes(0).stale_seconds(), 3);
  EXPECT_FALSE(summary.nodes(0).has_stream_count());
}

TEST_F(ClusterSummaryTest, RatesAreIncompleteOnlyAfterTheControllersStart) {
  wire::GatewayReport& gateway = StartGateway("first");
  EXPECT_TRUE(AdvanceSeconds(1).traffic().is_incomplete());
  EXPECT_FALSE(AdvanceSeconds(1).traffic().is_incomplete());

  StartGateway("second");
  control_plane_.HandleDisconnect("first:7001", now_);
  window_.UpdateSnapshots();
  gateway.set_accepted_requests_total(10);
  const wire::ClusterSummary summary = AdvanceSeconds(1);

  EXPECT_FALSE(summary.traffic().is_incomplete());
  EXPECT_EQ(summary.traffic().accepted_per_second(), 5);
}

TEST_F(ClusterSummaryTest, ListsAFailedProcessFor30SecondsAfterItsRestart) {
  StartGateway("drained");
  heartbeats_["drained:7001"].mutable_member()->set_state(
      wire::MEMBER_STATE_DRAINING);
  StartGateway("killed");
  AdvanceSeconds(1);
  StartGateway("drained");
  StartGateway("killed");

  const wire::ClusterSummary summary = AdvanceSeconds(3);

  EXPECT_FALSE(summary.nodes(0).has_restart_age_seconds());
  EXPECT_EQ(summary.nodes(1).restart_age_seconds(), 2);
  EXPECT_FALSE(AdvanceSeconds(30).nodes(1).has_restart_age_seconds());
}

TEST_F(ClusterSummaryTest, CallRatesAreCompleteSoonAfterTheControllersStart) {
  wire::LayerReport& report = *StartNode(wire::ROLE_EXPERT_HOST, "worker")
                                   .mutable_expert_host()
                                   ->add_layers();
  report.add_expert_call_counts(1000);
  AdvanceSeconds(1);
  std::vector<double> rates;
  for (int second = 0; second < 20; ++second) {
    report.set_expert_call_counts(0, report.expert_call_counts(0) + 100);
    rates.push_back(AdvanceSeconds(1).layers(0).expert_calls_per_second(0));
  }

  EXPECT_GT(rates.back(), 70);
  EXPECT_NEAR(rates.front(), rates.back(), 1);
}

TEST_F(ClusterSummaryTest, OmitsTheMemoryOfANodeWithoutAHeartbeat) {
  wire::ClusterStatus status;
  wire::NodeStatus& node = *status.add_nodes();
  node.set_state("active");
  node.mutable_expert_host();
  EXPECT_FALSE(MakeClusterSummary(status, window_).nodes(0).has_memory_bytes());

  node.set_uptime_seconds(1);
  EXPECT_TRUE(MakeClusterSummary(status, window_).nodes(0).has_memory_bytes());
}

TEST_F(ClusterSummaryTest, StaysSmallWith200MachinesAnd400Tenants) {
  std::vector<wire::ExpertHostReport*> hosts;
  for (int index = 0; index < 200; ++index) {
    const std::string machine = fmt::format("worker-{}", index);
    StartNode(wire::ROLE_ORCHESTRATOR, machine)
        .mutable_orchestrator()
        ->set_session_count(150);
    hosts.push_back(
        StartNode(wire::ROLE_EXPERT_HOST, machine).mutable_expert_host());
  }
  for (int index = 0; index < 16; ++index) {
    wire::GatewayReport& gateway =
        StartGateway(fmt::format("gateway-{}", index));
    for (int tenant = 0; tenant < 400; ++tenant) {
      gateway.add_tenants()->set_name(fmt::format("tenant-{}", tenant));
      gateway.mutable_tenants(tenant)->set_stream_count(5);
    }
  }
  AdvanceSeconds(1);
  for (wire::ExpertHostReport* host : hosts) {
    for (int layer = 0; layer < 24; ++layer) {
      wire::LayerReport& report = *host->add_layers();
      report.set_layer(layer);
      report.mutable_expert_call_counts()->Resize(64, 7);
    }
    host->mutable_layers(3)->set_expert_call_counts(9, 70);
  }

  const wire::ClusterSummary summary = AdvanceSeconds(2);

  const size_t byte_count = FormatMessageJson(summary).size();
  RecordProperty("summary_bytes", std::to_string(byte_count));
  EXPECT_LT(byte_count, 160'000);
  EXPECT_EQ(summary.nodes_size(), 416);
  EXPECT_EQ(summary.tenants_size(), 400);
  ASSERT_EQ(summary.hottest_experts_size(), 10);
  EXPECT_EQ(summary.hottest_experts(0).layer(), 3);
  EXPECT_EQ(summary.hottest_experts(0).expert(), 9);
  EXPECT_GT(summary.hottest_experts(0).replicas_size(), 0);
}

}  // namespace
}  // namespace moeserve
