#include "controller/control_plane.h"

#include <boost/json.hpp>

#include "base/status_testing.h"
#include "cli/admin/status_table.h"
#include "controller/cluster_status.h"
#include "controller/message_json.h"
#include "protocol/cluster/cluster_testing.h"
#include "protocol/cluster/expert_mask_fields.h"

namespace moeserve {
namespace {

using absl::StatusCode::kInvalidArgument;
using std::chrono_literals::operator""s;
using testing::ContainsRegex;

wire::Heartbeat MakeHeartbeat(wire::Role role, const std::string& address) {
  wire::Heartbeat heartbeat;
  heartbeat.mutable_member()->set_role(role);
  heartbeat.mutable_member()->set_address(address);
  heartbeat.mutable_member()->set_machine("machine");
  heartbeat.mutable_member()->set_thread_count(2);
  return heartbeat;
}

class ControlPlaneTest : public testing::Test {
 protected:
  void Connect(const wire::Heartbeat& heartbeat) {
    ASSERT_OK(control_plane_.HandleHeartbeat(heartbeat, now_));
  }

  // Returns the addresses that get a table.
  std::vector<std::string> Update(Duration delay = {}) {
    now_ += delay;
    for (OutgoingMessage& outgoing : control_plane_.Update(now_)) {
      if (outgoing.message.has_table()) return std::move(outgoing.addresses);
    }
    return {};
  }

  // Connects "orchestrator:1", whose table has all layers on "old:1".
  void ConnectRunningOrchestrator() {
    TableBuilder builder(/*layer_count=*/2, /*block_size=*/4);
    builder.AddReplicaToAllLayers(
        builder.AddMember(wire::ROLE_EXPERT_HOST, "old:1"), 1);
    const auto table = builder.Build();
    auto heartbeat = MakeHeartbeat(wire::ROLE_ORCHESTRATOR, "orchestrator:1");
    *heartbeat.mutable_table_version() = table->version();
    Connect(heartbeat);
    EXPECT_THAT(Update(), testing::IsEmpty());
    ASSERT_OK(control_plane_.HandleTable("orchestrator:1", *table, now_));
  }

  void ExpectRunningPlacement() {
    const LayerReplicas expected = {{"old:1", 0xff, 1}};
    EXPECT_THAT(control_plane_.placement(), testing::Each(expected));
    EXPECT_NE(control_plane_.membership().FindNode("old:1"), nullptr);
  }

