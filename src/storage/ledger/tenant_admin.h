#ifndef MOESERVE_STORAGE_LEDGER_TENANT_ADMIN_H_
#define MOESERVE_STORAGE_LEDGER_TENANT_ADMIN_H_

#include <memory>
#include <string>
#include <vector>

#include "storage/ledger/ledger_callback.h"
#include "storage/ledger/tenant.h"

namespace moeserve {

// Reads and changes tenants and their API keys. See LedgerCallback for the
// threading rules.
class TenantAdmin {
 public:
  virtual ~TenantAdmin() = default;

  // Null until the first load. At most about 300 ms old while the ledger is
  // up, and kept during an outage.
  virtual std::shared_ptr<const TenantDirectory> tenants() const = 0;

  // Runs `callback` once tenants() has every change that preceded this call, or
  // with Unavailable.
  virtual void WaitForCurrentTenants(
      std::function<void(absl::Status)> callback) = 0;

  // Creates or updates a tenant; tenants() has the change when `callback` runs.
  // InvalidArgument as from ValidateTenantUpdate().
  virtual void PutTenant(TenantUpdate update,
                         LedgerCallback<PutTenantResult> callback) = 0;

  // Like PutTenant(), for DeleteTenant() of tenant_store.h.
  virtual void DeleteTenant(const std::string& name,
                            LedgerCallback<Tenant> callback) = 0;

  // Like PutTenant(), for keys. CreateApiKey() returns the new key, and
  // RevokeApiKey() returns whether the tenant had a key with that id.
  virtual void CreateApiKey(TenantId tenant_id, OtherKeys other_keys,
                            LedgerCallback<std::string> callback) = 0;
  virtual void RevokeApiKey(TenantId tenant_id, const std::string& key_id,
                            LedgerCallback<bool> callback) = 0;

  virtual void ListApiKeys(
      TenantId tenant_id, bool include_revoked,
      LedgerCallback<std::vector<ApiKeyInfo>> callback) = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_TENANT_ADMIN_H_
