#include "protocol/cluster/cluster_agent.h"

#include <optional>
#include <vector>

#include "base/status_testing.h"
#include "protocol/cluster/cluster_testing.h"
#include "protocol/cluster/fake_controller_testing.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""s;
using testing::ElementsAre;

constexpr char kAddress[] = "127.0.0.1:1";

class ClusterAgentTest : public testing::Test {
 protected:
  ClusterAgentTest() {
    NodeOptions options{.cluster_secret = "secret"};
    for (auto& controller : controllers_) {
      controller.emplace(controller_loop_, ConnectionOptions{"secret", 1});
      options.controllers.push_back(controller->GetEndpoint());
    }
    runtime_ = NodeRuntime::Create(options, 1).value();
    ClusterAgent::Handlers handlers{
        .fill_heartbeat =
            [](wire::Heartbeat& heartbeat) {
              heartbeat.mutable_orchestrator()->set_session_count(7);
            },
        .on_table =
            [this](const auto& table) {
              table_epochs_.push_back(table->version().epoch());
            },
        .on_directive =
            [this](const wire::HostDirective& directive) {
              directive_block_sizes_.push_back(directive.block_size());
            }};
    agent_.emplace(*runtime_,
                   ClusterAgent::Identity{wire::ROLE_ORCHESTRATOR, kAddress},
                   handlers);
    RunUntil([this] {
      return !controllers_[0]->heartbeats().empty() &&
             !controllers_[1]->heartbeats().empty();
    });
  }

  void RunUntil(const std::function<bool()>& is_done) {
    const TimePoint deadline = Clock::now() + 30s;
    while (!is_done()) {
      ASSERT_LT(Clock::now(), deadline);
      controller_loop_.poll();
      runtime_->event_loop().run_one_for(std::chrono::milliseconds(1));
    }
  }

  void PublishTable(int controller, uint64_t epoch) {
    TableBuilder builder(/*layer_count=*/1, /*block_size=*/4);
    builder.table().mutable_version()->set_epoch(epoch);
    controllers_[controller]->PublishTable(*builder.Build());
  }

  void SendDirective(int controller, int block_size) {
    wire::ControllerMessage message;
    message.mutable_directive()->set_block_size(block_size);
    controllers_[controller]->Broadcast(message);
  }

  absl::StatusOr<std::string> FetchStatus() {
    std::optional<absl::StatusOr<std::string>> result;
    agent_->FetchStatus(wire::STATUS_VIEW_FULL,
                        [&](auto json) { result = std::move(json); });
    RunUntil([&] { return result.has_value(); });
    return result.value_or(absl::UnknownError("no callback"));
  }

  boost::asio::io_context controller_loop_;
  std::optional<FakeController> controllers_[2];
  std::unique_ptr<NodeRuntime> runtime_;
  std::optional<ClusterAgent> agent_;
  std::vector<uint64_t> table_epochs_;
  std::vector<int> directive_block_sizes_;
};

TEST_F(ClusterAgentTest, SendsReportToAllControllers) {
  for (const auto& controller : controllers_) {
    const wire::Heartbeat& heartbeat = controller->heartbeats().at(kAddress);
    EXPECT_EQ(heartbeat.orchestrator().session_count(), 7);
    EXPECT_EQ(heartbeat.member().role(), wire::ROLE_ORCHESTRATOR);
  }
}

TEST_F(ClusterAgentTest, SkipsHeartbeatsBehindAnUnsentOneAndLosesNoChange) {
  int tick_count = 0;
  std::vector<uint64_t> versions;
  const ClusterAgent::Handlers handlers{
      .fill_heartbeat = [&](wire::Heartbeat& /*heartbeat*/) { ++tick_count; },
      .add_changes =
          [&](uint64_t version, wire::Heartbeat& heartbeat) {
            versions.push_back(version);
            heartbeat.set_release(std::string(8 << 20, 'x'));
            return version + 1;
          }};
  controllers_[1].reset();
  agent_.emplace(*runtime_,
                 ClusterAgent::Identity{wire::ROLE_GATEWAY, kAddress},
                 handlers);
  RunUntil([&] { return !versions.empty(); });

  // The controller reads nothing. Its connection closes after 6 ticks.
  while (tick_count < 5 && !agent_->ListConnections().empty()) {
    runtime_->event_loop().run_one();
  }

  EXPECT_THAT(versions, testing::AnyOf(ElementsAre(0), ElementsAre(0, 1)));
  agent_.reset();
}

TEST_F(ClusterAgentTest, IgnoresTablesAndDirectivesOfSupersededLeader) {
  PublishTable(/*controller=*/1, /*epoch=*/5);
  RunUntil([this] { return !table_epochs_.empty(); });

  PublishTable(/*controller=*/0, /*epoch=*/4);
  SendDirective(/*controller=*/0, /*block_size=*/4);
  PublishTable(/*controller=*/0, /*epoch=*/6);
  SendDirective(/*controller=*/0, /*block_size=*/6);
  RunUntil([this] { return !directive_block_sizes_.empty(); });

  EXPECT_THAT(table_epochs_, ElementsAre(5, 6));
  EXPECT_THAT(directive_block_sizes_, ElementsAre(6));
}

TEST_F(ClusterAgentTest, KeepsTableAndFailsStatusWithoutControllers) {
  PublishTable(/*controller=*/0, /*epoch=*/2);
  RunUntil([this] { return agent_->table() != nullptr; });
  EXPECT_EQ(FetchStatus().value_or(""), FakeController::kStatusJson);

  for (auto& controller : controllers_) controller.reset();

  EXPECT_THAT(FetchStatus(),
              HasError(absl::StatusCode::kUnavailable, "no controller"));
  EXPECT_EQ(agent_->table()->version().epoch(), 2);
}

TEST_F(ClusterAgentTest, CompletesDrainWhenLeaderConfirms) {
  bool is_drained = false;
  agent_->StartDrain(3600s, [&] { is_drained = true; });

  RunUntil([&] { return is_drained; });

  EXPECT_EQ(controllers_[0]->heartbeats().at(kAddress).member().state(),
            wire::MEMBER_STATE_DRAINING);
}

TEST_F(ClusterAgentTest, CompletesDrainWithoutLeader) {
  for (auto& controller : controllers_) controller.reset();
  int completion_count = 0;
  agent_->StartDrain(3600s, [&] { ++completion_count; });

  RunUntil([&] { return completion_count > 0; });

  EXPECT_EQ(completion_count, 1);
}

}  // namespace
}  // namespace moeserve
