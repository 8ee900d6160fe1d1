#ifndef MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_CLUSTER_EXPERT_CLIENT_H_
#define MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_CLUSTER_EXPERT_CLIENT_H_

#include <cstdint>
#include <map>
#include <memory>
#include <memory_resource>
#include <string>
#include <vector>

#include "base/timer.h"
#include "model/config.h"
#include "net/node/node_runtime.h"
#include "orchestrator/expert_client/batch_progress.h"
#include "orchestrator/expert_client/client_metrics.h"
#include "orchestrator/expert_client/expert_client.h"
#include "orchestrator/expert_client/expert_client_options.h"
#include "orchestrator/expert_client/hedge_policy.h"
#include "orchestrator/expert_client/host_connections.h"
#include "orchestrator/expert_client/replica_router.h"
#include "protocol/cluster/cluster.pb.h"

namespace moeserve {

// Calls the expert hosts of a cluster table. Destroying it drops the batches in
// flight without running their handlers.
class ClusterExpertClient : public ExpertClient {
 public:
  ClusterExpertClient(NodeRuntime& runtime, const ModelConfig& config,
                      const ExpertClientOptions& options);

  // `table` must pass ValidateTable(). Batches wait for the first table.
  void UpdateTable(const wire::ClusterTable& table) {
    hosts_.UpdateTable(table);
  }

  bool HasConnectedHost() const { return hosts_.HasConnectedHost(); }
  // False also while a batch keeps blocking connections, whose replacements
  // look responsive until they carry a call.
  bool HasResponsiveHost() const;

  // Sets the fields about expert calls and expert hosts.
  void FillReport(wire::OrchestratorReport& report) const;

  void CallExperts(std::shared_ptr<ExpertBatch> batch,
                   Handlers handlers) override;
  Duration GetIdleRoundTripTime() const override {
    return hosts_.idle_round_trip_time().value_or(Duration::zero());
  }

 private:
  // Each missing expert of a row is in `deferred_rows` or in exactly one call
  // that owns its rows, so none is ever dropped.
  struct PendingBatch {
    int layer;
    Priority priority;
    BatchProgress progress;
    Handlers handlers;
    TimePoint start_time;
    RowRequests deferred_rows;  // No host could take them.
    TimePoint retry_time;
    std::string last_error;
    int blocked_call_count = 0;  // Their connections were closed as silent.
  };

  // A load probe duplicates one expert of a waiting row, as a block of its own.
  enum class CallKind { kFirst, kRetry, kHedge, kLoadProbe };

  // A call message with unanswered rows. It can outlive its batch.
  struct Call {
    uint64_t batch_id = 0;
    int layer = 0;
    Priority priority = Priority::kUrgent;
    HostState* host = nullptr;
    RowRequests requests;  // An answered row has no experts.
    int unanswered_row_count = 0;
    // False for a duplicate, and once the rows have been sent to another host.
    bool owns_rows = true;
    bool is_waiting_for_load = false;
    TimePoint send_time;
    TimePoint hedge_time;
    int late_count = 0;
    bool is_stalled = false;
    // Since the call or its last reply, without pauses of this process.
    Duration unanswered_time{};
    int* timeout_counter = nullptr;  // The counter of `host` that includes it.
    std::vector<const HostState*> hedge_hosts;  // In order.
    // Of a load probe: the host whose disk is slow if the result meets the
    // deadline.
    HostState* compared_host = nullptr;
    TimePoint probe_deadline;
  };

  PendingBatch* FindBatch(uint64_t batch_id);

  // Sending.
  void SendRows(uint64_t batch_id, RowRequests requests,
                const CallTargets& targets, CallKind kind);
  Call& SendCall(uint64_t batch_id, const CallTarget& target,
                 RowRequests requests, CallKind kind);
  void RetryRows(uint64_t batch_id, const RowRequests& requests, CallKind kind);
  static void DeferRows(PendingBatch& batch, const RowRequests& requests,
                        Duration delay);

  // Replies and lost connections.
  absl::Status HandleReply(HostState& host, const ExpertReply& reply);
  void RecordTiming(const Call& call, const ExpertReplyHeader& header);
  void RecordLatency(const Call& call);
  void CompleteRows(uint64_t batch_id, const RowRequests& requests,
                    const ExpertReply& reply);
  void HandleRefusal(uint64_t batch_id, const HostState& host,
                     const RowRequests& requests, RowOutcome outcome);
  void HandleDisconnect(HostState& host, const absl::Status& reason);

  // Timeouts; see call_timeouts.cc.
  // Makes HandleTimer() run at `time` or earlier.
  void ScheduleTimer(TimePoint time, TimePoint now);
  void HandleTimer();
  void CountStall(Call& call, TimePoint now);
  void CountTimeout(Call& call, Duration elapsed);
  void CheckCall(Call& call, TimePoint now);
  bool ShouldLeaveHost(const Call& call, TimePoint now) const;
  void CheckWaitingCall(const Call& call, TimePoint now);
  void ProbeOtherDisk(const Call& call, Duration time_per_expert,
                      TimePoint now);
  void MoveCall(Call& call, TimePoint now);
  void HedgeCall(Call& call, TimePoint now);
  void PrefetchAllLayers(ExpertMask waiting_experts, TimePoint now);
  void CheckBatches(TimePoint now);

  const ModelConfig config_;
  const ExpertClientOptions options_;
  ClientMetrics metrics_;
  ReplicaRouter router_;
  // A background call may queue behind urgent work, so each priority has its
  // own latency model and budget.
  ByPriority<HedgePolicy> hedge_policies_;
  uint64_t next_id_ = 0;
  uint64_t stalled_row_count_ = 0;
  std::pmr::unsynchronized_pool_resource node_pool_;
  // By id. An insertion keeps references and iterators valid.
  std::pmr::map<uint64_t, PendingBatch> batches_{&node_pool_};
  std::pmr::map<uint64_t, Call> calls_{&node_pool_};
  TimePoint last_timer_time_;
  TimePoint next_prefetch_time_;
  // Until then, calls queue behind the rows that a slow load has held up.
  TimePoint load_backlog_deadline_;
  // Runs while anything is pending. Its handler has a weak pointer.
  const std::shared_ptr<Timer> timer_;
  bool is_timer_running_ = false;
  HostConnections hosts_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_CLUSTER_EXPERT_CLIENT_H_
