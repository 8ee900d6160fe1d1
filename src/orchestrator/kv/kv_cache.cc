#include "orchestrator/kv/kv_cache.h"

#include <cassert>
#include <cstring>
#include <stdexcept>
#include <utility>

namespace moeserve {
namespace {

int CountPages(int position_count) {
  return DivideRoundingUp(position_count, kKvPagePositionCount);
}

}  // namespace

KvCache::PageTable::PageTable(KvCache& cache, int max_position_count)
    : cache_(cache), addresses_(CountPages(max_position_count)) {}

KvCache::PageTable::~PageTable() {
  cache_.reserved_page_count_ -= reserved_page_count_;
  if (evictable_entry_) cache_.evictable_tables_.erase(*evictable_entry_);
}

void KvCache::PageTable::ReleaseReservation(TimePoint now) {
  cache_.reserved_page_count_ -= std::exchange(reserved_page_count_, 0);
  std::list<PageTable*>& tables = cache_.evictable_tables_;
  if (evictable_entry_) tables.erase(*evictable_entry_);
  evictable_entry_ = tables.insert(tables.end(), this);
  last_use_time_ = now;
}

bool KvCache::PageTable::TryReserve(int position_count) {
  const int64_t added_count =
      std::max(0, CountPages(position_count) - reserved_page_count_);
  if ((cache_.reserved_page_count_ + added_count) * kKvPagePositionCount >
      cache_.GetPositionCapacity()) {
    return false;
  }
  cache_.reserved_page_count_ += added_count;
  reserved_page_count_ += added_count;
  return true;
}

void KvCache::PageTable::AdoptPrefix(PrefixCache::Match match) {
  if (match.token_count % kKvPagePositionCount != 0) {
    KvPage copy = cache_.AllocatePage();
    std::memcpy(copy.get(), match.pages.back().get(),
                cache_.pool_->page_size());
    match.pages.back() = std::move(copy);
  }
  for (KvPage& page : match.pages) AppendPage(std::move(page));
}

void KvCache::PageTable::AllocatePositions(int position_count) {
  while (pages_.size() < CountPages(position_count)) {
    AppendPage(cache_.AllocatePage());
  }
}

void KvCache::PageTable::AppendPage(KvPage page) {
  assert(pages_.size() < reserved_page_count_);
  addresses_.at(pages_.size()) = page.get();
  pages_.push_back(std::move(page));
}

KvCache::KvCache(std::unique_ptr<KvPagePool> pool, size_t prefix_cache_bytes)
    : pool_(std::move(pool)),
      prefix_cache_(prefix_cache_bytes / pool_->page_size()) {}

int64_t KvCache::GetPositionCapacity() const {
  // One page stays unreserved for the source of the copy in AdoptPrefix().
  return int64_t{pool_->page_capacity() - 1} * kKvPagePositionCount;
}

double KvCache::GetReservedFraction() const {
  return static_cast<double>(reserved_page_count_) * kKvPagePositionCount /
         GetPositionCapacity();
}

int KvCache::CountCachedPages() const {
  int page_count = prefix_cache_.GetPageCount();
  for (const PageTable* table : evictable_tables_) {
    for (const KvPage& page : table->pages_)
      page_count += page.use_count() == 1;
  }
  return page_count;
}

void KvCache::TrimEvictableTables(TimePoint expiry_time) {
  for (PageTable* table : evictable_tables_) {
    if (table->last_use_time_ <= expiry_time) table->pages_.clear();
  }
  const int capacity = prefix_cache_.page_capacity();
  int table_page_count = CountCachedPages() - prefix_cache_.GetPageCount();
  while (table_page_count + prefix_cache_.GetPageCount() > capacity) {
    if (table_page_count > PrefixCache::kProbationFraction * capacity) {
      EvictTablePage();
      --table_page_count;
    } else {
      prefix_cache_.EvictPage();
    }
  }
}

bool KvCache::EvictTablePage() {
  for (PageTable* table : evictable_tables_) {
    while (!table->pages_.empty()) {
      const bool is_last_reference = table->pages_.back().use_count() == 1;
      table->pages_.pop_back();
      if (is_last_reference) return true;
    }
  }
  return false;
}

KvPage KvCache::AllocatePage() {
  while (true) {
    if (KvPage page = pool_->Allocate()) return page;
    // Like pages on probation, they must not displace the reused ones.
    const int page_count = CountCachedPages();
    if (page_count - prefix_cache_.GetPageCount() >
        PrefixCache::kProbationFraction * page_count) {
      EvictTablePage();
    } else if (!prefix_cache_.EvictPage() && !EvictTablePage()) {
      throw std::logic_error("KV reservations exceed the page capacity");
    }
  }
}

}  // namespace moeserve
