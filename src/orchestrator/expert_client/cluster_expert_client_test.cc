#include "orchestrator/expert_client/cluster_expert_client.h"

#include <array>
#include <deque>
#include <optional>
#include <set>

#include "base/status_testing.h"
#include "base/temporary_directory_testing.h"
#include "expert_host/expert_host_testing.h"
#include "gtest/gtest.h"
#include "net/rpc/event_loop_testing.h"
#include "net/rpc/rpc_server.h"
#include "protocol/cluster/cluster_testing.h"
#include "protocol/cluster/expert_mask_fields.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""h;
using std::chrono_literals::operator""ms;

// Time-based defenses are off unless a test turns them on, so that counts are
// exact on a loaded machine.
constexpr ExpertClientOptions kQuietOptions{.suspect_timeout = 1h,
                                            .enable_hedging = false,
                                            .enable_latency_routing = false,

                                            .enable_cold_prefetch = false};

class ClusterExpertClientTest : public testing::Test {
 protected:
  struct TrackedBatch : ExpertBatch {
    int completed_row_count = 0;
    std::vector<bool> is_row_complete;
    absl::Status status;
  };

  // Returns the member index, which is also the index in `hosts_`.
  template <typename... Arguments>
  int AddHost(const Arguments&... arguments) {
    return table_.AddMember(
        wire::ROLE_EXPERT_HOST,
        hosts_.emplace_back(std::in_place, arguments...)->address());
  }

  void StartClient() {
    client_.emplace(*runtime_, config_, options_);
    client_->UpdateTable(table_.table());
  }

  void WaitUntil(const std::function<bool()>& condition) {
    ASSERT_TRUE(RunUntil(runtime_->event_loop(), condition));
  }

  void CheckRow(TrackedBatch& batch, int row_index) {
    EXPECT_FALSE(batch.is_row_complete[row_index]);
    batch.is_row_complete[row_index] = true;
    ++batch.completed_row_count;
    const ExpertInput input =
        ExpertRowLayout(config_).GetInput(batch.inputs.data(), row_index);
    const ExpertResult& result = batch.results[row_index];
    std::string output(QuantizedVector::GetByteSize(config_.hidden_size), 0);
    if (result.combined != nullptr) {
      std::memcpy(output.data(), result.combined, output.size());
    } else {
      CombineExpertOutputs(config_.hidden_size,
                           std::span(result.outputs).first(input.gates.size()),
                           input.gates,
                           reinterpret_cast<QuantizedVector*>(output.data()));
    }
    EXPECT_EQ(output, ComputeExpectedOutput(batch.layer, input));
  }

  std::shared_ptr<TrackedBatch> StartBatch(int layer, int row_count,
                                           ExpertMask experts = kAllExperts) {
    auto batch = std::make_shared<TrackedBatch>();
    batch->layer = layer;
    batch->priority =
        row_count < 100 ? Priority::kUrgent : Priority::kBackground;
    batch->row_count = row_count;
    batch->inputs = MakeRandomInputs(config_, row_count, experts, random_);
    batch->is_row_complete.resize(row_count);
    client_->CallExperts(
        batch, {[this, batch](std::span<const int> row_indices) {
                  for (const int index : row_indices) CheckRow(*batch, index);
                },
                [batch](const absl::Status& error) { batch->status = error; }});
    return batch;
  }

  absl::Status WaitForBatch(const std::shared_ptr<TrackedBatch>& batch) {
    WaitUntil([&] {
      return batch->completed_row_count == batch->row_count ||
             !batch->status.ok();
    });
    return batch->status;
  }

  void RunBatch(int layer, int row_count, ExpertMask experts = kAllExperts) {
    EXPECT_OK(WaitForBatch(StartBatch(layer, row_count, experts)));
  }

  wire::OrchestratorReport GetClientReport() const {
    wire::OrchestratorReport report;
    client_->FillReport(report);
    return report;
  }

  uint64_t CountExecutedCalls(int host_index) {
    return hosts_[host_index]->GetReport().expert_calls_total();
  }

  void PrewarmFirstLayer(int host_index) {
    wire::HostDirective directive;
    directive.set_block_size(4);
    SetExperts(kAllExperts, *directive.add_prewarm());
    hosts_[host_index]->ApplyDirective(directive);
    WaitUntil([&] {
      return GetLoadingExperts(hosts_[host_index]->GetReport().layers(0)) == 0;
    });
  }

