#include <algorithm>
#include <cstdlib>

#include "protocol/cluster/cluster_table.h"
#include "protocol/expert/expert_messages.h"

namespace moeserve {
namespace {

void Require(bool condition) {
  if (!condition) std::abort();
}

void CheckCall(const ExpertCall& call, const ModelConfig& config) {
  Require(call.header.layer < config.layer_count);
  const ExpertMask blocks =
      ExpandToBlocks(call.experts, call.header.block_size, config.expert_count);
  for (int index = 0; index < call.header.row_count; ++index) {
    const ExpertInput input = call.GetInput(index);
    const auto* end = reinterpret_cast<const std::byte*>(
        input.activation.values() + config.hidden_size);
    Require(end <= call.payload.data() + call.payload.size());
    Require(GetInputExperts(input) != 0);
    Require(IsSubset(GetInputExperts(input), blocks));
  }
}

void ParseAllMessages(const SharedBuffer& payload) {
  const ModelConfig config{
      .layer_count = 3, .expert_count = 40, .hidden_size = 4};
  if (const auto call = ParseExpertCall(payload, config); call.ok()) {
    CheckCall(*call, config);
  }
  if (const auto control = ParseExpertControl(payload, config); control.ok()) {
    Require(IsSubset(control->GetExperts(),
                     ExpandToBlocks(control->GetExperts(), control->block_size,
                                    config.expert_count)));
  }
  if (const auto reply = ParseExpertReply(payload); reply.ok()) {
    Require(std::ranges::is_sorted(reply->row_indices));
    Require(reply->vectors.size() < payload.size());
  }
}

}  // namespace
}  // namespace moeserve

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const moeserve::SharedBuffer payload(size);
  std::copy_n(data, size, reinterpret_cast<uint8_t*>(payload.data()));
  moeserve::ParseAllMessages(payload);
  return 0;
}
