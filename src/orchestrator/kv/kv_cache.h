#ifndef MOESERVE_ORCHESTRATOR_KV_KV_CACHE_H_
#define MOESERVE_ORCHESTRATOR_KV_KV_CACHE_H_

#include <list>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "orchestrator/kv/kv_page_pool.h"
#include "orchestrator/kv/prefix_cache.h"

namespace moeserve {

// The KV memory of one orchestrator. A sequence allocates only pages that it
// has reserved. The prefix cache uses memory that no sequence has allocated.
// Not thread-safe.
class KvCache {
 public:
  // The pages of one sequence. Must not outlive the KvCache.
  class PageTable {
   public:
    PageTable(KvCache& cache, int max_position_count);
    PageTable(const PageTable&) = delete;
    PageTable& operator=(const PageTable&) = delete;
    ~PageTable();

    // Extends the reservation to `position_count`, unless that exceeds the
    // memory.
    bool TryReserve(int position_count);
    int GetReservedPositionCount() const {
      return reserved_page_count_ * kKvPagePositionCount;
    }

    // Makes the pages cache memory that no lookup finds. They must not be
    // written again, and eviction can shorten pages(). A repeated call renews
    // their time of use.
    void ReleaseReservation(TimePoint now);
    bool is_evictable() const { return evictable_entry_.has_value(); }

    // Starts an empty table with a match from the prefix cache.
    void AdoptPrefix(PrefixCache::Match match);

    void AllocatePositions(int position_count);

    std::span<const KvPage> pages() const { return pages_; }
    // Stays valid as the table grows, so other threads may read its entries.
    std::byte* const* addresses() const { return addresses_.data(); }

   private:
    friend class KvCache;

    void AppendPage(KvPage page);

    KvCache& cache_;
    int reserved_page_count_ = 0;
    std::vector<KvPage> pages_;
    std::vector<std::byte*> addresses_;
    std::optional<std::list<PageTable*>::iterator> evictable_entry_;
    TimePoint last_use_time_;  // Set only if it is evictable.
  };

  KvCache(std::unique_ptr<KvPagePool> pool, size_t prefix_cache_bytes);

  // Returns the positions that can be reserved in all.
  int64_t GetPositionCapacity() const;
  double GetReservedFraction() const;

  // Counts the pages of the prefix cache, and those that only one evictable
  // table holds.
  int CountCachedPages() const;

  // Empties the evictable tables that were last used by `expiry_time`, and
  // evicts pages until CountCachedPages() is within `prefix_cache_bytes`.
  void TrimEvictableTables(TimePoint expiry_time);

  KvPagePool& pool() { return *pool_; }
  PrefixCache& prefix_cache() { return prefix_cache_; }

 private:
  KvPage AllocatePage();
  // Frees one page, from the end of the least recently used evictable tables.
  // Returns false if that is impossible.
  bool EvictTablePage();

  std::unique_ptr<KvPagePool> pool_;
  PrefixCache prefix_cache_;
  std::list<PageTable*> evictable_tables_;  // Least recently used first.
  int reserved_page_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_KV_KV_CACHE_H_