  const ExpertStore& store_ = GetTinyExpertStore();
  const ModelConfig& config_ = store_.config();
  std::mt19937_64 random_{1};
  std::unique_ptr<NodeRuntime> runtime_ = CreateTestRuntime(config_);
  TableBuilder table_{config_.layer_count, /*block_size=*/4};
  ExpertClientOptions options_ = kQuietOptions;
  std::deque<std::optional<TestExpertHost>> hosts_;
  std::optional<ClusterExpertClient> client_;
};

TEST_F(ClusterExpertClientTest, SendsOneMessagePerBatchToWholeLayerReplica) {
  table_.AddReplicaToAllLayers(AddHost(), 1);
  table_.AddReplicaToAllLayers(AddHost(), 0);
  StartClient();
  for (const int row_count : {1, 700, 30}) RunBatch(0, row_count);

  EXPECT_EQ(GetClientReport().call_messages_total(), 3);
  EXPECT_EQ(CountExecutedCalls(0), 4 * 731);
  EXPECT_EQ(hosts_[1]->GetReport().block_loads_total(), 0);
}

TEST_F(ClusterExpertClientTest, ExecutesEachCallOnceAcrossPartialReplicas) {
  table_.AddReplicaToAllLayers(AddHost(), 1, 0x0000ffff0000ffff);
  table_.AddReplicaToAllLayers(AddHost(), 1, 0xffff0000ffff0000);
  table_.AddReplicaToAllLayers(AddHost(), 2, 0x00000000000ff000);
  StartClient();
  std::vector<std::shared_ptr<TrackedBatch>> batches;
  for (int index = 0; index < 40; ++index) {
    batches.push_back(StartBatch(index % 2, 25));
    if (index % 4 != 0) continue;
    EXPECT_OK(WaitForBatch(batches.back()));
  }
  for (const auto& batch : batches) EXPECT_OK(WaitForBatch(batch));

  EXPECT_EQ(
      CountExecutedCalls(0) + CountExecutedCalls(1) + CountExecutedCalls(2),
      4 * 40 * 25);
}

TEST_F(ClusterExpertClientTest, RetriesOnFallbackHostWhenConnectionCloses) {
  table_.AddReplicaToAllLayers(AddHost(), 1);
  AddHost();
  StartClient();
  RunBatch(0, 5);
  hosts_[0]->Freeze();
  const auto batch = StartBatch(0, 50);
  hosts_[0].reset();

  EXPECT_OK(WaitForBatch(batch));
  EXPECT_EQ(CountExecutedCalls(1), 4 * 50);
}

TEST_F(ClusterExpertClientTest, AvoidsFrozenHostForAllLayersUntilItAnswers) {
  table_.AddReplicaToAllLayers(AddHost(), 1);
  table_.AddReplicaToAllLayers(AddHost(), 0);
  options_.suspect_timeout = 200ms;
  StartClient();
  const auto is_first_host_called = [&] {
    RunBatch(0, 1);
    return CountExecutedCalls(0) > 0;
  };
  WaitUntil(is_first_host_called);
  hosts_[0]->Freeze();
  for (int layer = 1; layer < 6; ++layer) RunBatch(layer, 10);
  hosts_[0]->Resume();

  WaitUntil([&] {
    RunBatch(7, 1);
    return GetResidentExperts(hosts_[0]->GetReport().layers(7)) != 0;
  });
  for (int layer = 2; layer < 6; ++layer) {
    EXPECT_EQ(GetResidentExperts(hosts_[0]->GetReport().layers(layer)), 0);
  }
}

TEST_F(ClusterExpertClientTest, WaitsForFirstHost) {
  StartClient();
  const auto batch = StartBatch(3, 10);
  runtime_->event_loop().poll();
  EXPECT_FALSE(client_->HasConnectedHost());
  table_.AddReplicaToAllLayers(AddHost(), 1);
  client_->UpdateTable(table_.table());

  EXPECT_OK(WaitForBatch(batch));
  EXPECT_TRUE(client_->HasConnectedHost());
  EXPECT_EQ(GetClientReport().retries_total(), 0);
}

