#ifndef MOESERVE_PROTOCOL_SESSION_PAGE_HASH_H_
#define MOESERVE_PROTOCOL_SESSION_PAGE_HASH_H_

#include <cstdint>
#include <span>
#include <vector>

#include "model/config.h"

namespace moeserve {

inline constexpr int kHashedPageTokenCount = 64;

// Identifies a tenant's tokens up to the end of a page. It only guides routing,
// so a collision costs at most a cache miss. Its lowest bit is zero.
using PageHash = uint32_t;

// Added to a PageHash in a list of changes if the page has left the cache.
inline constexpr uint32_t kPageRemovedBit = 1;

// Returns a hash for each full page of `tokens`.
std::vector<PageHash> ComputePageHashes(int64_t tenant_id,
                                        std::span<const TokenId> tokens);

// Returns the hash of a partial page with `tokens`, which follows a full one.
PageHash ComputePartialPageHash(PageHash previous_hash,
                                std::span<const TokenId> tokens);

// As ComputePageHashes(), and then the hashes of a partial page after them: of
// each multiple of 8 of its tokens, and of all. A next turn can differ from its
// history near the end.
std::vector<PageHash> ComputeAllPageHashes(int64_t tenant_id,
                                           std::span<const TokenId> tokens);

}  // namespace moeserve

#endif  // MOESERVE_PROTOCOL_SESSION_PAGE_HASH_H_
