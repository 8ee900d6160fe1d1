#ifndef MOESERVE_PROTOCOL_CLUSTER_CLUSTER_TESTING_H_
#define MOESERVE_PROTOCOL_CLUSTER_CLUSTER_TESTING_H_

#include <memory>
#include <string>

#include "model/config.h"
#include "protocol/cluster/cluster.pb.h"

namespace moeserve {

// Builds tables for tests.
class TableBuilder {
 public:
  TableBuilder(int layer_count, int block_size);

  // Returns the member index. An empty `machine` gives the member its own.
  int AddMember(wire::Role role, const std::string& address,
                const std::string& machine = "");
  void AddReplica(int layer, int member_index, float weight,
                  ExpertMask experts = ~ExpertMask{0});
  // Adds that replica to every layer.
  void AddReplicaToAllLayers(int member_index, float weight,
                             ExpertMask experts = ~ExpertMask{0});

  wire::ClusterTable& table() { return table_; }

  // Returns a copy of the table, with a newer version on each call.
  std::shared_ptr<const wire::ClusterTable> Build();

 private:
  wire::ClusterTable table_;
};

}  // namespace moeserve

#endif  // MOESERVE_PROTOCOL_CLUSTER_CLUSTER_TESTING_H_
