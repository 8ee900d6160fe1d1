#include "gateway/session_client/signature_table.h"

#include <utility>

namespace moeserve {
namespace {

// The weight of the newest request. Three requests outweigh all earlier ones.
constexpr float kSampleWeight = 0.25;

}  // namespace

void SignatureTable::RecordSignature(int64_t tenant_id, uint64_t prefix_key,
                                     const ExpertSignature& signature) {
  for (const uint64_t key : {prefix_key, static_cast<uint64_t>(tenant_id)}) {
    const ExpertSignature* old_mean = FindMean(key);
    ExpertSignature mean = old_mean != nullptr ? *old_mean : signature;
    BlendSignature(signature, kSampleWeight, mean);
    current_generation_[key] = mean;
    if (current_generation_.size() == kGenerationSize) {
      previous_generation_ = std::exchange(current_generation_, {});
    }
  }
}

std::optional<ExpertSignature> SignatureTable::PredictSignature(
    int64_t tenant_id, uint64_t prefix_key) const {
  for (const uint64_t key : {prefix_key, static_cast<uint64_t>(tenant_id)}) {
    if (const ExpertSignature* mean = FindMean(key)) return *mean;
  }
  return std::nullopt;
}

const ExpertSignature* SignatureTable::FindMean(uint64_t key) const {
  for (const Map* map : {&current_generation_, &previous_generation_}) {
    if (const auto entry = map->find(key); entry != map->end()) {
      return &entry->second;
    }
  }
  return nullptr;
}

}  // namespace moeserve