  TimePoint now_ = TimePoint(3600s);
  ControlPlane control_plane_{{.layout = {.layer_count = 2,
                                          .expert_count = 8,
                                          .block_size = 4,
                                          .expert_bytes = 1'000'000}}};
};

TEST_F(ControlPlaneTest, PublishesCompleteTableInFirstUpdateAsLeader) {
  Connect(MakeHeartbeat(wire::ROLE_EXPERT_HOST, "host:1"));
  Connect(MakeHeartbeat(wire::ROLE_ORCHESTRATOR, "orchestrator:1"));
  EXPECT_THAT(Update(), testing::IsEmpty());

  control_plane_.StartLeading(1, now_);

  EXPECT_THAT(Update(), testing::ElementsAre("orchestrator:1"));
  for (const auto& layer : control_plane_.table().layers()) {
    ASSERT_EQ(layer.replicas_size(), 1);
    EXPECT_EQ(GetExperts(layer.replicas(0)), 0xff);
  }
  EXPECT_THAT(Update(1s), testing::IsEmpty());
}

TEST_F(ControlPlaneTest, StartsNoWorkerWhileNodesReconnectAfterAPartition) {
  int command_count = 0;
  ControlPlane control_plane(
      {.layout = {.layer_count = 2,
                  .expert_count = 8,
                  .block_size = 4,
                  .expert_bytes = 1'000'000}},
      {.machines = {"machine"},
       .provider = [&](WorkerAction, const std::string&) -> WorkerOperation {
         ++command_count;
         return [] { return absl::OkStatus(); };
       }});
  control_plane.StartLeading(1, now_);
  control_plane.Update(now_, /*may_manage_workers=*/false);
  control_plane.Update(now_ += 60s, /*may_manage_workers=*/false);

  control_plane.Update(now_ += 1s);
  control_plane.Update(now_ += 1s);
  EXPECT_EQ(command_count, 0);

  control_plane.Update(now_ += 1s);
  EXPECT_EQ(command_count, 1);
}

TEST_F(ControlPlaneTest, AdoptsRunningTableAlthoughANewNodeConnectsFirst) {
  control_plane_.StartLeading(2, now_);
  Connect(MakeHeartbeat(wire::ROLE_EXPERT_HOST, "new:1"));
  Update();

  ConnectRunningOrchestrator();

  EXPECT_THAT(Update(), testing::ElementsAre("orchestrator:1"));
  ExpectRunningPlacement();
}

TEST_F(ControlPlaneTest, AdoptsRunningTableAfterAPartition) {
  control_plane_.StartLeading(2, now_);
  Update(60s);

  ConnectRunningOrchestrator();

  EXPECT_THAT(Update(), testing::ElementsAre("orchestrator:1"));
  ExpectRunningPlacement();
}

TEST_F(ControlPlaneTest, KeepsUnreachableHostWhileAnOrchestratorReachesIt) {
  control_plane_.StartLeading(2, now_);
  ConnectRunningOrchestrator();
  auto heartbeat = MakeHeartbeat(wire::ROLE_ORCHESTRATOR, "orchestrator:1");
  heartbeat.mutable_orchestrator()->add_reachable_hosts("old:1");
  Connect(heartbeat);

  Update(3600s);
  ExpectRunningPlacement();

  Connect(MakeHeartbeat(wire::ROLE_ORCHESTRATOR, "orchestrator:1"));
  Update(601s);
  EXPECT_EQ(control_plane_.membership().FindNode("old:1"), nullptr);
}

TEST_F(ControlPlaneTest, StandbyKeepsHostThatOnlyTheLeaderReaches) {
  ConnectRunningOrchestrator();
  Update(3600s);

  control_plane_.StartLeading(2, now_);

  EXPECT_THAT(Update(), testing::ElementsAre("orchestrator:1"));
  ExpectRunningPlacement();
}

TEST_F(ControlPlaneTest, PrewarmsNothingForHeartbeatsThatWaitedDuringAPause) {
  control_plane_.StartLeading(1, now_);
  auto heartbeat = MakeHeartbeat(wire::ROLE_EXPERT_HOST, "host:1");
  heartbeat.mutable_expert_host()->set_idle_timeout_seconds(60);
  auto& layer = *heartbeat.mutable_expert_host()->add_layers();
  layer.add_expert_call_counts(0);
  const auto report_call = [&](double uptime_seconds) {
    heartbeat.set_uptime_seconds(uptime_seconds);
    layer.set_expert_call_counts(0, layer.expert_call_counts(0) + 1);
    Connect(heartbeat);
    return std::ranges::count_if(
        control_plane_.Update(now_), [](const OutgoingMessage& outgoing) {
          return outgoing.message.directive().prewarm_size() > 0;
        });
  };
  report_call(1);

  now_ += 100s;
  EXPECT_EQ(report_call(1.25), 0);
  EXPECT_EQ(report_call(1.5), 0);
  EXPECT_EQ(report_call(101), 1);
}

TEST_F(ControlPlaneTest, ListsLostNodeAsUnreachableAndRemovesItLater) {
  control_plane_.StartLeading(1, now_);
  Connect(MakeHeartbeat(wire::ROLE_ORCHESTRATOR, "orchestrator:1"));
  control_plane_.HandleDisconnect("orchestrator:1", now_);

  Update(1s);
  EXPECT_EQ(control_plane_.table().members(0).state(),
            wire::MEMBER_STATE_UNREACHABLE);
  Update(600s);
  EXPECT_EQ(control_plane_.table().members_size(), 0);
}

TEST_F(ControlPlaneTest, RejectsInvalidHeartbeats) {
  auto heartbeat = MakeHeartbeat(wire::ROLE_UNSPECIFIED, "node:1");
  EXPECT_THAT(control_plane_.HandleHeartbeat(heartbeat, now_),
              HasError(kInvalidArgument, "role"));

  heartbeat = MakeHeartbeat(wire::ROLE_EXPERT_HOST, "node:1");
  heartbeat.mutable_member()->set_thread_count(0);
  EXPECT_THAT(control_plane_.HandleHeartbeat(heartbeat, now_),
              HasError(kInvalidArgument, "thread_count"));
  EXPECT_THAT(control_plane_.membership().nodes(), testing::IsEmpty());
}

TEST_F(ControlPlaneTest, ReportsStatusAsJsonAndAsTable) {
  control_plane_.StartLeading(1, now_);
  auto host = MakeHeartbeat(wire::ROLE_EXPERT_HOST, "host:1");
  wire::ExpertHostReport& report = *host.mutable_expert_host();
  report.set_resident_bytes(4'000'000);
  report.set_expert_calls_total((uint64_t{1} << 60) + 1);
  SetResidentExperts(0xf0, *report.add_layers());
  Connect(host);
  for (const char* address : {"gateway:1", "gateway:2"}) {
    auto gateway = MakeHeartbeat(wire::ROLE_GATEWAY, address);
    wire::TenantReport& tenant = *gateway.mutable_gateway()->add_tenants();
    tenant.set_name("acme");
    tenant.set_throttled_requests_total(3);
    Connect(gateway);
  }
  Update();

  const std::string text =
      FormatMessageJson(MakeClusterStatus(control_plane_, now_));

  const boost::json::value json = boost::json::parse(text);
  EXPECT_EQ(json.at_pointer("/nodes/2/expert_host/expert_calls_total"),
            report.expert_calls_total());
  EXPECT_EQ(json.at_pointer("/tenants/0/throttled_requests_total"), 6);
  EXPECT_EQ(json.at_pointer("/blocks/0/replicas/0/state"), "absent");
  EXPECT_EQ(json.at_pointer("/blocks/1/replicas/0/state"), "warm");
  EXPECT_EQ(json.at_pointer("/blocks/1/resident_bytes"), 4'000'000);
  ASSERT_OK_AND_ASSIGN(const std::string table, FormatStatusTable(text));
  EXPECT_THAT(table, ContainsRegex("expert-host +host:1 +machine +active"));
  EXPECT_THAT(table, ContainsRegex("0 +0 +1/2 +4.0 MB +host:1"));
}

}  // namespace
}  // namespace moeserve
