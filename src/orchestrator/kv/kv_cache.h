#ifndef MOESERVE_ORCHESTRATOR_KV_KV_CACHE_H_
#define MOESERVE_ORCHESTRATOR_KV_KV_CACHE_H_

#include <memory>
#include <span>
#include <vector>

#include "orchestrator/kv/kv_page_pool.h"
#include "orchestrator/kv/prefix_cache.h"

namespace moeserve {

// The KV memory of one orchestrator. A sequence reserves its worst case when it
// is admitted and allocates pages as it grows, so it is never preempted. The
// prefix cache uses memory that no sequence has allocated. Not thread-safe.
class KvCache {
 public:
  // The pages of one sequence. Must not outlive the KvCache.
  class PageTable {
   public:
    PageTable(KvCache& cache, int max_position_count);
    PageTable(const PageTable&) = delete;
    PageTable& operator=(const PageTable&) = delete;
    ~PageTable();

    // Starts an empty table with a match from the prefix cache.
    void AdoptPrefix(PrefixCache::Match match);

    void AllocatePositions(int position_count);

    std::span<const KvPage> pages() const { return pages_; }
    // Stays valid as the table grows, so other threads may read its entries.
    std::byte* const* addresses() const { return addresses_.data(); }

   private:
    void AppendPage(KvPage page);

    KvCache& cache_;
    std::vector<KvPage> pages_;
    std::vector<std::byte*> addresses_;
  };

  KvCache(std::unique_ptr<KvPagePool> pool, size_t prefix_cache_bytes);

  // Returns the fraction of the memory that is reserved after a PageTable for
  // `added_position_count` positions is created, which requires at most 1.
  double GetReservedFraction(int added_position_count = 0) const;

  KvPagePool& pool() { return *pool_; }
  PrefixCache& prefix_cache() { return prefix_cache_; }

 private:
  KvPage AllocatePage();

  std::unique_ptr<KvPagePool> pool_;
  PrefixCache prefix_cache_;
  int reserved_page_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_KV_KV_CACHE_H_
