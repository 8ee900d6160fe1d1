#ifndef MOESERVE_STORAGE_LEDGER_IN_MEMORY_REQUEST_ROW_H_
#define MOESERVE_STORAGE_LEDGER_IN_MEMORY_REQUEST_ROW_H_

#include <algorithm>
#include <list>
#include <map>
#include <optional>
#include <vector>

#include "model/generation_request.h"
#include "storage/ledger/in_memory/lease_table.h"

namespace moeserve::in_memory {

// Identifies one attempt to become the owner.
struct ClaimId {
  bool operator==(const ClaimId&) const = default;

  LeaseId lease_id = 0;
  int64_t number = 0;
};

struct GrantRow {
  ClaimId claim_id;
  int token_count = 0;
  std::optional<int64_t> cap;  // The tenant's, when it was granted.
};

// A request with its stream.
struct RequestRow {
  int64_t CountCalls(int token_count) const {
    return request.rates.CountCalls(request.prompt_token_count,
                                    request.cached_token_count, token_count);
  }

  int CountRecordedTokens() const {
    return std::max<int>(tokens.size(), reported_token_count);
  }

  NewRequest request;
  ClaimId claim_id;                 // The latest claim.
  std::optional<LeaseId> lease_id;  // Until the owner settles.
  int epoch = 1;
  RequestStatus status = RequestStatus::kRunning;
  RequestError error;
  bool has_ended = false;  // Also by the expiry of the lease.
  bool is_cancel_requested = false;
  std::vector<TokenId> tokens;
  int reported_token_count = 0;           // By spools, which have no token ids.
  std::optional<int> billed_token_count;  // Absent until it first ends.
  std::map<int, ClaimId> superseded_owners;  // By epoch, until they settle.
  std::map<int, GrantRow> grants;            // Likewise.
  std::map<int64_t, int64_t> posted_calls;   // By the start of the month.
};

// In the order of acceptance, which unlike that of ids is repeatable.
using RequestTable = std::list<RequestRow>;

}  // namespace moeserve::in_memory

#endif  // MOESERVE_STORAGE_LEDGER_IN_MEMORY_REQUEST_ROW_H_
