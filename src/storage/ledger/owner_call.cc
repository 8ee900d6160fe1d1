#include "storage/ledger/owner_call.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/status_macros.h"
#include "storage/ledger/ledger_connector.h"
#include "storage/ledger/tenant_store.h"

namespace moeserve {
namespace {

using postgres::Connection;
using postgres::Parameters;
using postgres::Result;
using postgres::RowReader;

wire::SettledRequest EncodeOutcome(const RequestRecord& record) {
  wire::SettledRequest settled;
  settled.set_status(std::string(GetStatusName(record.status)));
  settled.set_prompt_tokens(record.usage.prompt_tokens);
  settled.set_cached_tokens(record.usage.cached_tokens);
  settled.set_completion_tokens(record.usage.completion_tokens);
  settled.set_expert_calls(record.usage.expert_calls);
  return settled;
}

// Adds those of `indices` to `reply` whose request the ledger lacks.
absl::Status FindUnknownRequests(Connection& connection,
                                 const wire::OwnerCall& call,
                                 std::span<const int> indices,
                                 wire::OwnerReply& reply) {
  if (indices.empty()) return absl::OkStatus();
  Parameters parameters;
  parameters.AddArray(indices).AddArray(
      indices, [&](int index) { return call.progress(index).request_id(); });
  ASSIGN_OR_RETURN(const Result result,
                   connection.Execute(
                       "SELECT index FROM unnest($1, $2) AS items (index, id) "
                       "WHERE (read_request(id)).id IS NULL",
                       parameters));
  for (int row = 0; row < result.GetRowCount(); ++row)
    reply.add_unknown_indices(result.GetRow(row).ReadInteger());
  return absl::OkStatus();
}

absl::StatusOr<wire::OwnerReply> WriteProgress(Connection& connection,
                                               const wire::OwnerCall& call) {
  ASSIGN_OR_RETURN(const auto claims, RecordProgress(connection, call));
  wire::OwnerReply reply;
  reply.set_has_no_notice(!claims.back().has_value());
  std::vector<int> unsettled_indices;
  for (int index = 0; index < call.progress_size(); ++index) {
    if (claims[index].has_value()) {
      (*reply.mutable_settled())[index] = EncodeOutcome(claims[index]->record);
    } else if (call.progress(index).has_status()) {
      unsettled_indices.push_back(index);
    }
  }
  RETURN_IF_ERROR(
      FindUnknownRequests(connection, call, unsettled_indices, reply));
  return reply;
}

absl::StatusOr<wire::OwnerReply> UndoClaims(Connection& connection,
                                            const wire::OwnerCall& call) {
  std::vector<RequestReference> items;
  for (const wire::FailedClaim& claim : call.failed_claims())
    items.push_back({.id = claim.request_id(), .claim_id = claim.claim_id()});
  RETURN_IF_ERROR(
      ReleaseOrphanedClaims(call.lease_id(), connection, items).status());
  return wire::OwnerReply();
}

absl::StatusOr<wire::OwnerReply> RenewGrants(Connection& connection,
                                             const wire::OwnerCall& call) {
  using Renewal = wire::GrantRenewal;
  Parameters parameters;
  parameters.Add(call.renewal_number())
      .AddArray(call.renewals(), &Renewal::request_id)
      .AddArray(call.renewals(), &Renewal::epoch)
      .AddArray(call.renewals(), &Renewal::delivery_number)
      .AddArray(call.renewals(), &Renewal::sent_token_count)
      .AddArray(call.renewals(), &Renewal::required_token_count)
      .AddArray(call.renewals(), &Renewal::max_token_count);
  ASSIGN_OR_RETURN(const Result result,
                   connection.Execute(
                       "SELECT * FROM renew_grants($1, $2, $3, $4, $5, $6, $7)",
                       parameters));
  wire::OwnerReply reply;
  while (reply.grants_size() < call.renewals_size()) reply.add_grants();
  for (int index = 0; index < result.GetRowCount(); ++index) {
    RowReader row = result.GetRow(index);
    wire::RenewedGrant& grant =
        reply.mutable_grants()->at(static_cast<int>(row.ReadInteger()) - 1);
    grant.set_is_owner(true);
    grant.set_is_cap_reached(row.ReadBool());
    grant.set_token_count(static_cast<int>(row.ReadInteger()));
  }
  return reply;
}

absl::StatusOr<wire::OwnerReply> PollNotices(Connection& connection,
                                             const wire::OwnerCall& call) {
  Parameters parameters;
  parameters.Add(call.lease_id())
      .AddArray(call.handled_notice_ids())
      .Add(call.should_renew_lease())
      .Add(call.peer_address())
      .Add(call.write_delay_seconds())
      .AddArray(call.locked_request_ids());
  ASSIGN_OR_RETURN(
      const Result result,
      connection.Execute(
          "SELECT id, request_id, epoch, is_superseded, NOT EXISTS "
          "(SELECT FROM streams WHERE streams.id = request_id) "
          "FROM poll_notices($1, $2, $3, $4, $5, $6)",
          parameters));
  wire::OwnerReply reply;
  for (int index = 0; index < result.GetRowCount(); ++index) {
    RowReader row = result.GetRow(index);
    wire::LedgerNotice& notice = *reply.add_notices();
    notice.set_id(row.ReadInteger());
    notice.set_request_id(row.ReadString());
    notice.set_epoch(static_cast<int>(row.ReadInteger()));
    notice.set_is_superseded(row.ReadBool());
    notice.set_is_removed(row.ReadBool());
  }
  return reply;
}

absl::StatusOr<wire::OwnerReply> PollTenants(Connection& connection,
                                             const wire::OwnerCall& call) {
  wire::OwnerReply reply;
  // The version is read first, so a change between the reads causes a reload.
  ASSIGN_OR_RETURN(const std::string version, ReadTenantVersion(connection));
  if (version == call.known_tenant_version()) return reply;
  std::optional<TenantDirectory> directory;
  if (call.can_merge_tenants()) {
    ASSIGN_OR_RETURN(
        directory, ReadTenantChanges(connection, call.known_tenant_version()));
  }
  reply.set_has_only_changed_tenants(directory.has_value());
  if (!directory) {
    ASSIGN_OR_RETURN(directory, ReadTenants(connection));
  }
  const TenantDirectory& tenants = directory.value();
  reply.set_tenant_version(version);
  const auto& key_hashes = tenants.key_hashes();
  for (size_t index = 0; index < key_hashes.size(); ++index) {
    const Tenant& tenant = tenants.tenants()[index];
    wire::RelayedTenant& message = *reply.add_tenants();
    message.set_id(tenant.id);
    message.set_name(tenant.name);
    message.set_max_streams(tenant.max_streams);
    message.set_expert_calls_per_second(tenant.expert_calls_per_second);
    message.set_weight(tenant.weight);
    message.set_is_suspended(tenant.is_suspended);
    message.set_monthly_expert_calls(tenant.monthly_expert_calls);
    message.set_is_cap_reached(tenant.is_cap_reached);
    message.set_is_deleted(tenant.is_deleted);
    for (const std::string& key_hash : key_hashes[index])
      message.add_key_hashes(key_hash);
  }
  return reply;
}

// Returns the items of `call` that have `indices`, as a call of their own.
wire::OwnerCall SelectItems(const wire::OwnerCall& call,
                            std::span<const int> indices) {
  wire::OwnerCall part;
  part.set_lease_id(call.lease_id());
  part.set_renewal_number(call.renewal_number());
  for (const int index : indices) {
    if (!call.progress().empty()) *part.add_progress() = call.progress(index);
    if (!call.renewals().empty()) *part.add_renewals() = call.renewals(index);
    if (!call.failed_claims().empty())
      *part.add_failed_claims() = call.failed_claims(index);
  }
  return part;
}

// Converts the reply to SelectItems() into one to `call`.
wire::OwnerReply RestoreIndices(const wire::OwnerCall& call,
                                std::span<const int> indices,
                                const wire::OwnerReply& part) {
  wire::OwnerReply reply;
  reply.set_has_no_notice(part.has_no_notice());
  for (const auto& [index, settled] : part.settled())
    (*reply.mutable_settled())[indices[index]] = settled;
  for (const int index : part.unknown_indices())
    reply.add_unknown_indices(indices[index]);
  while (reply.grants_size() < call.renewals_size()) reply.add_grants();
  for (int index = 0; index < part.grants_size(); ++index)
    *reply.mutable_grants(indices[index]) = part.grants(index);
  return reply;
}

// A delivery is granted whole or not at all, so this returns `indices` without
// the renewals of a delivery that has one outside them.
std::vector<int> RemovePartialDeliveries(const wire::OwnerCall& call,
                                         std::span<const int> indices) {
  absl::flat_hash_set<int64_t> partial_deliveries;
  for (int index = 0; index < call.renewals_size(); ++index) {
    if (!std::ranges::binary_search(indices, index))
      partial_deliveries.insert(call.renewals(index).delivery_number());
  }
  std::vector<int> whole_indices(indices.begin(), indices.end());
  std::erase_if(whole_indices, [&](int index) {
    return !partial_deliveries.empty() &&
           partial_deliveries.contains(call.renewals(index).delivery_number());
  });
  return whole_indices;
}

// Executes a call whose items name requests.
absl::StatusOr<wire::OwnerReply> WriteUnlockedRequests(
    Connection& connection, RowLockFilter& lock_filter,
    const wire::OwnerCall& call, decltype(&WriteProgress) write_requests) {
  std::vector<absl::string_view> ids;
  for (const auto& item : call.progress()) ids.push_back(item.request_id());
  for (const auto& item : call.renewals()) ids.push_back(item.request_id());
  for (const auto& item : call.failed_claims())
    ids.push_back(item.request_id());
  std::vector<int> indices;  // Of the executed items.
  wire::OwnerReply reply;
  const auto write_items = [&](std::span<const int> unlocked) -> absl::Status {
    std::vector<int> selected = RemovePartialDeliveries(call, unlocked);
    if (selected.empty()) return absl::OkStatus();
    ASSIGN_OR_RETURN(
        reply, selected.size() == ids.size()
                   ? write_requests(connection, call)
                   : write_requests(connection, SelectItems(call, selected)));
    indices = std::move(selected);
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(
      lock_filter.RunUnlockedItems(connection, ids, write_items).status());
  if (indices.size() == ids.size()) return reply;
  if (!call.can_skip_locked_requests())
    return absl::AbortedError("another session holds a lock on a request");
  reply = RestoreIndices(call, indices, reply);
  for (int index = 0; index < std::ssize(ids); ++index) {
    if (!std::ranges::binary_search(indices, index))
      reply.add_locked_indices(index);
  }
  return reply;
}

}  // namespace

OwnerCallKind GetCallKind(const wire::OwnerCall& call) {
  if (call.has_known_tenant_version()) return OwnerCallKind::kPollTenants;
  if (!call.failed_claims().empty()) return OwnerCallKind::kUndoClaims;
  if (!call.renewals().empty()) return OwnerCallKind::kRenewGrants;
  if (!call.progress().empty()) return OwnerCallKind::kRecordProgress;
  return OwnerCallKind::kPollNotices;
}

wire::OwnerCall MakeUndoCall(LeaseId lease_id,
                             std::span<const RequestReference> claims) {
  wire::OwnerCall call;
  call.set_lease_id(lease_id);
  for (const RequestReference& claim : claims) {
    wire::FailedClaim& failed_claim = *call.add_failed_claims();
    failed_claim.set_request_id(claim.id);
    failed_claim.set_claim_id(claim.claim_id);
  }
  return call;
}

wire::OwnerCall MakeNoticePoll(LeaseId lease_id,
                               std::span<const int64_t> handled_notice_ids,
                               bool should_renew_lease) {
  wire::OwnerCall call;
  call.set_lease_id(lease_id);
  call.mutable_handled_notice_ids()->Add(handled_notice_ids.begin(),
                                         handled_notice_ids.end());
  call.set_should_renew_lease(should_renew_lease);
  return call;
}

wire::OwnerCall MakeTenantPoll(const std::string& known_version) {
  wire::OwnerCall call;
  call.set_known_tenant_version(known_version);
  call.set_can_merge_tenants(true);
  return call;
}

absl::StatusOr<wire::OwnerReply> ExecuteOwnerCall(Connection& connection,
                                                  RowLockFilter& lock_filter,
                                                  const wire::OwnerCall& call) {
  if (!call.ledger_ids().empty()) {
    ASSIGN_OR_RETURN(
        const bool is_same_ledger,
        HasLedgerIdentity(connection, std::span(call.ledger_ids().data(),
                                                call.ledger_ids_size())));
    if (!is_same_ledger)
      return absl::FailedPreconditionError("the call is for another ledger");
  }
  switch (GetCallKind(call)) {
    case OwnerCallKind::kRecordProgress:
      return WriteUnlockedRequests(connection, lock_filter, call,
                                   WriteProgress);
    case OwnerCallKind::kUndoClaims:
      return WriteUnlockedRequests(connection, lock_filter, call, UndoClaims);
    case OwnerCallKind::kRenewGrants:
      return WriteUnlockedRequests(connection, lock_filter, call, RenewGrants);
    case OwnerCallKind::kPollNotices:
      return PollNotices(connection, call);
    case OwnerCallKind::kPollTenants:
      return PollTenants(connection, call);
  }
  return absl::InternalError("unknown OwnerCallKind");
}

TenantDirectory DecodeTenants(const wire::OwnerReply& reply,
                              const TenantDirectory& known_tenants) {
  TenantDirectory tenants;
  if (reply.has_only_changed_tenants()) tenants = known_tenants;
  for (const wire::RelayedTenant& message : reply.tenants()) {
    tenants.SetTenant(
        {.id = message.id(),
         .name = message.name(),
         .max_streams = message.max_streams(),
         .expert_calls_per_second = message.expert_calls_per_second(),
         .weight = message.weight(),
         .is_suspended = message.is_suspended(),
         .monthly_expert_calls = message.monthly_expert_calls(),
         .is_cap_reached = message.is_cap_reached(),
         .is_deleted = message.is_deleted()},
        {message.key_hashes().begin(), message.key_hashes().end()});
  }
  return tenants;
}

}  // namespace moeserve
