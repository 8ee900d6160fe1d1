#include "protocol/cluster/cluster_testing.h"

#include "protocol/cluster/expert_mask_fields.h"

namespace moeserve {

TableBuilder::TableBuilder(int layer_count, int block_size) {
  table_.mutable_version()->set_epoch(1);
  table_.set_block_size(block_size);
  for (int layer = 0; layer < layer_count; ++layer) table_.add_layers();
}

int TableBuilder::AddMember(wire::Role role, const std::string& address,
                            const std::string& machine) {
  wire::Member& member = *table_.add_members();
  member.set_address(address);
  member.set_role(role);
  member.set_machine(machine.empty() ? address : machine);
  member.set_thread_count(1);
  return table_.members_size() - 1;
}

void TableBuilder::AddReplica(int layer, int member_index, float weight,
                              ExpertMask experts) {
  wire::Replica& replica = *table_.mutable_layers(layer)->add_replicas();
  replica.set_member_index(member_index);
  replica.set_weight(weight);
  SetExperts(experts, replica);
}

void TableBuilder::AddReplicaToAllLayers(int member_index, float weight,
                                         ExpertMask experts) {
  for (int layer = 0; layer < table_.layers_size(); ++layer) {
    AddReplica(layer, member_index, weight, experts);
  }
}

std::shared_ptr<const wire::ClusterTable> TableBuilder::Build() {
  table_.mutable_version()->set_number(table_.version().number() + 1);
  return std::make_shared<wire::ClusterTable>(table_);
}

}  // namespace moeserve
