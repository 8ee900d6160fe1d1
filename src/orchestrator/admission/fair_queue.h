#ifndef MOESERVE_ORCHESTRATOR_ADMISSION_FAIR_QUEUE_H_
#define MOESERVE_ORCHESTRATOR_ADMISSION_FAIR_QUEUE_H_

#include <cstdint>
#include <memory>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "base/clock.h"
#include "orchestrator/execution/row_load.h"
#include "orchestrator/kv/prefix_cache.h"

namespace moeserve {

// The fraction of the decode time or the KV memory that a tenant need not give
// up for new requests. An overload by many tenants therefore harms no stream.
inline constexpr double kMinShareFraction = 0.15;

// What one tenant uses of an orchestrator.
struct TenantAccount {
  double weight = 1;
  double finish_tag = 0;          // The virtual time after all of its service.
  RowLoad prompt_load;            // Waiting or admitted, without a first token.
  int admitted_prompt_count = 0;  // Without a first token.
  RowLoad decode_load;            // The next token of each stream.
  // One token of each admitted sequence, at the end of its KV reservation.
  RowLoad reserved_load;
  bool is_waiting_for_memory = false;  // As of the last prefill cohort.
};

// Start-time fair queueing over tenants. Service is in seconds of CostModel,
// and a tag is in those seconds per unit of weight.
class FairQueue {
 public:
  // The account lasts at least as long as the pointer.
  std::shared_ptr<TenantAccount> GetAccount(TenantId tenant, double weight);

  // The request with the lowest tag is next. A replay ranks ahead of new
  // requests until its tenant has used a fixed credit.
  double GetStartTag(const TenantAccount& account, bool is_replay) const;

  // Returns whether `account` has had less service than `other` by over half of
  // the burst credit.
  bool IsFarBehind(const TenantAccount& account, bool is_replay,
                   const TenantAccount& other) const;

  // Returns whether `account` has burst credit left.
  bool IsBelowShare(const TenantAccount& account) const {
    return account.finish_tag < virtual_time_;
  }

  // Returns whether a replay of `account` precedes an idle tenant's request.
  bool HasReplayCredit(const TenantAccount& account) const;

  // Advances the virtual time to the request's tag, and charges its prefill.
  void RecordAdmission(TenantAccount& account, bool is_replay,
                       double service_seconds);
  void RecordService(TenantAccount& account, double service_seconds) const;

  std::vector<const TenantAccount*> ListAccounts(
      absl::FunctionRef<bool(const TenantAccount&)> predicate) const;

  // Deletes the unreferenced accounts that a new one would equal, or, if no
  // account is referenced, all.
  void RemoveIdleAccounts();

 private:
  absl::flat_hash_map<TenantId, std::shared_ptr<TenantAccount>> accounts_;
  double virtual_time_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_ADMISSION_FAIR_QUEUE_H_
