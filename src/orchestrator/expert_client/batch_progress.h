#ifndef MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_BATCH_PROGRESS_H_
#define MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_BATCH_PROGRESS_H_

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "orchestrator/expert_client/expert_client.h"
#include "orchestrator/expert_client/row_cover.h"
#include "protocol/expert/expert_messages.h"

namespace moeserve {

// Tracks which experts each row of a batch still lacks. The first result of an
// expert is kept, so duplicated calls are harmless. Performs no I/O.
class BatchProgress {
 public:
  BatchProgress(std::shared_ptr<ExpertBatch> batch,
                const ExpertRowLayout& layout);

  bool IsComplete() const { return incomplete_row_count_ == 0; }

  ExpertCallTiming& timing() { return batch_->timing; }
  void RecordLateHost(const std::string& address) {
    if (batch_->late_host.empty()) batch_->late_host = address;
  }

  RowRequests ListAllRows() const;
  // Returns the parts of `requests` that have no result yet.
  RowRequests SelectMissing(std::span<const RowRequest> requests) const;

  // Returns the ExpertInput records of a call. Consecutive whole rows are not
  // copied.
  SharedBuffer GetCallInputs(std::span<const RowRequest> requests) const;

  // Stores the vectors of a reply that answers `requests`, as
  // TakeAnsweredRows() returned them. Returns the rows that are now complete.
  std::vector<int> StoreResults(std::span<const RowRequest> requests,
                                const ExpertReply& reply);

 private:
  ExpertInput GetInput(int row_index) const;

  const std::shared_ptr<ExpertBatch> batch_;
  const ExpertRowLayout layout_;
  std::vector<ExpertMask> missing_experts_;  // By row.
  int incomplete_row_count_;
};

// Checks a final reply against the `requests` of its call, and returns those
// that it answers. Their experts are cleared in `requests`, unless the reply is
// invalid.
absl::StatusOr<RowRequests> TakeAnsweredRows(const ExpertReply& reply,
                                             const ExpertRowLayout& layout,
                                             std::span<RowRequest> requests);

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_BATCH_PROGRESS_H_
