#ifndef MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_REPLICA_ROUTER_H_
#define MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_REPLICA_ROUTER_H_

#include <optional>
#include <span>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "orchestrator/expert_client/expert_client_options.h"
#include "orchestrator/expert_client/host_state.h"
#include "orchestrator/expert_client/recent_experts.h"
#include "protocol/cluster/cluster.pb.h"
#include "protocol/expert/expert_messages.h"

namespace moeserve {

// A host, and the experts for which it may be called.
struct CallTarget {
  HostState* host = nullptr;
  ExpertMask experts = 0;
  ColdPolicy cold_policy = ColdPolicy::kLoadAndWait;
};

using CallTargets = absl::InlinedVector<CallTarget, 4>;

// Chooses the hosts for experts of a layer. Each Route method returns targets
// in order of preference, and leaves out the experts that no host can serve
// now. Performs no I/O. Not thread-safe.
class ReplicaRouter {
 public:
  ReplicaRouter(const ModelConfig& config, const ExpertClientOptions& options);

  // `hosts` has an entry for each member: null, or the state of an expert host,
  // which must live until the next call.
  void UpdateTable(const wire::ClusterTable& table,
                   std::vector<HostState*> hosts);
  int block_size() const { return table_.block_size(); }

  // Routes a new batch: like RouteRetry(), but it divides the experts among the
  // replicas if one would stream them too slowly.
  CallTargets RouteBatch(int layer, ExpertMask experts, int row_count,
                         Priority priority, TimePoint now);

  // Gives each expert to one host: the replica or spare that is furthest behind
  // its latency-adjusted weight, else one on the orchestrator's machine, else a
  // stalled one, else a fallback host. If the table avoids same-machine calls,
  // the orchestrator's machine comes last. Hosts with a timed-out call follow
  // all others.
  CallTargets RouteRetry(int layer, ExpertMask experts, TimePoint now) const;

  // Routes rows that a host refused as cold: to any host where they are warm,
  // and otherwise to wait on the load.
  CallTargets RouteColdRows(int layer, ExpertMask experts, TimePoint now) const;

  // Returns replicas to duplicate a call to. `tried_hosts` is not empty; its
  // last host is never chosen, and its others and their machines come last.
  CallTargets RouteHedge(int layer,
                         std::span<const HostState* const> tried_hosts,
                         TimePoint now) const;

  // Returns the host that would replace `slow_host`, with one of `experts`: a
  // cold one, unless all are warm there.
  std::optional<CallTarget> RouteLoadProbe(int layer, ExpertMask experts,
                                           const HostState& slow_host,
                                           TimePoint now) const;

  // Returns whether `experts` are more than half of a layer. Other layers then
  // need most of theirs too.
  bool IsMostOfLayer(ExpertMask experts) const;

  // Returns the likely experts of `layer` on the hosts that would get them,
  // given that a call of another layer waits for `waiting_experts`.
  CallTargets RoutePrefetch(int layer, ExpertMask waiting_experts,
                            TimePoint now) const;

 private:
  struct Candidate {
    // A higher tier gets only the experts that lower tiers lack.
    int GetTier() const { return 2 * is_stalled + host->is_same_machine; }

    HostState* host;
    ExpertMask experts;
    double weight;
    bool is_stalled = false;
    double slowdown = 1;       // See HostSlowdown.
    double kept_fraction = 1;  // Of its weight, given the slowdowns.
  };
  using Candidates = absl::InlinedVector<Candidate, 16>;

  bool IsAvoided(const HostState& host) const {
    return host.is_same_machine && table_.avoids_same_machine_calls();
  }
  // Both list usable hosts in order of preference.
  Candidates ListReplicas(int layer, TimePoint now,
                          Priority priority = Priority::kUrgent) const;
  Candidates ListFallbacks(int layer, TimePoint now) const;
  static void PredictSlowdowns(std::span<Candidate> replicas, Priority priority,
                               TimePoint now);
  static void ShiftWeightToFastHosts(std::span<Candidate> replicas);
  CallTargets AssignExperts(int layer, ExpertMask experts,
                            const Candidates& replicas, TimePoint now) const;
  // `serving` are the replicas of positive weight in the lowest tier.
  void UpdateRowDeficits(int layer, int row_count, Priority priority,
                         const Candidates& serving);
  bool ShouldSplit(const CallTarget& target, int row_count,
                   const Candidates& serving) const;
  CallTargets SplitTarget(int layer, const CallTarget& target,
                          const Candidates& serving);
  ExpertMask GetWarmExpertsOnOtherHosts(int layer,
                                        const HostState* excluded) const;

  const int expert_count_;
  const int experts_per_token_;
  const double expert_streaming_seconds_;  // With one thread.
  const ExpertClientOptions options_;
  wire::ClusterTable table_;
  std::vector<HostState*> hosts_;              // By member index.
  std::vector<RecentExperts> recent_experts_;  // By layer.
  double split_phase_ = 0;                     // In [0, 1).
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_REPLICA_ROUTER_H_