TEST_F(ClusterExpertClientTest, MovesCallsOfHostThatLeavesTable) {
  table_.AddReplicaToAllLayers(AddHost(), 1);
  StartClient();
  RunBatch(0, 1);
  hosts_[0]->Freeze();
  const auto batch = StartBatch(0, 10);
  table_ = TableBuilder(config_.layer_count, 64);
  table_.AddReplicaToAllLayers(AddHost(), 1);
  client_->UpdateTable(table_.table());

  EXPECT_OK(WaitForBatch(batch));
}

TEST_F(ClusterExpertClientTest, CallsAndReportsHostThatControllerCannotReach) {
  table_.AddReplicaToAllLayers(AddHost(), 1);
  table_.table().mutable_members(0)->set_state(wire::MEMBER_STATE_UNREACHABLE);
  AddHost();
  StartClient();
  RunBatch(0, 1);

  EXPECT_EQ(CountExecutedCalls(0), 4);
  EXPECT_THAT(GetClientReport().reachable_hosts(),
              testing::ElementsAre(hosts_[0]->address()));
}

TEST_F(ClusterExpertClientTest, FailsAtDeadlineWithoutHost) {
  options_.deadline = 20ms;
  StartClient();

  EXPECT_THAT(WaitForBatch(StartBatch(3, 1)),
              HasError(absl::StatusCode::kUnavailable,
                       "no expert host served layer 3 within 0.02 s"));
}

TEST_F(ClusterExpertClientTest, CallsAnotherHostForCorruptExpertOnly) {
  const TemporaryDirectory directory;
  CopyModelWithCorruptExpert(directory.path(), /*layer=*/1, /*expert=*/2);
  table_.AddReplicaToAllLayers(AddHost(ExpertHostOptions(), directory.path()),
                               1);
  AddHost();
  StartClient();
  RunBatch(1, 10, 0b1111);

  EXPECT_EQ(CountExecutedCalls(0), 30);
  EXPECT_EQ(CountExecutedCalls(1), 10);
}

TEST_F(ClusterExpertClientTest, RetriesCallsThatFullQueueRefuses) {
  table_.AddReplicaToAllLayers(AddHost(ExpertHostOptions{.queue_memory = 1}),
                               1);
  AddHost();
  StartClient();
  RunBatch(0, 1);
  hosts_[0]->Freeze();
  const std::array batches = {StartBatch(0, 9), StartBatch(1, 9)};
  hosts_[0]->Resume();
  for (const auto& batch : batches) EXPECT_OK(WaitForBatch(batch));

  EXPECT_GT(GetClientReport().retries_total(), 0);
  EXPECT_EQ(CountExecutedCalls(0), 4 * 19);
}

TEST_F(ClusterExpertClientTest, HedgesDelayedCallToWarmSpare) {
  table_.AddReplicaToAllLayers(
      AddHost(ExpertHostOptions{.faults = {.delay_fraction = 1, .delay = 1h}}),
      1);
  table_.AddReplicaToAllLayers(AddHost(), 0);
  PrewarmFirstLayer(1);
  options_.enable_hedging = true;
  StartClient();
  RunBatch(0, 20);

  EXPECT_EQ(GetClientReport().late_calls_total(), 1);
  EXPECT_GE(GetClientReport().hedges_total(), 1);
  EXPECT_EQ(CountExecutedCalls(1), 4 * 20);
  WaitUntil([&] { return GetClientReport().stalled_calls_total() > 0; });
}

TEST_F(ClusterExpertClientTest, CallsAndCountsSameMachineOnlyAsLastReplica) {
  table_.AddReplicaToAllLayers(AddHost(), 1);
  table_.AddReplicaToAllLayers(AddHost(), 0);
  table_.table().mutable_members(0)->set_machine(runtime_->options().machine);
  StartClient();
  RunBatch(0, 5);
  EXPECT_EQ(CountExecutedCalls(0), 0);
  EXPECT_EQ(GetClientReport().same_machine_calls_total(), 0);

  hosts_[1].reset();
  RunBatch(0, 5);
  EXPECT_EQ(GetClientReport().same_machine_calls_total(), 1);
}

class CallTimeoutTest : public ClusterExpertClientTest {
 protected:
  CallTimeoutTest() {
    options_.suspect_timeout = 1000ms;
    options_.deadline = 12000ms;  // A call times out after 2 s.
  }

