#ifndef MOESERVE_STORAGE_LEDGER_REQUEST_RECORD_H_
#define MOESERVE_STORAGE_LEDGER_REQUEST_RECORD_H_

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "model/billing_rates.h"
#include "model/config.h"
#include "storage/ledger/tenant.h"

namespace moeserve {

// Spool files store these values.
enum class RequestStatus { kRunning, kCompleted, kCancelled, kFailed };

// Returns "running", "completed", "cancelled" or "failed".
std::string_view GetStatusName(RequestStatus status);

// The inverse of GetStatusName(). Any other name is kRunning.
RequestStatus ParseStatusName(std::string_view name);

// Returns `prefix`, such as "cmpl-", and 32 hexadecimal digits. Ids start with
// the time, so that inserts touch only the last pages of an index.
std::string GenerateRequestId(std::string_view prefix);

// Returns true for 1 to 64 letters, digits, hyphens and underscores.
bool IsValidRequestId(std::string_view id);

// Returns an RFC 3339 time in UTC.
std::string FormatUnixTime(int64_t unix_time);

struct Usage {
  bool operator==(const Usage&) const = default;
  Usage& operator+=(const Usage& other);

  int64_t requests = 0;
  int64_t prompt_tokens = 0;
  int64_t cached_tokens = 0;
  int64_t completion_tokens = 0;
  int64_t expert_calls = 0;
};

// The usage of one tenant in a Period, adjustments included.
struct PeriodUsage : Usage {
  const char* GetStatusName() const { return is_final ? "final" : "open"; }

  // The part of `expert_calls` for requests whose own period was already final.
  int64_t adjustment_expert_calls = 0;
  bool is_final = false;  // If true, no field changes any more.
};

// The requests created in [start_time, end_time), in Unix seconds.
struct Period {
  std::optional<int64_t> start_time;
  std::optional<int64_t> end_time;
};

struct NewRequest {
  std::string id;  // From GenerateRequestId().
  TenantId tenant_id = 0;
  int64_t created_time = 0;     // Unix seconds; selects the billing period.
  std::string idempotency_key;  // Any bytes; empty means none.
  std::string body_hash;        // Any bytes; see RequestRecord.
  int64_t seed = 0;
  uint64_t model_fingerprint = 0;
  BillingRates rates;
  int prompt_token_count = 0;
  int cached_token_count = 0;
  // Whatever a resume needs. Opaque, and deleted after the resume window.
  std::string payload;
  std::string key_id;  // From GetApiKeyId().
  // Keeps RequestRecord::tokens for the retention period.
  bool should_retain_output = false;
  int max_tokens = 0;  // The largest grant that the request can use.
  // The prompt tokens that the first position pays for, and the number of
  // outputs that continue them; see PrefixMatch. Empty if no pass is billed.
  std::vector<TokenId> paid_prompt;
  int choice_count = 1;
};

struct RequestError {
  std::string code;
  std::string message;
};

struct RequestRecord {
  std::string id;
  TenantId tenant_id = 0;
  int64_t created_time = 0;
  // Tells a repeat from the reuse of an idempotency key for another body.
  std::string body_hash;
  int64_t seed = 0;
  uint64_t model_fingerprint = 0;
  int prompt_token_count = 0;
  int cached_token_count = 0;
  RequestStatus status = RequestStatus::kRunning;
  RequestError error;  // Set if kFailed.
  // This request's part of the tenant's usage; zero until it first ends.
  Usage usage;
  // Nothing can change `usage` any more. Not set in a Claim.
  bool is_usage_final = false;
  // Set only in listings, and empty if 0.5.0 or earlier accepted the request.
  std::string key_id;

  // False in listings and after the resume window; the fields below are then
  // empty, except for the `tokens` of NewRequest::should_retain_output.
  bool has_content = false;
  // The owner has yet to settle a cancel. The request cannot be taken over.
  // From CancelRequests(), it also covers superseded owners that are alive.
  bool is_cancel_requested = false;
  // The delivered tokens, as of the last checkpoint or settlement.
  // `usage` counts more after the replay of a spool: at once with
  // RequestQuery::include_payload, and otherwise when the request has ended.
  // Empty after a cancel, and without RequestQuery::include_tokens.
  std::vector<TokenId> tokens;
  std::string payload;  // Only with RequestQuery::include_payload.
  // With `payload`, unless the owner has settled or exited: the time since it
  // last had committed all writes that were due.
  std::optional<Duration> renewal_age;
};

// Returns the flat form of a listed request, for CSV and tables.
boost::json::object BuildRequestRow(const RequestRecord& record);

// Selects one request of a tenant by `id` or, if that is empty, by key.
struct RequestQuery {
  TenantId tenant_id = 0;
  std::string id;  // Any bytes.
  std::string idempotency_key;
  bool include_payload = false;
  bool include_tokens = true;
};

// Selects a page of a tenant's requests, newest first.
struct RequestListQuery {
  static constexpr int kMaxLimit = 1000;

  TenantId tenant_id = 0;
  Period period;
  std::string after_id;  // The last id of the previous page, or empty.
  int limit = 100;       // In [1, kMaxLimit].
  std::string key_id;    // Any bytes; empty selects all keys.
};

struct RequestPage {
  // Explains `deleted_before`, which must be set.
  std::string FormatRetentionWarning() const;

  std::vector<RequestRecord> requests;
  bool has_more = false;
  // Set if the period reaches before this time, where requests are deleted.
  std::optional<int64_t> deleted_before;
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_REQUEST_RECORD_H_
