#ifndef MOESERVE_EXPERT_HOST_EXPERT_HOST_H_
#define MOESERVE_EXPERT_HOST_EXPERT_HOST_H_

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/timer.h"
#include "expert_host/call_processor.h"
#include "expert_host/expert_host_options.h"
#include "model/expert_store.h"
#include "net/node/node_runtime.h"
#include "net/rpc/periodic_timer.h"
#include "net/rpc/rpc_server.h"
#include "protocol/cluster/cluster_agent.h"

namespace moeserve {

// The expert-host role: serves calls of orchestrators and reports to the
// controllers. Use it only on the runtime's event loop.
class ExpertHost {
 public:
  // `runtime`, `store` and `executor` must outlive the host.
  static absl::StatusOr<std::unique_ptr<ExpertHost>> Start(
      NodeRuntime& runtime, const ExpertStore& store,
      const ExpertHostOptions& options, Executor& executor);

  // Keeps serving until the controller has moved the host's blocks and calls
  // have stopped, or until a timeout. Then calls `on_drained`.
  void StartDrain(std::function<void()> on_drained);

  void ApplyDirective(const wire::HostDirective& directive);
  wire::ExpertHostReport MakeReport();

  const std::string& address() const { return address_; }

 private:
  struct DelayedCall {
    std::shared_ptr<ReceivedCall> call;
    Timer timer;
  };

  ExpertHost(NodeRuntime& runtime, const ExpertStore& store, WeightArena arena,
             const ExpertHostOptions& options, Executor& executor);

  absl::Status Listen();
  absl::Status HandleFrame(Connection& connection, Frame frame);
  absl::Status HandleCall(Connection& connection, SharedBuffer payload);
  absl::Status HandleForwardedCall(const SharedBuffer& payload);
  void DelayCall(std::shared_ptr<ReceivedCall> call);
  absl::Status HandleControl(Connection& connection,
                             const SharedBuffer& payload);
  void PrewarmBlocks(int layer, ExpertMask experts, int block_size,
                     Duration idle_time, Priority priority);
  void ReleaseIdleMemory();
  void WaitUntilCallsStop(std::function<void()> on_drained);

  NodeRuntime& runtime_;
  const ModelConfig& config_;
  const ExpertHostOptions options_;
  WeightArena arena_;
  HostMetrics metrics_;
  CallProcessor processor_;
  std::mt19937_64 fault_random_{std::random_device()()};
  std::list<DelayedCall> delayed_calls_;
  std::map<uint64_t, Connection*> reply_receivers_;  // By id.
  std::vector<uint64_t> requested_expert_counts_;    // By layer.
  const QueuedByteCount queued_byte_count_ =
      std::make_shared<std::atomic<size_t>>(0);
  Duration total_network_time_{};
  TimePoint last_call_time_;
  bool is_heap_in_use_ = true;
  std::string address_;
  LoopPoster poster_;
  std::unique_ptr<RpcServer> server_;
  std::optional<ClusterAgent> agent_;
  PeriodicTimer idle_timer_;
  std::optional<PeriodicTimer> drain_timer_;
};

}  // namespace moeserve

#endif  // MOESERVE_EXPERT_HOST_EXPERT_HOST_H_
