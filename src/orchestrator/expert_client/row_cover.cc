#include "orchestrator/expert_client/row_cover.h"

#include <algorithm>
#include <utility>

#include "protocol/expert/expert_mask.h"

namespace moeserve {

ExpertMask GetRequestedExperts(std::span<const RowRequest> requests) {
  ExpertMask experts = 0;
  for (const RowRequest& request : requests) experts |= request.experts;
  return experts;
}

RowCover CoverRows(RowRequests requests,
                   std::span<const ExpertMask> target_experts) {
  RowCover cover;
  cover.by_target.resize(target_experts.size());
  if (!target_experts.empty() &&
      IsSubset(GetRequestedExperts(requests), target_experts[0])) {
    cover.by_target[0] = std::move(requests);
    return cover;
  }
  ExpertMask available = 0;
  for (const ExpertMask experts : target_experts) available |= experts;
  for (const auto [row_index, experts] : requests) {
    if (!IsSubset(experts, available)) {
      cover.uncovered.push_back({row_index, experts & ~available});
    }
    for (ExpertMask remaining = experts & available; remaining != 0;) {
      const auto best = std::ranges::max_element(
          target_experts, {}, [remaining](ExpertMask target) {
            return CountExperts(target & remaining);
          });
      cover.by_target[best - target_experts.begin()].push_back(
          {row_index, remaining & *best});
      remaining &= ~*best;
    }
  }
  return cover;
}

}  // namespace moeserve
