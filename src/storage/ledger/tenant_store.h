#ifndef MOESERVE_STORAGE_LEDGER_TENANT_STORE_H_
#define MOESERVE_STORAGE_LEDGER_TENANT_STORE_H_

#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "storage/ledger/tenant.h"
#include "storage/postgres/connection.h"

// Blocking statements about tenants and keys.
namespace moeserve {

// Returns a value that changes with every change of a tenant or key.
absl::StatusOr<std::string> ReadTenantVersion(postgres::Connection& connection);

// Makes the server refuse this session's changes of tenants and keys after the
// current deadline of `connection`, so that one which has timed out cannot
// override a later one.
absl::Status SetTenantWriteDeadline(postgres::Connection& connection);

// The tenants are ordered by id.
absl::StatusOr<TenantDirectory> ReadTenants(postgres::Connection& connection);

// Returns the tenants that have changed since `known_version`, merged into
// `known_tenants`, or nothing if the ledger no longer has those changes.
absl::StatusOr<std::optional<TenantDirectory>> ReadTenantChanges(
    postgres::Connection& connection, const std::string& known_version,
    const TenantDirectory& known_tenants = {});

// Like ReadTenants(), but reads only the changes since `known_tenants`, which
// are those of `known_version`, if the ledger still has those changes.
absl::StatusOr<TenantDirectory> RefreshTenants(
    postgres::Connection& connection, const std::string& known_version,
    const TenantDirectory& known_tenants);

// Returns NotFound for an unknown name.
absl::StatusOr<Tenant> ReadTenant(postgres::Connection& connection,
                                  const std::string& name);

// Creates a tenant with the key `api_key`. Returns AlreadyExists if a tenant
// has the name in any letter case.
absl::StatusOr<Tenant> InsertTenant(postgres::Connection& connection,
                                    const TenantUpdate& settings,
                                    const std::string& api_key);

// Returns NotFound for an unknown name.
absl::StatusOr<Tenant> UpdateTenant(postgres::Connection& connection,
                                    const TenantUpdate& update);

// Applies ValidateTenantState() to the stored tenant, or to a new one.
absl::Status CheckTenantState(postgres::Connection& connection,
                              const TenantUpdate& update);

// Updates a tenant, or inserts it. An `update` that suspends, or that only ends
// a suspension, never inserts. The result holds `api_key` if the tenant has
// that key. Idempotent.
absl::StatusOr<PutTenantResult> WriteTenant(postgres::Connection& connection,
                                            const TenantUpdate& update,
                                            const std::string& api_key);

// Changes nothing. Returns the tenants as `updates` would leave them, with a
// key for each new one. `updates` must have distinct names. Returns
// AlreadyExists if a new name differs from a tenant's only in case.
absl::StatusOr<std::vector<PutTenantResult>> PlanImport(
    postgres::Connection& connection, const std::vector<TenantUpdate>& updates);

// Creates or updates all of `updates`, or none. `plan` is from PlanImport().
// Fails if one of its new names has been taken since.
absl::Status ImportTenants(postgres::Connection& connection,
                           const std::vector<TenantUpdate>& updates,
                           const std::vector<PutTenantResult>& plan);

// Suspends the tenant and revokes its keys. Maintenance then deletes its
// prompts and output. Its requests and usage stay. Returns NotFound for an
// unknown name.
absl::StatusOr<Tenant> DeleteTenant(postgres::Connection& connection,
                                    const std::string& name);

// A repeat changes nothing, even if `api_key` has been revoked since.
absl::Status AddApiKey(postgres::Connection& connection, TenantId tenant_id,
                       const std::string& api_key, OtherKeys other_keys);

// Returns false if the tenant never had a key with the id `key_id`. Idempotent.
absl::StatusOr<bool> RevokeApiKey(postgres::Connection& connection,
                                  TenantId tenant_id,
                                  const std::string& key_id);

// Oldest first.
absl::StatusOr<std::vector<ApiKeyInfo>> ReadApiKeys(
    postgres::Connection& connection, TenantId tenant_id, bool include_revoked);

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_TENANT_STORE_H_
