#ifndef MOESERVE_STORAGE_LEDGER_IN_MEMORY_TENANT_TABLE_H_
#define MOESERVE_STORAGE_LEDGER_IN_MEMORY_TENANT_TABLE_H_

#include <memory>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "storage/ledger/tenant.h"

namespace moeserve::in_memory {

// The tenants and their valid keys. Ids count from 1.
class TenantTable {
 public:
  PutTenantResult PutTenant(const TenantUpdate& update);
  std::string CreateApiKey(TenantId tenant_id, OtherKeys other_keys);
  bool RevokeApiKey(TenantId tenant_id, const std::string& key_id);
  void SetCapReached(TenantId tenant_id, bool is_cap_reached);

  // Returns the error of RequestLog::Accept(). An empty `key_id` is valid.
  absl::Status CheckAccess(TenantId tenant_id, const std::string& key_id) const;

  const Tenant& GetTenant(TenantId tenant_id) const {
    return directory_->tenants().at(tenant_id - 1);
  }

  // Each change creates another directory.
  const std::shared_ptr<const TenantDirectory>& directory() const {
    return directory_;
  }

 private:
  const std::vector<std::string>& GetKeyHashes(TenantId tenant_id) const {
    return directory_->key_hashes().at(tenant_id - 1);
  }
  void SetTenant(Tenant tenant, std::vector<std::string> key_hashes);

  std::shared_ptr<const TenantDirectory> directory_ =
      std::make_shared<TenantDirectory>();
};

}  // namespace moeserve::in_memory

#endif  // MOESERVE_STORAGE_LEDGER_IN_MEMORY_TENANT_TABLE_H_
