#ifndef MOESERVE_GATEWAY_GRAMMAR_CACHE_H_
#define MOESERVE_GATEWAY_GRAMMAR_CACHE_H_

#include <memory>
#include <optional>

#include "base/clock.h"
#include "gateway/api/constraint_fields.h"
#include "model/grammar/lru_cache.h"
#include "storage/ledger/ledger.h"

namespace moeserve {

// One request's use of a GrammarCache.
struct GrammarLookup {
  TenantId tenant_id = 0;
  // Otherwise a miss is an error, so that the caller can leave the event loop.
  bool may_compile = false;
  bool has_missed = false;
  Duration compilation_time{};
};

// The grammars that a gateway has compiled recently. Tenants share no entry, so
// none can time another's schemas. Thread-safe.
class GrammarCache {
 public:
  // `tokenizer` must outlive the cache.
  explicit GrammarCache(const Tokenizer& tokenizer) : tokenizer_(tokenizer) {}

  absl::StatusOr<std::shared_ptr<const Grammar>> GetGrammar(
      GrammarLookup& lookup, const OutputSpecification& specification);

 private:
  const Tokenizer& tokenizer_;
  LruCache<Grammar> grammars_{size_t{64} << 20};
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_GRAMMAR_CACHE_H_