  // Runs each layer on a spare of a replica that never answers a call.
  void ExpectCallsToMove(const FaultInjectionOptions& faults) {
    table_.AddReplicaToAllLayers(AddHost(ExpertHostOptions{.faults = faults}),
                                 1);
    table_.AddReplicaToAllLayers(AddHost(), 0);
    StartClient();
    for (int layer = 0; layer < 4; ++layer) RunBatch(layer, 10);

    EXPECT_EQ(CountExecutedCalls(1), 4 * 4 * 10);
    EXPECT_EQ(hosts_[0]->GetReport().call_messages_total(), 1);
  }

  // The replica answers rows from about 1 s to 8 s.
  void RunSlowlyLoadedBatch(bool is_spare_slow) {
    options_.suspect_timeout = 6000ms;
    options_.deadline = 36000ms;  // A call times out after 6 s.
    table_ = TableBuilder(config_.layer_count, /*block_size=*/32);
    ExpertHostOptions slow;
    slow.faults.load_bandwidth = 4 * store_.GetExpertByteSize();
    table_.AddReplicaToAllLayers(AddHost(slow), 1);
    table_.AddReplicaToAllLayers(is_spare_slow ? AddHost(slow) : AddHost(), 0);
    StartClient();
    RunBatch(0, 1000);
  }
};

TEST_F(CallTimeoutTest, AvoidsHostWhoseLoadsHangForAllLayers) {
  ExpectCallsToMove({.load_bandwidth = 1});
}

TEST_F(CallTimeoutTest, AvoidsHostThatAnswersOnlyPings) {
  ExpectCallsToMove({.delay_fraction = 1, .delay = 1h});
}

TEST_F(CallTimeoutTest, RepeatsNoProgressingLoadOnEquallySlowHost) {
  RunSlowlyLoadedBatch(/*is_spare_slow=*/true);

  // Only the probe, which loads one expert.
  EXPECT_LE(hosts_[1]->GetReport().block_loads_total(), 1);
  EXPECT_LE(hosts_[1]->GetReport().loaded_bytes_total(),
            store_.GetExpertByteSize());
}

TEST_F(CallTimeoutTest, LeavesSlowDiskForFastOne) {
  RunSlowlyLoadedBatch(/*is_spare_slow=*/false);

  EXPECT_GT(CountExecutedCalls(1), 1);  // The probe is one.
}

TEST_F(CallTimeoutTest, CallsHostAgainOnceItsLoadFinishes) {
  ExpertHostOptions slow;  // A block of four experts takes 4 s.
  slow.faults.load_bandwidth = store_.GetExpertByteSize();
  table_.AddReplicaToAllLayers(AddHost(slow), 1);
  AddHost();
  StartClient();
  RunBatch(0, 1, 0xf);

  WaitUntil([&] {
    RunBatch(1, 1, 0xf);
    return hosts_[0]->GetReport().block_loads_total() == 2;
  });
}

TEST_F(CallTimeoutTest, OnlyHostKeepsItsCallsAndIsNamedAtDeadline) {
  options_.deadline = 6000ms;
  table_.AddReplicaToAllLayers(
      AddHost(ExpertHostOptions{.faults = {.load_bandwidth = 1}}), 1);
  StartClient();

  EXPECT_THAT(WaitForBatch(StartBatch(3, 1)),
              HasError(absl::StatusCode::kUnavailable,
                       hosts_[0]->address() + " did not load layer 3"));
  EXPECT_EQ(GetClientReport().call_messages_total(), 1);
}

// As after an MTU mismatch, a call blocks its connection, and new ones work.
TEST_F(ClusterExpertClientTest, ReopenedConnectionsDoNotHideIsolation) {
  std::set<std::shared_ptr<Connection>> blocked_connections;
  const auto handle_frame = [&](Connection& connection, const Frame& frame) {
    if (frame.type == MessageType::kExpertCall)
      blocked_connections.insert(connection.shared_from_this());
    if (!blocked_connections.contains(connection.shared_from_this())) {
      connection.Send(
          MessageType::kExpertControl,
          {SerializeRecord(ExpertControl{ExpertControl::Kind::kPong})});
    }
    return absl::OkStatus();
  };
  const auto server =
      RpcServer::Listen(runtime_->event_loop(), runtime_->options().listen,
                        runtime_->GetExpertConnectionOptions(),
                        {.on_frame = handle_frame})
          .value();
  table_.AddReplicaToAllLayers(
      table_.AddMember(wire::ROLE_EXPERT_HOST,
                       runtime_->GetAdvertisedAddress(server->GetPort())),
      1);
  options_.suspect_timeout = 200ms;
  options_.deadline = 1h;
  StartClient();
  const auto batch = StartBatch(0, 1);

  WaitUntil([&] { return blocked_connections.size() == 3; });
  EXPECT_FALSE(client_->HasResponsiveHost());

  table_.AddReplicaToAllLayers(AddHost(), 1);
  client_->UpdateTable(table_.table());
  EXPECT_OK(WaitForBatch(batch));
  WaitUntil([&] { return client_->HasResponsiveHost(); });
}

