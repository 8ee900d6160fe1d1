#ifndef MOESERVE_GATEWAY_CACHED_TOKEN_LOOKUP_H_
#define MOESERVE_GATEWAY_CACHED_TOKEN_LOOKUP_H_

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/timer.h"
#include "gateway/commit_wait.h"
#include "gateway/request_context.h"

namespace moeserve {

// Asks the ledger how many prompt tokens of a new request its tenant has paid
// for. A client can see tokens before their commit, so the lookup is repeated
// while the prompt may continue or repeat a delivery that is not recorded yet.
// Destroying it stops it.
class CachedTokenLookup {
 public:
  // Returns false if no lookup can raise `hit_token_count`.
  static bool IsNeeded(const GenerationRequest& request, int hit_token_count);

  // `hit_token_count` came from the prefix cache, which has only paid
  // positions. `on_done` gets at least that count, or an error of the ledger,
  // and may destroy the lookup. `context` and `prompt` must outlive it.
  CachedTokenLookup(RequestContext& context, TenantId tenant_id,
                    std::span<const TokenId> prompt, int hit_token_count,
                    LedgerCallback<int> on_done);

 private:
  // One choice of an earlier request.
  struct History {
    PrefixMatch match;
    bool is_complete = false;  // Its recorded output cannot grow.
  };

  void SendQuery();
  void ScheduleQuery(Duration min_delay);
  void HandleMatches(const std::vector<PrefixMatch>& matches);
  void AddHistories(const PrefixMatch& match,
                    std::vector<History>& histories) const;
  bool MayGrow(const History& history,
               std::span<const History> histories) const;
  bool MayPayForStart(const PrefixMatch& match) const;
  void Finish(absl::StatusOr<int> result);

  RequestContext& context_;
  const TenantId tenant_id_;
  const std::span<const TokenId> prompt_;
  LedgerCallback<int> on_done_;
  int token_count_;
  TimePoint query_time_;
  std::optional<CommitWait> wait_;
  const std::shared_ptr<Timer> timer_;  // Callbacks check its lifetime.
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_CACHED_TOKEN_LOOKUP_H_
