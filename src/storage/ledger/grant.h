#ifndef MOESERVE_STORAGE_LEDGER_GRANT_H_
#define MOESERVE_STORAGE_LEDGER_GRANT_H_

#include <limits>
#include <optional>

#include "storage/ledger/tenant.h"

// A tenant with a monthly cap reserves expert calls in the ledger before they
// are delivered, so its billed and reserved calls exceed the cap by less than
// one delivery: one token of a stream, or a whole response body.
namespace moeserve {

// The grant of a tenant without a cap.
inline constexpr int kUnlimitedGrant = std::numeric_limits<int>::max();

enum class GrantDenial {
  kCapReached,   // Delivered calls have reached the cap.
  kCapReserved,  // Only reservations have, so a later attempt may succeed.
};

// An owner neither sends nor reports a position from `token_count` on, unless
// the ledger has already recorded it.
struct Grant {
  bool operator==(const Grant&) const = default;

  int token_count = kUnlimitedGrant;
  // Set if `token_count` is below GrantRequest::required_token_count.
  std::optional<GrantDenial> denial;
};

// All counts start at position 0.
struct GrantRequest {
  // The tokens that may have reached the client, at most the current grant. The
  // rest of that grant is released.
  int sent_token_count = 0;
  int required_token_count = 0;  // The end of the next delivery.
  int max_token_count = 0;       // The most that the owner can use.
  TenantId tenant_id = 0;
  // The ledger has denied the last request, so this one releases nothing.
  bool is_repeat = false;
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_GRANT_H_