class SlowLoadTest : public ClusterExpertClientTest {
 protected:
  // Makes three hosts on which a block takes 0.6 s, and calls `experts`.
  void CallColdBlock(ExpertMask experts = 0xf) {
    ExpertHostOptions slow;
    slow.faults.load_bandwidth = 20 * store_.GetExpertByteSize() / 3;
    table_.AddReplicaToAllLayers(AddHost(slow), 1);
    table_.AddReplicaToAllLayers(AddHost(slow), 0);
    AddHost(slow);
    options_.enable_hedging = true;
    StartClient();
    const std::array batches = {StartBatch(0, 9, experts),
                                StartBatch(0, 9, experts)};
    for (const auto& batch : batches) EXPECT_OK(WaitForBatch(batch));
  }

  uint64_t CountLoads(int host_index) {
    return hosts_[host_index]->GetReport().block_loads_total();
  }
};

TEST_F(ClusterExpertClientTest, TimingSeparatesLoadTimeFromOtherLatency) {
  ExpertHostOptions slow;  // A block of four experts takes 0.2 s.
  slow.faults.load_bandwidth = 20 * store_.GetExpertByteSize();
  table_.AddReplicaToAllLayers(AddHost(slow), 1);
  StartClient();
  const auto cold_batch = StartBatch(0, 9, 0xf);
  EXPECT_OK(WaitForBatch(cold_batch));
  const auto warm_batch = StartBatch(0, 9, 0xf);
  EXPECT_OK(WaitForBatch(warm_batch));

  EXPECT_GE(cold_batch->timing.load_time, 150ms);
  EXPECT_LT(warm_batch->timing.load_time, 150ms);
  EXPECT_GT(warm_batch->timing.network_time, Duration::zero());
  EXPECT_EQ(warm_batch->timing.expert_count, 4);
  EXPECT_TRUE(warm_batch->timing.is_local);
}

TEST_F(SlowLoadTest, WaitingStartsNoOtherLoad) {
  CallColdBlock();

  EXPECT_EQ(CountLoads(0), 1);
  EXPECT_EQ(CountLoads(1) + CountLoads(2), 0);
}

TEST_F(SlowLoadTest, CallsBehindTheBacklogOfALoadAreNotLate) {
  ExpertHostOptions slow;
  // Each call takes longer than the first hedge delay, and a block takes 2 s.
  slow.faults = {.delay_fraction = 1,
                 .delay = 400ms,
                 .load_bandwidth = 2 * store_.GetExpertByteSize()};
  table_.AddReplicaToAllLayers(AddHost(slow), 1);
  StartClient();
  RunBatch(0, 9, 0xf);
  const uint64_t late_call_count = GetClientReport().late_calls_total();

  RunBatch(0, 9, 0xf);

  EXPECT_EQ(GetClientReport().late_calls_total(), late_call_count);
}

TEST_F(SlowLoadTest, WaitingStartsMoreLoadsWithoutLoadAwareness) {
  options_.enable_load_awareness = false;
  CallColdBlock();

  WaitUntil([&] { return CountLoads(1) == 1; });
}

TEST_F(SlowLoadTest, WaitingStartsAllLayersOnTheirReplicasOnly) {
  options_.enable_cold_prefetch = true;
  CallColdBlock(kAllExperts);

  WaitUntil([&] { return CountLoads(0) == 24 * 16; });
  EXPECT_EQ(CountLoads(1) + CountLoads(2), 0);
}

TEST_F(SlowLoadTest, WaitingForFewBlocksStartsNoLayerWithoutHistory) {
  options_.enable_cold_prefetch = true;
  CallColdBlock();

  EXPECT_EQ(CountLoads(0), 1);
}

}  // namespace
}  // namespace moeserve
