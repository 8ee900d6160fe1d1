#ifndef MOESERVE_STORAGE_LEDGER_OWNER_CALL_H_
#define MOESERVE_STORAGE_LEDGER_OWNER_CALL_H_

#include <cstdint>
#include <span>
#include <string>

#include "absl/status/statusor.h"
#include "storage/ledger/owner.pb.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/row_lock_filter.h"
#include "storage/ledger/tenant.h"
#include "storage/postgres/connection.h"

// Builds, classifies and executes the messages of owner.proto. The wire and the
// spool encode a message's kind in its fields, which only this file interprets.
namespace moeserve {

enum class OwnerCallKind {
  kRecordProgress,
  kUndoClaims,
  kRenewGrants,
  kPollNotices,
  kPollTenants
};

OwnerCallKind GetCallKind(const wire::OwnerCall& call);

wire::OwnerCall MakeUndoCall(LeaseId lease_id,
                             std::span<const RequestReference> claims);
wire::OwnerCall MakeNoticePoll(LeaseId lease_id,
                               std::span<const int64_t> handled_notice_ids,
                               bool should_renew_lease);
wire::OwnerCall MakeTenantPoll(const std::string& known_version);

// Blocks. Returns FailedPrecondition, and executes nothing, if `call` has
// `ledger_ids` and the ledger has none of them.
absl::StatusOr<wire::OwnerReply> ExecuteOwnerCall(
    postgres::Connection& connection, RowLockFilter& lock_filter,
    const wire::OwnerCall& call);

// Requires the reply to a tenant poll, with a `tenant_version`.
TenantDirectory DecodeTenants(const wire::OwnerReply& reply,
                              const TenantDirectory& known_tenants);

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_OWNER_CALL_H_
