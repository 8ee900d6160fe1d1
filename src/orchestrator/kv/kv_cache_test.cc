#include "orchestrator/kv/kv_cache.h"

#include <sys/mman.h>

#include "base/task_pool.h"
#include "gmock/gmock.h"

namespace moeserve {
namespace {

constexpr size_t kPageSize = 64 << 10;
constexpr int kPageCapacity = 64;  // Two slabs.

std::unique_ptr<KvPagePool> CreatePool() {
  return *KvPagePool::Create(kPageSize, kPageCapacity * kPageSize);
}

TEST(KvPagePoolTest, ReusesLowestFreePage) {
  const auto pool = CreatePool();
  std::vector<KvPage> pages(kPageCapacity);
  for (KvPage& page : pages) page = pool->Allocate();
  EXPECT_EQ(pool->Allocate(), nullptr);
  const std::byte* lowest_address = pages[3].get();

  pages[3].reset();
  pages[40].reset();

  EXPECT_EQ(pool->Allocate().get(), lowest_address);
}

TEST(KvPagePoolTest, ReleasesSlabThatStaysEmpty) {
  const auto pool = CreatePool();
  std::vector<KvPage> pages(kPageCapacity);
  for (KvPage& page : pages) *(page = pool->Allocate()) = std::byte{1};
  const std::byte* released_address = pages.back().get();
  pages.resize(1);

  pool->ReleaseUnusedSlabs();
  EXPECT_EQ(pool->GetResidentBytes(), 2 * kHugePageSize);
  pool->ReleaseUnusedSlabs();

  EXPECT_EQ(pool->GetResidentBytes(), kHugePageSize);
  EXPECT_EQ(*pages[0], std::byte{1});
  EXPECT_EQ(*released_address, std::byte{0});
}

TEST(KvPagePoolTest, PrefaultsNextSlabUntilAllPagesAreFree) {
  const auto pool = CreatePool();
  std::vector<KvPage> pages(kPageCapacity / 2);
  for (KvPage& page : pages) page = pool->Allocate();
  {
    TaskPool task_pool(1, "test");
    pool->PrefaultSlabs(task_pool);
  }

  unsigned char residency = 0;
  ASSERT_EQ(mincore(pages.back().get() + kPageSize, kOsPageSize, &residency),
            0);
  EXPECT_EQ(residency & 1, 1);
  pool->ReleaseUnusedSlabs();
  EXPECT_EQ(pool->GetResidentBytes(), 2 * kHugePageSize);

  pages.clear();
  pool->ReleaseUnusedSlabs();
  pool->ReleaseUnusedSlabs();
  EXPECT_EQ(pool->GetResidentBytes(), 0);
}

TEST(KvPagePoolTest, PrefaultsLastSlabOnlyUpToTheMemoryLimit) {
  // A slab has 32 of these pages, and the second one only 8.
  constexpr size_t kMemoryLimit = 5 * kHugePageSize;
  const auto pool = *KvPagePool::Create(kHugePageSize / 8, kMemoryLimit);
  std::vector<KvPage> pages(32);
  for (KvPage& page : pages) page = pool->Allocate();
  {
    TaskPool task_pool(1, "test");
    pool->PrefaultSlabs(task_pool);
  }

  unsigned char residency = 0;
  ASSERT_EQ(mincore(pages[0].get() + kMemoryLimit, kOsPageSize, &residency), 0);
  EXPECT_EQ(residency & 1, 0);
  EXPECT_EQ(pool->GetResidentBytes(), kMemoryLimit);
}

TEST(KvCacheTest, SequenceTakesMemoryFromPrefixCache) {
  KvCache cache(CreatePool(), 4 * kPageCapacity * kPageSize);
  const int position_count = (kPageCapacity - 1) * kKvPagePositionCount;
  {
    KvCache::PageTable table(cache, position_count);
    ASSERT_TRUE(table.TryReserve(position_count));
    table.AllocatePositions(position_count);
    EXPECT_EQ(cache.GetReservedFraction(), 1);
    EXPECT_FALSE(KvCache::PageTable(cache, 1).TryReserve(1));
    cache.prefix_cache().Insert(1, std::vector<TokenId>(position_count),
                                table.pages(), TimePoint());
  }
  EXPECT_EQ(cache.GetReservedFraction(), 0);

  KvCache::PageTable table(cache, position_count);
  ASSERT_TRUE(table.TryReserve(position_count));
  table.AllocatePositions(position_count);

  EXPECT_EQ(cache.prefix_cache().GetPageCount(), 1);
}

std::unique_ptr<KvCache::PageTable> AllocateTable(KvCache& cache,
                                                  int page_count) {
  const int position_count = page_count * kKvPagePositionCount;
  auto table = std::make_unique<KvCache::PageTable>(cache, position_count);
  EXPECT_TRUE(table->TryReserve(position_count));
  table->AllocatePositions(position_count);
  return table;
}

TEST(KvCacheTest, SequenceTakesOnlyTheMemoryThatItNeedsFromEvictableTable) {
  KvCache cache(CreatePool(), kPageCapacity * kPageSize);
  const auto finished = AllocateTable(cache, 40);
  const std::byte* first_address = finished->pages()[0].get();
  finished->ReleaseReservation(TimePoint());
  EXPECT_EQ(cache.GetReservedFraction(), 0);
  EXPECT_EQ(cache.CountCachedPages(), 40);

  const auto running = AllocateTable(cache, kPageCapacity - 30);

  ASSERT_EQ(finished->pages().size(), 30);
  EXPECT_EQ(finished->pages()[0].get(), first_address);
}

TEST(KvCacheTest, SequenceTakesMemoryFromLargeEvictableTableBeforePrefixCache) {
  KvCache cache(CreatePool(), kPageCapacity * kPageSize);
  const std::vector<TokenId> history(10 * kKvPagePositionCount);
  cache.prefix_cache().Insert(1, history, AllocateTable(cache, 10)->pages(),
                              TimePoint());
  const auto finished = AllocateTable(cache, 30);
  finished->ReleaseReservation(TimePoint());

  const auto running = AllocateTable(cache, kPageCapacity - 20);

  EXPECT_EQ(cache.prefix_cache().GetPageCount(), 10);
  EXPECT_EQ(finished->pages().size(), 10);
}

TEST(KvCacheTest, EvictableTablesHaveTheLimitAndTheExpiryOfThePrefixCache) {
  KvCache cache(CreatePool(), 32 * kPageSize);
  const auto renewed = AllocateTable(cache, 20);
  const auto unused = AllocateTable(cache, 20);
  const TimePoint start_time = Clock::now();
  renewed->ReleaseReservation(start_time);
  unused->ReleaseReservation(start_time);
  cache.prefix_cache().Insert(1, std::vector<TokenId>(4 * kKvPagePositionCount),
                              renewed->pages(), start_time);
  renewed->ReleaseReservation(start_time + Duration(1));

  cache.TrimEvictableTables(start_time - Duration(1));

  EXPECT_EQ(cache.CountCachedPages(), 32);
  EXPECT_EQ(cache.prefix_cache().GetPageCount(), 4);
  EXPECT_EQ(unused->pages().size(), 12);

  cache.TrimEvictableTables(start_time);

  EXPECT_EQ(renewed->pages().size(), 20);
  EXPECT_EQ(cache.pool().used_page_count(), 20);
}

TEST(KvCacheTest, CopiesPartlyMatchingPage) {
  KvCache cache(CreatePool(), 0);
  const std::vector<KvPage> pages = {cache.pool().Allocate(),
                                     cache.pool().Allocate()};
  *pages[1] = std::byte{9};
  KvCache::PageTable table(cache, 200);
  ASSERT_TRUE(table.TryReserve(200));

  table.AdoptPrefix({.token_count = 70, .pages = pages});

  EXPECT_EQ(table.addresses()[0], pages[0].get());
  EXPECT_NE(table.addresses()[1], pages[1].get());
  EXPECT_EQ(*table.addresses()[1], std::byte{9});
}

}  // namespace
}  // namespace moeserve
