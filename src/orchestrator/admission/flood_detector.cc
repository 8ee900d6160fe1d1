#include "orchestrator/admission/flood_detector.h"

#include <cstdint>

#include "absl/container/flat_hash_map.h"
#include "orchestrator/admission/fair_queue.h"

namespace moeserve {
namespace {

constexpr size_t kRecentPromptCount = 64;
// The fraction of the tokens that the large tenants of a flood offer together.
constexpr double kMinFloodFraction = 2.0 / 3;
// Routing concentrates a tenant on few orchestrators, so a flooding one must
// also have this fraction of its gateway's requests.
constexpr double kMinFloodStreamFraction = 0.25;

}  // namespace

void FloodDetector::RecordPrompt(TenantId tenant, int token_count,
                                 double stream_fraction) {
  if (prompts_.size() == kRecentPromptCount) prompts_.pop_front();
  prompts_.push_back(
      {tenant, token_count,
       stream_fraction > 0 && stream_fraction < kMinFloodStreamFraction});
  absl::flat_hash_map<TenantId, int64_t> token_counts;
  int64_t total_token_count = 0;
  for (const Prompt& prompt : prompts_) {
    total_token_count += prompt.token_count;
    if (!prompt.is_tenant_small)
      token_counts[prompt.tenant] += prompt.token_count;
  }
  flooding_tenants_.clear();
  int64_t flood_token_count = 0;
  for (const auto& [large_tenant, count] : token_counts) {
    if (count <= kMinShareFraction * total_token_count) continue;
    flooding_tenants_.insert(large_tenant);
    flood_token_count += count;
  }
  if (flood_token_count < kMinFloodFraction * total_token_count)
    flooding_tenants_.clear();
}

}  // namespace moeserve
