#include "orchestrator/kv/kv_cache.h"

#include <algorithm>
#include <cassert>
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

KvCache::PageTable::~PageTable() { Release(); }

void KvCache::PageTable::Release() {
  is_release_pending_ = pin_count_ > 0;
  if (is_release_pending_) return;
  pages_.clear();
  prefix_position_count_ = 0;
  cache_.reserved_page_count_ -= std::exchange(reserved_page_count_, 0);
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
  pages_.clear();
  prefix_position_count_ = match.token_count;
  if (match.token_count % kKvPagePositionCount != 0) {
    if (KvPage copy = cache_.TryAllocatePage(
            std::span(match.pages).first(match.pages.size() - 1))) {
      cache_.pool_->CopyPage(match.pages.back().get(), copy.get());
      match.pages.back() = std::move(copy);
    }
    // Otherwise the cache has evicted the page. If another table had it, that
    // table's reservation would have left room for the copy.
    assert(match.pages.back().use_count() == 1);
  }
  for (KvPage& page : match.pages) AppendPage(std::move(page));
}

void KvCache::PageTable::AllocatePositions(int position_count) {
  while (pages_.size() < CountPages(position_count)) {
    AppendPage(cache_.AllocatePage(pages_));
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
  // Without an unreserved page, AdoptPrefix() may empty the prefix cache.
  return int64_t{
             std::max(pool_->page_capacity() - 1, pool_->min_page_count())} *
         kKvPagePositionCount;
}

double KvCache::GetReservedFraction() const {
  return static_cast<double>(reserved_page_count_) * kKvPagePositionCount /
         GetPositionCapacity();
}

KvPage KvCache::TryAllocatePage(std::span<const KvPage> previous_pages) {
  const std::byte* previous_page =
      previous_pages.empty() ? nullptr : previous_pages.back().get();
  KvPage page = pool_->AllocateAfter(previous_page);
  while (!page && prefix_cache_.EvictPage())
    page = pool_->AllocateAfter(previous_page);
  return page;
}

KvPage KvCache::AllocatePage(std::span<const KvPage> previous_pages) {
  if (KvPage page = TryAllocatePage(previous_pages)) return page;
  throw std::logic_error("KV reservations exceed the page capacity");
}

}  // namespace moeserve
