#ifndef MOESERVE_PROTOCOL_CLUSTER_EXPERT_MASK_FIELDS_H_
#define MOESERVE_PROTOCOL_CLUSTER_EXPERT_MASK_FIELDS_H_

// Accessors of the ExpertMask fields of cluster.proto.

#include "model/config.h"
#include "protocol/cluster/cluster.pb.h"

namespace moeserve {

inline ExpertMask GetExperts(const wire::Replica& replica) {
  return JoinHalves(replica.low_experts(), replica.high_experts());
}

inline void SetExperts(ExpertMask experts, wire::Replica& replica) {
  replica.set_low_experts(GetLowHalf(experts));
  replica.set_high_experts(GetHighHalf(experts));
}

inline ExpertMask GetExperts(const wire::BlockSet& blocks) {
  return JoinHalves(blocks.low_experts(), blocks.high_experts());
}

inline void SetExperts(ExpertMask experts, wire::BlockSet& blocks) {
  blocks.set_low_experts(GetLowHalf(experts));
  blocks.set_high_experts(GetHighHalf(experts));
}

inline ExpertMask GetResidentExperts(const wire::LayerReport& report) {
  return JoinHalves(report.low_resident_experts(),
                    report.high_resident_experts());
}

inline void SetResidentExperts(ExpertMask experts, wire::LayerReport& report) {
  report.set_low_resident_experts(GetLowHalf(experts));
  report.set_high_resident_experts(GetHighHalf(experts));
}

inline ExpertMask GetLoadingExperts(const wire::LayerReport& report) {
  return JoinHalves(report.low_loading_experts(),
                    report.high_loading_experts());
}

inline void SetLoadingExperts(ExpertMask experts, wire::LayerReport& report) {
  report.set_low_loading_experts(GetLowHalf(experts));
  report.set_high_loading_experts(GetHighHalf(experts));
}

}  // namespace moeserve

#endif  // MOESERVE_PROTOCOL_CLUSTER_EXPERT_MASK_FIELDS_H_
