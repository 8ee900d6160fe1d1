#include "storage/ledger/tenant.h"

#include <fmt/format.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "base/crypto.h"
#include "base/parameter_error.h"
#include "base/status_macros.h"

namespace moeserve {
namespace {

constexpr std::string_view kApiKeyPrefix = "sk-";
constexpr size_t kApiKeyByteCount = 24;
constexpr size_t kMaxNameLength = 64;
constexpr size_t kKeyIdLength = 12;
constexpr double kMinWeight = 1e-3;
constexpr double kMaxWeight = 1e6;

absl::Status ValidateQuota(std::string_view field,
                           std::optional<int64_t> quota) {
  if (quota.value_or(0) >= kUnlimited) return absl::OkStatus();
  return MakeParameterError(
      field, fmt::format("{} must be at least 0; got {}", field, *quota));
}

}  // namespace

const char* GetStateName(const Tenant& tenant) {
  if (tenant.is_deleted) return "deleted";
  if (tenant.is_suspended) return "suspended";
  return tenant.is_cap_reached ? "cap_reached" : "active";
}

absl::Status ValidateTenantName(std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' ||
           character == '_' || character == '.';
  };
  if (!name.empty() && name.size() <= kMaxNameLength &&
      absl::ascii_isalnum(name[0]) && std::ranges::all_of(name, is_allowed)) {
    return absl::OkStatus();
  }
  return MakeParameterError(
      "name",
      fmt::format(
          "name must be 1 to {} ASCII letters, digits, '-', '_' or '.', and "
          "start "
          "with a letter or digit; got \"{}\"",
          kMaxNameLength,
          absl::CHexEscape(std::string(name.substr(0, 2 * kMaxNameLength)))));
}

absl::Status ValidateKeyId(std::string_view key_id) {
  if (key_id.size() == kKeyIdLength &&
      std::ranges::all_of(key_id, absl::ascii_isxdigit))
    return absl::OkStatus();
  // The value is not quoted, because it may be the key itself.
  return MakeParameterError("key_id",
                            fmt::format("key_id must be {} hexadecimal digits, "
                                        "as in the list of the tenant's keys",
                                        kKeyIdLength));
}

absl::Status ValidateTenantUpdate(const TenantUpdate& update) {
  RETURN_IF_ERROR(ValidateTenantName(update.name));
  RETURN_IF_ERROR(ValidateQuota("max_streams", update.max_streams));
  RETURN_IF_ERROR(
      ValidateQuota("expert_calls_per_second", update.expert_calls_per_second));
  RETURN_IF_ERROR(
      ValidateQuota("monthly_expert_calls", update.monthly_expert_calls));
  const double weight = update.weight.value_or(1);
  if (weight >= kMinWeight && weight <= kMaxWeight) return absl::OkStatus();
  return MakeParameterError(
      "weight", fmt::format("weight must be in [{}, {}]; got {}", kMinWeight,
                            kMaxWeight, weight));
}

absl::Status ValidateTenantState(const TenantUpdate& update,
                                 const Tenant& tenant) {
  const bool may_have_been_deleted =
      tenant.is_deleted || !update.is_suspended.value_or(true);
  if (!update.state || update.state == "active" ||
      update.state == "cap_reached" || update.state == "suspended" ||
      (update.state == "deleted" && may_have_been_deleted)) {
    return absl::OkStatus();
  }
  return MakeParameterError(
      "state",
      fmt::format("state is read-only, so omit it and set suspended; the "
                  "tenant's state is \"{}\"; got \"{}\"",
                  GetStateName(tenant),
                  absl::CHexEscape(update.state->substr(0, kMaxNameLength))));
}

std::string GenerateApiKey() {
  return std::string(kApiKeyPrefix) + GenerateRandomHex(kApiKeyByteCount);
}

bool HasApiKeyFormat(std::string_view text) {
  return text.starts_with(kApiKeyPrefix) &&
         text.size() == kApiKeyPrefix.size() + 2 * kApiKeyByteCount;
}

std::string GetApiKeyId(std::string_view api_key) {
  return ConvertKeyHashToId(ComputeSha256(api_key));
}

std::string ConvertKeyHashToId(const std::string& key_hash) {
  return absl::BytesToHexString(key_hash.substr(0, kKeyIdLength / 2));
}

boost::json::object ConvertTenantToJson(const Tenant& tenant) {
  const auto describe_quota = [](int64_t quota) {
    return quota == kUnlimited ? boost::json::value()
                               : boost::json::value(quota);
  };
  return {{"name", tenant.name},
          {"max_streams", describe_quota(tenant.max_streams)},
          {"expert_calls_per_second",
           describe_quota(tenant.expert_calls_per_second)},
          {"weight", tenant.weight},
          {"suspended", tenant.is_suspended},
          {"monthly_expert_calls", describe_quota(tenant.monthly_expert_calls)},
          {"state", GetStateName(tenant)}};
}

void TenantDirectory::SetTenant(Tenant tenant,
                                std::vector<std::string> key_hashes) {
  const auto known = index_->by_id.find(tenant.id);
  if (known != index_->by_id.end() &&
      index_->key_hashes[known->second] == key_hashes) {
    tenants_[known->second] = std::move(tenant);
    return;
  }
  if (index_.use_count() > 1) index_ = std::make_shared<Index>(*index_);
  const size_t index =
      index_->by_id.try_emplace(tenant.id, tenants_.size()).first->second;
  tenants_.resize(index_->by_id.size());
  index_->key_hashes.resize(index_->by_id.size());
  for (const std::string& key_hash : index_->key_hashes[index])
    index_->by_key_hash.erase(key_hash);
  for (const std::string& key_hash : key_hashes)
    index_->by_key_hash[key_hash] = index;
  tenants_[index] = std::move(tenant);
  index_->key_hashes[index] = std::move(key_hashes);
}

const Tenant* TenantDirectory::FindByApiKey(std::string_view api_key) const {
  return FindByKeyHash(ComputeSha256(api_key));
}

const Tenant* TenantDirectory::FindByKeyHash(
    const std::string& key_hash) const {
  const auto entry = index_->by_key_hash.find(key_hash);
  return entry == index_->by_key_hash.end() ? nullptr
                                            : &tenants_[entry->second];
}

const Tenant* TenantDirectory::FindByName(std::string_view name) const {
  const auto tenant = std::ranges::find(tenants_, name, &Tenant::name);
  return tenant == tenants_.end() ? nullptr : &*tenant;
}

}  // namespace moeserve
