#include "storage/ledger/in_memory/tenant_table.h"

#include <algorithm>
#include <utility>

#include "base/crypto.h"

namespace moeserve::in_memory {

PutTenantResult TenantTable::PutTenant(const TenantUpdate& update) {
  const Tenant* previous = directory_->FindByName(update.name);
  const bool is_new = previous == nullptr;
  Tenant tenant = is_new ? Tenant{.id = std::ssize(directory_->tenants()) + 1,
                                  .name = update.name}
                         : *previous;
  tenant.max_streams = update.max_streams.value_or(tenant.max_streams);
  tenant.expert_calls_per_second =
      update.expert_calls_per_second.value_or(tenant.expert_calls_per_second);
  tenant.weight = update.weight.value_or(tenant.weight);
  tenant.is_suspended = update.is_suspended.value_or(tenant.is_suspended);
  tenant.monthly_expert_calls =
      update.monthly_expert_calls.value_or(tenant.monthly_expert_calls);
  if (!is_new) {
    SetTenant(tenant, GetKeyHashes(tenant.id));
    return {tenant};
  }
  SetTenant(tenant, {});
  return {tenant, CreateApiKey(tenant.id, OtherKeys::kKeep)};
}

std::string TenantTable::CreateApiKey(TenantId tenant_id,
                                      OtherKeys other_keys) {
  std::vector<std::string> key_hashes;
  if (other_keys == OtherKeys::kKeep) key_hashes = GetKeyHashes(tenant_id);
  std::string api_key = GenerateApiKey();
  key_hashes.push_back(ComputeSha256(api_key));
  SetTenant(GetTenant(tenant_id), std::move(key_hashes));
  return api_key;
}

bool TenantTable::RevokeApiKey(TenantId tenant_id, const std::string& key_id) {
  std::vector<std::string> key_hashes = GetKeyHashes(tenant_id);
  const size_t erased_count =
      std::erase_if(key_hashes, [&key_id](const std::string& key_hash) {
        return ConvertKeyHashToId(key_hash) == key_id;
      });
  SetTenant(GetTenant(tenant_id), std::move(key_hashes));
  return erased_count > 0;
}

void TenantTable::SetCapReached(TenantId tenant_id, bool is_cap_reached) {
  Tenant tenant = GetTenant(tenant_id);
  if (std::exchange(tenant.is_cap_reached, is_cap_reached) != is_cap_reached)
    SetTenant(tenant, GetKeyHashes(tenant_id));
}

absl::Status TenantTable::CheckAccess(TenantId tenant_id,
                                      const std::string& key_id) const {
  if (!key_id.empty() && std::ranges::count(GetKeyHashes(tenant_id), key_id,
                                            ConvertKeyHashToId) == 0) {
    return absl::UnauthenticatedError("the API key is invalid or revoked");
  }
  if (GetTenant(tenant_id).is_suspended)
    return absl::PermissionDeniedError("the tenant is suspended");
  return absl::OkStatus();
}

void TenantTable::SetTenant(Tenant tenant,
                            std::vector<std::string> key_hashes) {
  auto directory = std::make_shared<TenantDirectory>(*directory_);
  directory->SetTenant(std::move(tenant), std::move(key_hashes));
  directory_ = std::move(directory);
}

}  // namespace moeserve::in_memory
