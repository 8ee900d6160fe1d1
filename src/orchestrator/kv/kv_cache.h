#ifndef MOESERVE_ORCHESTRATOR_KV_KV_CACHE_H_
#define MOESERVE_ORCHESTRATOR_KV_KV_CACHE_H_

#include <memory>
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

    // Frees the pages and the reservation, as soon as no PagePin exists.
    void Release();
    bool has_reservation() const {
      return reserved_page_count_ > 0 && !is_release_pending_;
    }

    // Replaces the pages with a match from the prefix cache.
    void AdoptPrefix(PrefixCache::Match match);
    // Allocates further positions of a prefix of full pages. The caller writes
    // them.
    void ExtendPrefix(int position_count) {
      AllocatePositions(position_count);
      prefix_position_count_ = position_count;
    }
    // The positions that came from those two, and so need no prefill.
    int prefix_position_count() const { return prefix_position_count_; }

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
    int prefix_position_count_ = 0;
    int pin_count_ = 0;
    bool is_release_pending_ = false;
  };

  // Keeps the pages of a table, which must outlive it, while other threads may
  // use them.
  class PagePin {
   public:
    explicit PagePin(PageTable& table) : table_(table) { ++table_.pin_count_; }
    PagePin(const PagePin&) = delete;
    PagePin& operator=(const PagePin&) = delete;
    ~PagePin() {
      if (--table_.pin_count_ == 0 && table_.is_release_pending_)
        table_.Release();
    }

   private:
    PageTable& table_;
  };

  KvCache(std::unique_ptr<KvPagePool> pool, size_t prefix_cache_bytes);

  // Returns the positions that can be reserved in all.
  int64_t GetPositionCapacity() const;
  double GetReservedFraction() const;
  int CountCachedPages() const { return prefix_cache_.GetPageCount(); }

  // Returns a page to follow `previous_pages`. Evicts from the prefix cache if
  // it must. Returns null if that is empty.
  KvPage TryAllocatePage(std::span<const KvPage> previous_pages = {});

  KvPagePool& pool() { return *pool_; }
  PrefixCache& prefix_cache() { return prefix_cache_; }

 private:
  KvPage AllocatePage(std::span<const KvPage> previous_pages);

  std::unique_ptr<KvPagePool> pool_;
  PrefixCache prefix_cache_;
  int reserved_page_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_KV_KV_CACHE_H_
