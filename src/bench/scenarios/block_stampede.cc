#include "bench/scenarios/block_stampede.h"

#include <algorithm>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "base/status_macros.h"
#include "base/text_file.h"
#include "bench/scenarios/expert_check.h"
#include "net/rpc/rpc_server.h"
#include "orchestrator/expert_client/cluster_expert_client.h"
#include "protocol/cluster/cluster_agent.h"
#include "protocol/cluster/cluster_table.h"
#include "protocol/expert/random_inputs.h"

namespace moeserve::bench {
namespace {

constexpr int kDispatcherCount = 5;
constexpr int kColdBatchCount = 50;
constexpr int kColdBatchRowCount = 100;
constexpr int kBaselineCallCount = 200;
constexpr Duration kWarmCallInterval = std::chrono::milliseconds(5);
constexpr Duration kStampedeStepTimeout = std::chrono::seconds(60);

// Returns the value of a flag that `moeserve up` gives to every orchestrator.
const std::string& GetOrchestratorFlag(const Deployment& deployment,
                                       const std::string& name) {
  return *std::next(
      std::ranges::find(deployment.FindProcess("orchestrator").command, name));
}

absl::StatusOr<std::unique_ptr<NodeRuntime>> CreateDispatcherRuntime(
    const Deployment& deployment, const ModelConfig& config) {
  NodeOptions options;
  ASSIGN_OR_RETURN(options.cluster_secret,
                   ReadTrimmedTextFile(GetOrchestratorFlag(
                       deployment, "--cluster-secret-file")));
  ASSIGN_OR_RETURN(
      options.controllers.emplace_back(),
      Endpoint::Parse(GetOrchestratorFlag(deployment, "--controllers")));
  return NodeRuntime::Create(std::move(options), config.fingerprint);
}

class BlockStampede {
 public:
  BlockStampede(NodeRuntime& runtime, const ExpertStore& store,
                const ExpertClientOptions& options, uint64_t seed)
      : runtime_(runtime), store_(store), random_(seed) {
    // The last dispatcher calls only the warm layer.
    for (int index = 0; index <= kDispatcherCount; ++index) {
      clients_.emplace_back(runtime, store.config(), options);
    }
  }

  absl::StatusOr<BlockStampedeResult> Run() {
    RETURN_IF_ERROR(JoinCluster());
    ASSIGN_OR_RETURN(const int cold_layer, ChooseColdLayer());
    StartBatch(clients_.back(),
               MakeBatch(GetWarmLayer(), kColdBatchRowCount * 10,
                         Priority::kBackground));
    RETURN_IF_ERROR(WaitUntil([&] { return active_batch_count_ == 0; }));
    BlockStampedeResult result;
    for (int index = 0; index < kBaselineCallCount; ++index) {
      RETURN_IF_ERROR(CallWarmLayer(result.warm_latency_before));
    }

    std::vector<std::shared_ptr<ExpertBatch>> batches(kColdBatchCount);
    for (auto& batch : batches)
      batch = MakeBatch(cold_layer, kColdBatchRowCount, Priority::kUrgent);
    session_count_ = kColdBatchCount * kColdBatchRowCount;
    const TimePoint start_time = Clock::now();
    for (int index = 0; index < kColdBatchCount; ++index) {
      StartBatch(clients_[index % kDispatcherCount], batches[index],
                 [&result, start_time] {
                   result.duration_s = ToSeconds(Clock::now() - start_time);
                 });
    }
    while (active_batch_count_ > 0)
      RETURN_IF_ERROR(CallWarmLayer(result.warm_latency_during));

    // The dispatchers share one registry, and so their counters.
    const ClientMetrics metrics(runtime_.metrics());
    result.hedge_count = metrics.hedges.Value();
    ASSIGN_OR_RETURN(const int wrong_cold_count,
                     CountWrongRows(store_, batches));
    ASSIGN_OR_RETURN(const int wrong_warm_count,
                     CountWrongRows(store_, warm_batches_));
    result.wrong_row_count = wrong_cold_count + wrong_warm_count;
    return result;
  }

 private:
  // The controller scales by the calls of the last layer.
  int GetWarmLayer() const { return store_.config().layer_count - 1; }

