#ifndef MOESERVE_ORCHESTRATOR_EXECUTION_LOCAL_EXPERT_CLIENT_TESTING_H_
#define MOESERVE_ORCHESTRATOR_EXECUTION_LOCAL_EXPERT_CLIENT_TESTING_H_

#include <cstdint>
#include <utility>
#include <vector>

#include "model/reference/reference_model.h"
#include "orchestrator/expert_client/expert_client.h"

namespace moeserve {

// Computes experts on the event loop, and completes rows when a test says so.
class LocalExpertClient : public ExpertClient {
 public:
  struct Call {
    std::shared_ptr<ExpertBatch> batch;
    Handlers handlers;
  };

  explicit LocalExpertClient(ReferenceModel model) : model_(std::move(model)) {}

  void CallExperts(std::shared_ptr<ExpertBatch> batch,
                   Handlers handlers) override;

  // Calls whose results are computed but not yet reported, oldest first.
  std::vector<Call>& pending_calls() { return pending_calls_; }
  int64_t expert_call_count() const { return expert_call_count_; }

 private:
  ReferenceModel model_;
  std::vector<Call> pending_calls_;
  int64_t expert_call_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXECUTION_LOCAL_EXPERT_CLIENT_TESTING_H_
