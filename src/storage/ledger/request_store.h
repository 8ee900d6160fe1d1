#ifndef MOESERVE_STORAGE_LEDGER_REQUEST_STORE_H_
#define MOESERVE_STORAGE_LEDGER_REQUEST_STORE_H_

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/status_macros.h"
#include "storage/ledger/ledger.h"
#include "storage/ledger/prompt_prefixes.h"
#include "storage/ledger/request_record.h"
#include "storage/ledger/spool_record.h"
#include "storage/postgres/batcher.h"

// Blocking, idempotent statements about requests and usage. They call the
// functions of functions/, which hold the logic.
namespace moeserve {

// Identifies one Ledger object, the owner of the requests that it claims.
using LeaseId = int64_t;

// See LedgerOptions.
struct StorageLimits {
  std::optional<int64_t> max_tenant_payload_bytes;
  std::optional<int64_t> max_total_payload_bytes;
  std::optional<int64_t> max_tenant_daily_requests;
};

// A `claim_id` is random and identifies one attempt to become the owner.
struct AcceptItem : NewRequest {
  int64_t claim_id = 0;
  StorageLimits limits;          // Those of a batch's first item apply.
  bool continues_group = false;  // It is not the first prompt of an array.
};

struct RequestReference {
  TenantId tenant_id = 0;
  std::string id;
  int64_t claim_id = 0;
  std::string key_id;  // Of a takeover's caller.
};

struct CancelItem : RequestReference {
  bool can_supersede = false;  // From CancelPolicy.
};

struct LookupItem : RequestQuery {
  bool continues_group = false;  // It shares a snapshot with the previous item.
};

struct UsageQuery {
  TenantId tenant_id = 0;
  Period period;
};

// One entry for each item of a batch; absent if its request was not found.
using BatchResult = absl::StatusOr<std::vector<std::optional<Claim>>>;

using ItemResult = absl::StatusOr<std::optional<Claim>>;
template <typename Item>
using RequestBatcher = postgres::Batcher<Item, std::optional<Claim>>;

// Returns the name of the postgres::Worker that makes the claims of `lease_id`.
std::string GetClaimWorkerName(LeaseId lease_id);

// Returns the error if `claim`, from one of the next two, is a refusal.
absl::Status CheckClaimRefusal(const Claim& claim);

// Both turn an absent entry into NotFound, and a refusal into its error.
inline absl::StatusOr<Claim> UnwrapClaim(ItemResult result) {
  if (!result.ok()) return result.status();
  if (!result->has_value()) return absl::NotFoundError("no such request");
  RETURN_IF_ERROR(CheckClaimRefusal(**result));
  return **std::move(result);
}
inline absl::StatusOr<RequestRecord> UnwrapRecord(ItemResult result) {
  ASSIGN_OR_RETURN(Claim claim, UnwrapClaim(std::move(result)));
  return std::move(claim.record);
}

BatchResult AcceptRequests(LeaseId lease_id, postgres::Connection& connection,
                           std::span<const AcceptItem> items);
BatchResult TakeOverRequests(LeaseId lease_id, postgres::Connection& connection,
                             std::span<const RequestReference> items);
// Undoes the accepts and takeovers of `items`, if they happened.
BatchResult ReleaseClaims(postgres::Connection& connection,
                          std::span<const RequestReference> items);
// Does so for the exited or cut-off gateway with `lease_id`. Returns false if
// the ledger does not know that lease, so that the claims may belong to another
// ledger.
absl::StatusOr<bool> ReleaseOrphanedClaims(
    LeaseId lease_id, postgres::Connection& connection,
    std::span<const RequestReference> items);
// Only settlements that were not superseded have an entry.
BatchResult RecordProgress(postgres::Connection& connection,
                           std::span<const wire::RequestProgress> items);
// Has one more entry, which is present if the lease of `call` has a notice.
BatchResult RecordProgress(postgres::Connection& connection,
                           const wire::OwnerCall& call);
BatchResult ReplayDeliveries(postgres::Connection& connection,
                             std::span<const SpoolRecord> items);
BatchResult CancelRequests(postgres::Connection& connection,
                           std::span<const CancelItem> items);
// Has entries only for a prefix of `items` if their content exceeds 1 MiB.
BatchResult FindRequests(postgres::Connection& connection,
                         std::span<const LookupItem> items);
// Answers only the queries that start within `time_limit`, and the first one.
absl::StatusOr<std::vector<std::vector<PrefixMatch>>> MatchPrompts(
    postgres::Connection& connection, std::span<const PrefixQuery> queries,
    Duration time_limit = std::chrono::hours(1));

absl::StatusOr<RequestPage> ReadRequestPage(postgres::Connection& connection,
                                            const RequestListQuery& query);
// Answers up to the first 64 of `queries`.
absl::StatusOr<std::vector<absl::StatusOr<PeriodUsage>>> ReadUsageBatch(
    postgres::Connection& connection, std::span<const UsageQuery> queries);
absl::StatusOr<PeriodUsage> ReadUsage(postgres::Connection& connection,
                                      TenantId tenant_id, const Period& period);

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_REQUEST_STORE_H_
