#ifndef MOESERVE_GATEWAY_REQUEST_OWNERSHIP_EVENTS_H_
#define MOESERVE_GATEWAY_REQUEST_OWNERSHIP_EVENTS_H_

#include <optional>
#include <string>
#include <variant>

#include "absl/status/statusor.h"
#include "gateway/api/error.h"
#include "gateway/request_content.h"
#include "storage/ledger/request_log.h"

namespace moeserve {

struct IdempotencyKey {
  std::string key;  // Empty means none.
  std::string body_hash;
  bool has_seed = false;  // In the body.
};

// The inputs of OwnershipMachine.
namespace ownership {

// From the responder. The first event is PostReceived or ResumeReceived.

struct PostReceived {
  RequestContent content;
  IdempotencyKey idempotency_key;
  // An array has an empty choice for a cancelled prompt, and no error.
  bool is_array_prompt = false;
  // If set, the POST can only repeat a known key, and otherwise fails with it.
  std::optional<ApiError> new_request_error;
  bool is_ledger_stalled = false;
};

struct ResumeReceived {
  std::string request_id;
  int start_position = 0;
};

struct ClaimPermitted {};

// Lets a complete body renew its grant, together with the others of its array.
struct GrantPermitted {};

// These tokens may reach the client from now on.
struct TokensWritten {
  int token_count = 0;  // From position 0.
};

struct TokensDelivered {
  int token_count = 0;  // From position 0.
};

// The response writes no further token.
struct OutputEnded {};

struct ResponseEnded {
  int delivered_count = 0;
  std::optional<ApiError> error;
};

struct SettlementAbandoned {
  ApiError error;
};

// From the token source.

// Also reports the admission of a new request.
struct OutputChanged {
  int token_count = 0;
  bool is_complete = false;
};

struct SlotsAcquired {};

struct GenerationFailed {
  ApiError error;
};

// From the ledger.

struct RecordReturned {
  absl::StatusOr<RequestRecord> record;
};

struct ClaimReturned {
  absl::StatusOr<Claim> claim;
};

struct NoticeReceived {
  OwnerNotice notice = OwnerNotice::kSuperseded;
  // False if the tenant has too many superseded connections.
  bool may_follow = true;
};

struct GrantReturned {
  absl::StatusOr<Grant> grant;
};

struct GrantDelayElapsed {};

// The directory's current entry, whose cap may have changed.
struct TenantUpdated {
  int64_t monthly_expert_calls = kUnlimited;
  bool is_cap_reached = false;
};

struct PositionCommitted {
  int token_count = 0;
};

struct SettlementReturned {
  absl::StatusOr<Outcome> outcome;
};

using Event =
    std::variant<PostReceived, ResumeReceived, ClaimPermitted, GrantPermitted,
                 TokensWritten, TokensDelivered, OutputEnded, ResponseEnded,
                 SettlementAbandoned, OutputChanged, SlotsAcquired,
                 GenerationFailed, RecordReturned, ClaimReturned,
                 NoticeReceived, GrantReturned, GrantDelayElapsed,
                 TenantUpdated, PositionCommitted, SettlementReturned>;

}  // namespace ownership
}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_REQUEST_OWNERSHIP_EVENTS_H_
