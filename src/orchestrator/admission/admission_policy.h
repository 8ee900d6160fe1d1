#ifndef MOESERVE_ORCHESTRATOR_ADMISSION_ADMISSION_POLICY_H_
#define MOESERVE_ORCHESTRATOR_ADMISSION_ADMISSION_POLICY_H_

#include <vector>

#include "orchestrator/execution/sequence.h"
#include "orchestrator/scheduling/decode_planner.h"

namespace moeserve {

// Returns whether streams of `load` take so little of the machine's time that
// refusing another would not help them.
bool IsSmallLoad(const CostModel& cost_model,
                 const DecodePlanner& decode_planner, RowLoad load,
                 double context_length);

// Tests whether another stream fits the decode time and the KV memory. If not,
// a tenant is still admitted if all would fit with no tenant using more than it
// does, per unit of weight. It is a snapshot: create another after any change.
class AdmissionPolicy {
 public:
  // In the order of severity.
  enum class Verdict { kFeasible, kDecodingFull, kKvMemoryFull };

  // `reserved_load` is the sum over all accounts. With `is_last_resort`, a
  // refusal would be a certain miss that no later request makes up for, so
  // streams between machines may use up their margins.
  AdmissionPolicy(const CostModel& cost_model,
                  const DecodePlanner& decode_planner,
                  const FairQueue& fair_queue, RowLoad reserved_load,
                  double max_position_count, int context_length,
                  bool is_last_resort = false, int fork_count = 0);

  // Returns the policy for a request whose further choices need decode time
  // too. It counts at most a quarter of the running streams, so that a request
  // with many choices can be admitted anywhere. The rest wait for their turn.
  AdmissionPolicy IncludeForks(int fork_count) const;

  Verdict CheckTenant(const TenantAccount& account) const;

  // The verdict without any tenant giving way.
  Verdict verdict() const { return verdict_; }

 private:
  bool CanDecode(RowLoad load) const;

  const CostModel& cost_model_;
  const DecodePlanner& decode_planner_;
  const FairQueue& fair_queue_;
  const RowLoad reserved_load_;
  const double max_position_count_;
  const double context_length_;
  const bool is_last_resort_;
  const double stream_count_;  // Of the new request.
  Verdict verdict_ = Verdict::kFeasible;
  std::vector<const TenantAccount*>
      large_accounts_;  // Those that can give way.
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_ADMISSION_ADMISSION_POLICY_H_
