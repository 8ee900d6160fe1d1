#ifndef MOESERVE_GATEWAY_SESSION_CLIENT_SIGNATURE_TABLE_H_
#define MOESERVE_GATEWAY_SESSION_CLIENT_SIGNATURE_TABLE_H_

#include <cstddef>
#include <cstdint>
#include <optional>
#include <unordered_map>

#include "protocol/session/expert_signature.h"

namespace moeserve {

// Predicts the experts of a request from those of the recent requests with its
// prefix or, if there was none, of its tenant.
class SignatureTable {
 public:
  // At least this many recently recorded keys are kept, and at most twice that.
  static constexpr size_t kGenerationSize = 4096;

  void RecordSignature(int64_t tenant_id, uint64_t prefix_key,
                       const ExpertSignature& signature);

  std::optional<ExpertSignature> PredictSignature(int64_t tenant_id,
                                                  uint64_t prefix_key) const;

 private:
  // Keys are prefix keys, which are hashes, and tenant ids.
  using Map = std::unordered_map<uint64_t, ExpertSignature>;

  const ExpertSignature* FindMean(uint64_t key) const;

  Map current_generation_;
  Map previous_generation_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_SESSION_CLIENT_SIGNATURE_TABLE_H_
