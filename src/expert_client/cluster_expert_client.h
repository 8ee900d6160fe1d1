#ifndef MOESERVE_EXPERT_CLIENT_CLUSTER_EXPERT_CLIENT_H_
#define MOESERVE_EXPERT_CLIENT_CLUSTER_EXPERT_CLIENT_H_

#include <memory>

#include "cluster/cluster.pb.h"
#include "expert_client/expert_client.h"
#include "expert_client/expert_client_options.h"
#include "model/config.h"
#include "node/node_runtime.h"

namespace moeserve {

// Calls the expert hosts of a cluster table. Destroying it drops the batches in
// flight without running their handlers.
class ClusterExpertClient : public ExpertClient {
 public:
  ClusterExpertClient(NodeRuntime& runtime, const ModelConfig& config,
                      const ExpertClientOptions& options);
  ~ClusterExpertClient() override;

  // `table` must pass ValidateTable(). Batches wait for the first table.
  void UpdateTable(const wire::ClusterTable& table);

  // Sets the counts of call messages, hedges, retries and late calls.
  void FillReport(wire::OrchestratorReport& report) const;

  void CallExperts(std::shared_ptr<ExpertBatch> batch,
                   Handlers handlers) override;
  Duration GetNetworkRoundTripTime() const override;
};

}  // namespace moeserve

#endif  // MOESERVE_EXPERT_CLIENT_CLUSTER_EXPERT_CLIENT_H_
