#include "orchestrator/kv/kv_cache.h"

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
    : cache_(cache), addresses_(CountPages(max_position_count)) {
  cache_.reserved_page_count_ += addresses_.size();
}

KvCache::PageTable::~PageTable() {
  cache_.reserved_page_count_ -= addresses_.size();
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
  addresses_.at(pages_.size()) = page.get();
  pages_.push_back(std::move(page));
}

KvCache::KvCache(std::unique_ptr<KvPagePool> pool, size_t prefix_cache_bytes)
    : pool_(std::move(pool)),
      prefix_cache_(prefix_cache_bytes / pool_->page_size()) {}

double KvCache::GetReservedFraction(int added_position_count) const {
  // One page stays unreserved for the source of the copy in AdoptPrefix().
  return static_cast<double>(reserved_page_count_ +
                             CountPages(added_position_count)) /
         (pool_->page_capacity() - 1);
}

KvPage KvCache::AllocatePage() {
  while (true) {
    if (KvPage page = pool_->Allocate()) return page;
    if (!prefix_cache_.EvictPage()) {
      throw std::logic_error("KV reservations exceed the page capacity");
    }
  }
}

}  // namespace moeserve
