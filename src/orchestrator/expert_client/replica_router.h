#ifndef MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_REPLICA_ROUTER_H_
#define MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_REPLICA_ROUTER_H_

#include <span>
#include <vector>

#include "orchestrator/expert_client/expert_client_options.h"
#include "orchestrator/expert_client/host_state.h"
#include "orchestrator/expert_client/layer_activity.h"
#include "protocol/cluster/cluster.pb.h"
#include "protocol/expert/expert_messages.h"

namespace moeserve {

// A host, and the experts for which it may be called.
struct CallTarget {
  HostState* host = nullptr;
  ExpertMask experts = 0;
  ColdPolicy cold_policy = ColdPolicy::kLoadAndWait;
};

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

  // Routes a new batch: like RouteRetry(), but it also keeps replicas warm, and
  // divides the experts among the replicas if one would stream them too slowly.
  std::vector<CallTarget> RouteBatch(int layer, ExpertMask experts,
                                     int row_count, Priority priority,
                                     TimePoint now);

  // Gives each expert to one host: the replica that is furthest behind its
  // weight, else a spare, else an ejected or stalled replica, else a fallback
  // host.
  std::vector<CallTarget> RouteRetry(int layer, ExpertMask experts,
                                     TimePoint now) const;

  // Routes rows that a host refused as cold: to any host where they are warm,
  // and otherwise to wait on the load.
  std::vector<CallTarget> RouteColdRows(int layer, ExpertMask experts,
                                        TimePoint now) const;

  // Returns replicas to duplicate a call to. `tried_hosts` is not empty; its
  // last host is never chosen, and its others and their machines come last.
  std::vector<CallTarget> RouteHedge(
      int layer, std::span<const HostState* const> tried_hosts,
      TimePoint now) const;

  // Returns whether `experts` are more than half of a layer. Other layers then
  // need most of theirs too.
  bool IsMostOfLayer(ExpertMask experts) const;

  // Returns the likely experts of `layer` on the hosts that would get them,
  // given that a call of another layer waits for `waiting_experts`.
  std::vector<CallTarget> RoutePrefetch(int layer, ExpertMask waiting_experts,
                                        TimePoint now) const;

 private:
  struct Candidate {
    HostState* host;
    ExpertMask experts;
    float weight;
  };

  // Both list usable hosts in order of preference.
  std::vector<Candidate> ListReplicas(
      int layer, TimePoint now, Priority priority = Priority::kUrgent) const;
  std::vector<Candidate> ListFallbacks(int layer, TimePoint now) const;
  bool IsDegraded(const HostState& host, TimePoint now) const;
  double GetEffectiveWeight(const Candidate& replica) const;
  std::vector<CallTarget> AssignExperts(int layer, ExpertMask experts,
                                        const std::vector<Candidate>& replicas,
                                        TimePoint now) const;
  // `serving` are the replicas of positive weight that are not degraded.
  void UpdateRowDeficits(int layer, int row_count, Priority priority,
                         const std::vector<Candidate>& serving);
  bool ShouldSplit(const CallTarget& target, int row_count,
                   const std::vector<Candidate>& serving) const;
  std::vector<CallTarget> SplitTarget(int layer, const CallTarget& target,
                                      const std::vector<Candidate>& serving);
  ExpertMask GetWarmExpertsOnOtherHosts(int layer,
                                        const HostState* excluded) const;
  void AddKeepWarmTarget(int layer, const std::vector<Candidate>& replicas,
                         std::vector<CallTarget>& targets, TimePoint now) const;

  const int expert_count_;
  const double expert_streaming_seconds_;  // With one thread.
  const ExpertClientOptions options_;
  wire::ClusterTable table_;
  std::vector<HostState*> hosts_;        // By member index.
  std::vector<LayerActivity> activity_;  // By layer.
  double split_phase_ = 0;               // In [0, 1).
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_REPLICA_ROUTER_H_
