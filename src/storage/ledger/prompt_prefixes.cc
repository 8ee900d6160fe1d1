#include "storage/ledger/prompt_prefixes.h"

#include "base/crypto.h"

namespace moeserve {

// A tenant that could construct collisions would not pay for its prompts.
std::string ComputePrefixHashes(uint64_t model_fingerprint,
                                std::span<const TokenId> tokens) {
  constexpr size_t kHashSize = 6;
  std::string digest = ComputeSha256(std::to_string(model_fingerprint));
  std::string hashes = digest.substr(0, kHashSize);
  for (; tokens.size() >= kPrefixPageTokenCount;
       tokens = tokens.subspan(kPrefixPageTokenCount)) {
    digest.append(reinterpret_cast<const char*>(tokens.data()),
                  kPrefixPageTokenCount * sizeof(TokenId));
    digest = ComputeSha256(digest);
    hashes.append(digest, 0, kHashSize);
  }
  return hashes;
}

}  // namespace moeserve
