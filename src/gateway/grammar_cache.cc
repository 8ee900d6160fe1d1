#include "gateway/grammar_cache.h"

#include <string>
#include <utility>

#include "base/status_macros.h"
#include "fmt/format.h"

namespace moeserve {

absl::StatusOr<std::shared_ptr<const Grammar>> GrammarCache::GetGrammar(
    GrammarLookup& lookup, const OutputSpecification& specification) {
  std::string key =
      fmt::format("{} {}", lookup.tenant_id, specification.MakeCacheKey());
  if (auto grammar = grammars_.FindValue(key)) return grammar;
  lookup.has_missed = true;
  if (!lookup.may_compile) {
    return absl::UnavailableError("the grammar is not compiled yet");
  }
  const Duration start_time = GetThreadCpuTime();
  ASSIGN_OR_RETURN(auto grammar, CompileGrammar(specification, tokenizer_));
  grammars_.AddValue(std::move(key), grammar, grammar->EstimateMemorySize());
  lookup.compilation_time += GetThreadCpuTime() - start_time;
  return grammar;
}

}  // namespace moeserve