  absl::Status JoinCluster() {
    ASSIGN_OR_RETURN(
        server_,
        RpcServer::Listen(runtime_.event_loop(), runtime_.options().listen,
                          runtime_.connection_options(), {}));
    agent_.emplace(
        runtime_,
        ClusterAgent::Identity{
            wire::ROLE_ORCHESTRATOR,
            runtime_.GetAdvertisedAddress(server_->GetPort())},
        ClusterAgent::Handlers{
            .fill_heartbeat =
                [this](wire::Heartbeat& heartbeat) {
                  clients_.front().FillReport(
                      *heartbeat.mutable_orchestrator());
                  heartbeat.mutable_orchestrator()->set_session_count(
                      session_count_);
                },
            .on_table =
                [this](const auto& table) {
                  for (ClusterExpertClient& client : clients_)
                    client.UpdateTable(*table);
                }});
    return WaitUntil([&] {
      return std::ranges::all_of(clients_,
                                 &ClusterExpertClient::HasConnectedHost);
    });
  }

  absl::StatusOr<int> ChooseColdLayer() const {
    const auto get_host = [&](int layer) {
      return agent_->table()->layers(layer).replicas(0).member_index();
    };
    for (int layer = 0; layer < GetWarmLayer(); ++layer) {
      if (get_host(layer) == get_host(GetWarmLayer())) return layer;
    }
    return absl::FailedPreconditionError(
        "the host of the last layer must have a second layer; use fewer "
        "--expert-hosts");
  }

  std::shared_ptr<ExpertBatch> MakeBatch(int layer, int row_count,
                                         Priority priority) {
    const ModelConfig& config = store_.config();
    return std::make_shared<ExpertBatch>(ExpertBatch{
        layer, priority, row_count,
        MakeRandomInputs(config, row_count, MakeLayerMask(config.expert_count),
                         random_)});
  }

  void StartBatch(
      ClusterExpertClient& client, const std::shared_ptr<ExpertBatch>& batch,
      const std::function<void()>& on_complete = [] {}) {
    ++active_batch_count_;
    client.CallExperts(
        batch, {[this, on_complete, remaining_count = batch->row_count](
                    std::span<const int> rows) mutable {
                  if ((remaining_count -= rows.size()) > 0) return;
                  --active_batch_count_;
                  on_complete();
                },
                [this](const absl::Status& error) { status_ = error; }});
  }

  absl::Status CallWarmLayer(Histogram& latencies) {
    warm_batches_.push_back(MakeBatch(GetWarmLayer(), 1, Priority::kUrgent));
    const TimePoint start_time = Clock::now();
    bool is_complete = false;
    StartBatch(clients_.back(), warm_batches_.back(), [&] {
      latencies.Record(ToSeconds(Clock::now() - start_time));
      is_complete = true;
    });
    return WaitUntil([&] {
      return is_complete && Clock::now() - start_time >= kWarmCallInterval;
    });
  }

  absl::Status WaitUntil(const std::function<bool()>& condition) {
    const TimePoint deadline = Clock::now() + kStampedeStepTimeout;
    while (status_.ok() && !condition()) {
      if (Clock::now() > deadline)
        return absl::DeadlineExceededError(
            "a step of the stampede took over 60 s");
      runtime_.event_loop().run_one_for(std::chrono::milliseconds(1));
    }
    return status_;
  }

  NodeRuntime& runtime_;
  const ExpertStore& store_;
  std::mt19937_64 random_;
  std::deque<ClusterExpertClient> clients_;
  std::unique_ptr<RpcServer>
      server_;  // Gateways connect to every orchestrator.
  std::optional<ClusterAgent> agent_;
  std::vector<std::shared_ptr<ExpertBatch>> warm_batches_;
  int active_batch_count_ = 0;
  int session_count_ = 0;
  absl::Status status_;
};

}  // namespace

absl::StatusOr<BlockStampedeResult> RunBlockStampede(
    const Deployment& deployment, const ExpertClientOptions& options,
    uint64_t seed) {
  ASSIGN_OR_RETURN(const auto store,
                   ExpertStore::Open(deployment.model_directory));
  ASSIGN_OR_RETURN(const auto runtime,
                   CreateDispatcherRuntime(deployment, store->config()));
  return BlockStampede(*runtime, *store, options, seed).Run();
}

}  // namespace moeserve::bench
