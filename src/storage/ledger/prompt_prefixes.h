#ifndef MOESERVE_STORAGE_LEDGER_PROMPT_PREFIXES_H_
#define MOESERVE_STORAGE_LEDGER_PROMPT_PREFIXES_H_

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "storage/ledger/request_record.h"

// The ledger's index of recent prompts, which decides the cached tokens of a
// request. See journal/design/paid-prefixes.md.
namespace moeserve {

// The unit in which a prefix that ends inside an earlier prompt is found.
inline constexpr int kPrefixPageTokenCount = 64;

struct PrefixQuery {
  // NOLINTNEXTLINE(modernize-use-nullptr): the generated comparison with 0.
  auto operator<=>(const PrefixQuery&) const = default;

  TenantId tenant_id = 0;
  uint64_t model_fingerprint = 0;
  std::vector<TokenId> prompt;
  // Requests that have ended and match no more tokens may be omitted.
  int known_token_count = 0;
};

// A request of the same tenant and model that runs, or has ended in the last 5
// minutes. The query starts with its prompt, apart from CountSuffixTokens(), or
// shares whole pages with it. The match then describes only these pages, and
// without a recorded token it has the query's length and a `renewal_age` of 0.
struct PrefixMatch {
  // The last token of an output has had no pass.
  int CountPaidTokens() const {
    if (recorded_token_count == 0) return 0;
    return std::min(matched_token_count,
                    prompt_token_count + recorded_token_count - 1);
  }

  int prompt_token_count = 0;
  // Of its prompt, followed by its recorded output if it has one choice.
  int matched_token_count = 0;
  int recorded_token_count = 0;  // What it is billed for if it ends now.
  // The age of its owner's lease plus the delay of that owner's writes, if
  // the owner may still record deliveries.
  std::optional<Duration> renewal_age;
  // As in RequestRecord. Set if the query may continue one of several choices.
  std::vector<TokenId> tokens;
  std::string payload;
};

// Returns the last tokens of a prompt that its next turn may lack, because in
// text they can merge with the answer.
inline int CountSuffixTokens(size_t prompt_token_count) {
  return static_cast<int>(std::min<size_t>(4, prompt_token_count / 16));
}

// Returns 6 bytes for the model, and 6 for each full page of
// `tokens`. Each hash covers all that precedes it, so the results for prompts
// with common pages are adjacent in byte order. They omit the tenant, whose id
// a restore can change.
std::string ComputePrefixHashes(uint64_t model_fingerprint,
                                std::span<const TokenId> tokens);

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_PROMPT_PREFIXES_H_
