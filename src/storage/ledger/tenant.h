#ifndef MOESERVE_STORAGE_LEDGER_TENANT_H_
#define MOESERVE_STORAGE_LEDGER_TENANT_H_

#include <boost/json/object.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/status/status.h"

namespace moeserve {

using TenantId = int64_t;

// The value of a quota field that sets no limit. A quota of 0 admits nothing.
inline constexpr int64_t kUnlimited = -1;

// The defaults are those of a new tenant.
struct Tenant {
  TenantId id = 0;
  std::string name;
  int64_t max_streams = 256;
  int64_t expert_calls_per_second = 2'000'000;
  double weight = 1;
  bool is_suspended = false;
  int64_t monthly_expert_calls = kUnlimited;  // The cap for each UTC month.
  bool is_cap_reached = false;
  bool is_deleted = false;  // Implies `is_suspended`.
};

// Absent fields keep their value, or get the default in a new tenant.
struct TenantUpdate {
  bool operator==(const TenantUpdate&) const = default;

  std::string name;
  std::optional<int64_t> max_streams;
  std::optional<int64_t> expert_calls_per_second;
  std::optional<double> weight;
  std::optional<bool> is_suspended;
  std::optional<int64_t> monthly_expert_calls;
  // Read-only, and accepted so that the body of a GET can be sent back.
  std::optional<std::string> state;
};

struct PutTenantResult {
  Tenant tenant;
  std::optional<std::string> api_key;  // Present if the tenant was created.
};

struct ApiKeyInfo {
  std::string id;  // From GetApiKeyId().
  int64_t created_time = 0;
  std::optional<int64_t> revoked_time;
};

// What happens to a tenant's keys when it gets a new one.
enum class OtherKeys { kKeep, kRevoke };

// These return InvalidArgument with the field and its value.
absl::Status ValidateTenantName(std::string_view name);
absl::Status ValidateKeyId(std::string_view key_id);
absl::Status ValidateTenantUpdate(const TenantUpdate& update);
// Accepts an `update.state` that `tenant` can have had before `update`, which
// may be a repeat.
absl::Status ValidateTenantState(const TenantUpdate& update,
                                 const Tenant& tenant);

std::string GenerateApiKey();
// Returns false if GenerateApiKey() cannot return `text`.
bool HasApiKeyFormat(std::string_view text);

// Returns the first 12 hexadecimal digits of the key's SHA-256.
std::string GetApiKeyId(std::string_view api_key);
std::string ConvertKeyHashToId(const std::string& key_hash);

const char* GetStateName(const Tenant& tenant);

// Returns the name, quotas, weight and state. No limit is null.
boost::json::object ConvertTenantToJson(const Tenant& tenant);

// A snapshot of all tenants and the hashes of their valid keys.
class TenantDirectory {
 public:
  // Adds `tenant`, or replaces the one with its id. `key_hashes` are SHA-256
  // digests.
  void SetTenant(Tenant tenant, std::vector<std::string> key_hashes);

  // These return null if there is no match. Suspended tenants are returned.
  const Tenant* FindByApiKey(std::string_view api_key) const;
  const Tenant* FindByKeyHash(const std::string& key_hash) const;
  const Tenant* FindByName(std::string_view name) const;  // In linear time.

  // In the order in which they were added.
  const std::vector<Tenant>& tenants() const { return tenants_; }
  // Has an element for each of tenants().
  const std::vector<std::vector<std::string>>& key_hashes() const {
    return index_->key_hashes;
  }

 private:
  struct Index {
    std::vector<std::vector<std::string>> key_hashes;
    absl::flat_hash_map<TenantId, size_t> by_id;
    absl::flat_hash_map<std::string, size_t> by_key_hash;
  };

  std::vector<Tenant> tenants_;
  // Copies share it until a tenant is added or a key changes, so that a change
  // of settings or of the state copies little.
  std::shared_ptr<Index> index_ = std::make_shared<Index>();
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_TENANT_H_
