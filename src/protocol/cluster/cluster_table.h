#ifndef MOESERVE_PROTOCOL_CLUSTER_CLUSTER_TABLE_H_
#define MOESERVE_PROTOCOL_CLUSTER_CLUSTER_TABLE_H_

#include <string>
#include <vector>

#include "absl/status/status.h"
#include "model/config.h"
#include "protocol/cluster/cluster.pb.h"
#include "protocol/cluster/expert_mask_fields.h"

namespace moeserve {

// Streaming an expert's weights from DRAM takes as long as this many rows.
inline constexpr double kWeightStreamingRowCount = 22;

// The warm copies of a layer among which an orchestrator chooses if calls cross
// a network. With seven, 94% of layers have a host among the fastest third.
inline constexpr int kLatencyChoiceCount = 7;

bool IsNewerVersion(const wire::TableVersion& version,
                    const wire::TableVersion& other);

// Checks that the block size is in [1, kMaxExpertCount], and that every replica
// names an expert host of the table and has a finite, non-negative weight.
absl::Status ValidateTable(const wire::ClusterTable& table);

// Returns the member indices of the expert hosts that have no replica of
// `layer`, in the order in which to try them: active, draining, then
// unreachable hosts; within each state, machines without a replica first. The
// rest of the order is a hash of the address and `layer`, so all orchestrators
// wake the same host, and a failed host's layers spread over the others.
std::vector<int> GetFallbackHosts(const wire::ClusterTable& table, int layer);

// Returns the rank of a host in that hash order; lower ranks come first.
uint64_t GetFallbackRank(const std::string& address, int layer);

// Returns experts [0, expert_count).
constexpr ExpertMask MakeLayerMask(int expert_count) {
  return expert_count >= kMaxExpertCount ? ~ExpertMask{0}
                                         : (ExpertMask{1} << expert_count) - 1;
}

// Returns the experts of all blocks that contain one of `experts`.
constexpr ExpertMask ExpandToBlocks(ExpertMask experts, int block_size,
                                    int expert_count) {
  ExpertMask blocks = 0;
  for (int first = 0; first < expert_count; first += block_size) {
    const ExpertMask block = MakeLayerMask(block_size) << first;
    if ((block & experts) != 0) blocks |= block;
  }
  return blocks & MakeLayerMask(expert_count);
}

}  // namespace moeserve

#endif  // MOESERVE_PROTOCOL_CLUSTER_CLUSTER_TABLE_H_
