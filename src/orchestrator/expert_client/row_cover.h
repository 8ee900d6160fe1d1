#ifndef MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_ROW_COVER_H_
#define MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_ROW_COVER_H_

#include <span>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "model/config.h"

namespace moeserve {

// Some experts of one row of a batch.
struct RowRequest {
  friend bool operator==(const RowRequest&, const RowRequest&) = default;

  int row_index = 0;
  ExpertMask experts = 0;
};
using RowRequests = std::vector<RowRequest>;

ExpertMask GetRequestedExperts(std::span<const RowRequest> requests);

struct RowCover {
  absl::InlinedVector<RowRequests, 4> by_target;
  RowRequests uncovered;
};

// Divides each request among few targets, given the experts of each: it takes
// the target that has most of the remaining experts, the first among equals.
RowCover CoverRows(RowRequests requests,
                   std::span<const ExpertMask> target_experts);

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_ROW_COVER_H_
