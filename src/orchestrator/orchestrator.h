#ifndef MOESERVE_ORCHESTRATOR_ORCHESTRATOR_H_
#define MOESERVE_ORCHESTRATOR_ORCHESTRATOR_H_

#include <cstddef>
#include <memory>
#include <optional>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "absl/status/status.h"
#include "net/node/node_runtime.h"
#include "net/rpc/rpc_server.h"
#include "orchestrator/expert_client/cluster_expert_client.h"
#include "orchestrator/expert_client/expert_client_options.h"
#include "orchestrator/gateway_link.h"
#include "orchestrator/orchestrator_metrics.h"
#include "orchestrator/pair/worker_pair.h"
#include "orchestrator/relay/call_forwarder.h"
#include "orchestrator/relay/spool_replicas.h"
#include "orchestrator/report_budget.h"
#include "orchestrator/scheduling/scheduler_options.h"
#include "protocol/cluster/cluster_agent.h"

namespace moeserve {

struct OrchestratorOptions {
  NodeOptions node;
  SchedulerOptions scheduler;
  ExpertClientOptions expert_client;
  size_t kv_memory_bytes = 0;
  // The part of `kv_memory_bytes` that cached prefixes may keep.
  double prefix_cache_fraction = 0.5;
  // Pairs made 99.6% of requests good instead of 87% at round trips of 3.7 ms.
  // They are off because their bytes deepen an overload; use kAuto where idle
  // round trips are that long. See journal/design/worker-pairs.md.
  PairMode pair_mode = PairMode::kNever;
};

// Connects the scheduler to gateways, expert hosts and controllers.
class Orchestrator {
 public:
  Orchestrator(NodeRuntime& runtime, const OrchestratorOptions& options,
               const Decoder& decoder, const Tokenizer& tokenizer,
               std::unique_ptr<KvPagePool> page_pool, Executor& executor);

  absl::Status Start();
  void StartDrain();

  // The counters and gauges of a heartbeat.
  void FillReport(wire::OrchestratorReport& report);

 private:
  int CountSessions() const;
  void StopAdmission(const wire::StopAdmission& message);
  void AddLink(Connection& connection);
  void RemoveLink(Connection& connection);
  absl::Status HandleGatewayFrame(Connection& connection, const Frame& frame);
  RelayTargets ListGateways() const;
  wire::OrchestratorLoad GetLoad() const;
  void UpdateExpertProfile(const ExpertSignature& counts);
  void ReportPageChanges(const GatewayLink* token_link,
                         TimePoint required_time);
  void ReportDetachedSessions(const std::vector<std::string>& request_ids);
  void ReportProgress();
  void ReportLoad();

  NodeRuntime& runtime_;
  OrchestratorMetrics metrics_{runtime_.metrics()};
  const int thread_count_;
  const Duration gap_limit_;
  const Duration first_token_limit_;
  const Duration expert_deadline_;
  KvCache kv_cache_;
  ClusterExpertClient expert_client_;
  Scheduler scheduler_;
  WorkerPair pair_;
  DetachedSessions detached_sessions_;
  const GatewayLink::Dependencies link_dependencies_;
  // In the order of connecting, so that a simulation repeats exactly.
  std::vector<std::shared_ptr<GatewayLink>> links_;
  absl::flat_hash_map<Connection*, std::shared_ptr<GatewayLink>>
      links_by_connection_;
  CallForwarder call_forwarder_;
  SpoolReplicas spool_replicas_;
  std::unique_ptr<RpcServer> server_;
  std::optional<ClusterAgent> agent_;
  PeriodicTimer load_timer_;
  TimePoint progress_report_time_;
  std::string last_load_;
  double full_fraction_ = 0;
  ExpertSignature expert_profile_{};
  ReportBudget report_budget_;
  bool has_profile_changed_ = false;  // Since the last report.
  TimePoint last_connected_time_;     // To any expert host.
  Duration isolation_time_{};         // Without a responsive expert host.
  std::optional<TimePoint> drain_deadline_;
  bool is_admitting_ =
      true;  // False from a StopAdmission until the cordon ends.
};

// Serves gateways until a signal has drained the orchestrator.
absl::Status RunOrchestrator(const OrchestratorOptions& options);

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_ORCHESTRATOR_H_
