#include "protocol/session/page_hash.h"

#include <xxhash.h>

namespace moeserve {

std::vector<PageHash> ComputePageHashes(int64_t tenant_id,
                                        std::span<const TokenId> tokens) {
  std::vector<PageHash> hashes;
  uint64_t hash = tenant_id;
  for (; tokens.size() >= kHashedPageTokenCount;
       tokens = tokens.subspan(kHashedPageTokenCount)) {
    hash = XXH3_64bits_withSeed(tokens.data(),
                                kHashedPageTokenCount * sizeof(TokenId), hash);
    hashes.push_back(static_cast<PageHash>(hash) & ~kPageRemovedBit);
  }
  return hashes;
}

}  // namespace moeserve
