#include "protocol/session/page_hash.h"

#include <xxhash.h>

#include <algorithm>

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

PageHash ComputePartialPageHash(PageHash previous_hash,
                                std::span<const TokenId> tokens) {
  const uint64_t hash =
      XXH3_64bits_withSeed(tokens.data(), tokens.size_bytes(), previous_hash);
  return static_cast<PageHash>(hash) & ~kPageRemovedBit;
}

std::vector<PageHash> ComputeAllPageHashes(int64_t tenant_id,
                                           std::span<const TokenId> tokens) {
  std::vector<PageHash> hashes = ComputePageHashes(tenant_id, tokens);
  const auto partial_page = tokens.last(tokens.size() % kHashedPageTokenCount);
  if (hashes.empty()) return hashes;
  constexpr size_t kStepTokenCount = 8;
  const PageHash previous_hash = hashes.back();
  for (size_t length = 0; length < partial_page.size();) {
    length = std::min(length + kStepTokenCount, partial_page.size());
    hashes.push_back(
        ComputePartialPageHash(previous_hash, partial_page.first(length)));
  }
  return hashes;
}

}  // namespace moeserve
