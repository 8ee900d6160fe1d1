#include "orchestrator/kv/kv_cache.h"

#include <sys/mman.h>

#include <algorithm>
#include <random>
#include <utility>

#include "base/task_pool.h"
#include "gmock/gmock.h"

namespace moeserve {
namespace {

constexpr size_t kPageSize = 64 << 10;
constexpr int kPageCapacity = 64;  // Two slabs.

std::unique_ptr<KvPagePool> CreatePool() {
  return *KvPagePool::Create({1, kPageSize}, kPageCapacity * kPageSize);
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
  const auto pool = *KvPagePool::Create({1, kHugePageSize / 8}, kMemoryLimit);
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

TEST(KvPagePoolTest, StaysWithinEveryLimitThatHoldsAContextAndAPage) {
  // The pages of `standard` and of `large`.
  for (const KvPageShape shape :
       {KvPageShape{24, 8448}, KvPageShape{96, 8704}}) {
    for (int context_page_count = 61; context_page_count <= 65;
         ++context_page_count) {
      const size_t limit = (context_page_count + 1) * shape.GetByteSize();
      const auto pool = *KvPagePool::Create(shape, limit, context_page_count);
      std::vector<KvPage> pages = {pool->AllocateAfter(nullptr)};
      const std::vector<std::byte> source(shape.GetArrayByteSize(1));
      while (KvPage page = pool->AllocateAfter(pages.back().get()))
        pages.push_back(std::move(page));
      for (const KvPage& page : pages)
        pool->CopyPage(source.data(), page.get());

      const size_t span_size =
          RoundUp(pages.back().get() - pages[0].get() +
                      (shape.block_count - 1) * shape.GetBlockStride() +
                      shape.block_size,
                  kHugePageSize);
      std::vector<unsigned char> residency(span_size / kOsPageSize);
      ASSERT_EQ(mincore(pages[0].get(), span_size, residency.data()), 0);
      EXPECT_GE(pages.size(), context_page_count);
      EXPECT_LE(std::ranges::count(residency, 1) * kOsPageSize,
                RoundUp(limit, kHugePageSize));
      EXPECT_LE(pool->GetResidentBytes(), RoundUp(limit, kHugePageSize));
    }
  }
}

TEST(KvCacheTest, PoolOfOneContextAdoptsAPartialPageWithoutACopy) {
  constexpr int kPositionCount = kPageCapacity * kKvPagePositionCount - 1;
  KvCache cache(*KvPagePool::Create({1, kPageSize}, 0, kPageCapacity),
                4 * kPageCapacity * kPageSize);
  const std::vector<TokenId> tokens(kPositionCount);
  KvCache::PageTable table(cache, kPositionCount);
  ASSERT_TRUE(table.TryReserve(kPositionCount));
  table.AllocatePositions(kPositionCount);
  *table.pages().back() = std::byte{7};
  cache.prefix_cache().Insert(1, tokens, table.pages(), TimePoint());

  table.AdoptPrefix(cache.prefix_cache().PeekPrefix(1, tokens));

  ASSERT_EQ(table.pages().size(), kPageCapacity);
  EXPECT_EQ(*table.pages().back(), std::byte{7});
  EXPECT_EQ(table.pages().back().use_count(), 1);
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

// Returns how many pages of `table` directly follow the previous one in memory.
int CountAdjacentPages(const KvCache::PageTable& table, size_t block_size) {
  int count = 0;
  for (size_t index = 1; index < table.pages().size(); ++index)
    count +=
        table.addresses()[index] == table.addresses()[index - 1] + block_size;
  return count;
}

TEST(KvCacheTest, SequencesThatGrowInTurnGetAdjacentBlocks) {
  constexpr KvPageShape kShape{8, kPageSize / 8};
  constexpr int kPageCount = 2 * kKvGroupPageCount;
  KvCache cache(*KvPagePool::Create(kShape, 2 * kPageCapacity * kPageSize), 0);
  const auto older_table = AllocateTable(cache, kPageCapacity);
  KvCache::PageTable first(cache, kPageCount * kKvPagePositionCount);
  KvCache::PageTable second(cache, kPageCount * kKvPagePositionCount);

  for (int count = 1; count <= kPageCount; ++count) {
    for (KvCache::PageTable* table : {&first, &second}) {
      ASSERT_TRUE(table->TryReserve(count * kKvPagePositionCount));
      table->AllocatePositions(count * kKvPagePositionCount);
    }
  }

  EXPECT_EQ(CountAdjacentPages(first, kShape.block_size), kPageCount - 2);
  EXPECT_EQ(CountAdjacentPages(second, kShape.block_size), kPageCount - 2);
}

TEST(KvPagePoolTest, SequencesOfOnePageShareGroups) {
  const auto pool = CreatePool();
  std::vector<KvPage> pages(kPageCapacity / 4);

  for (KvPage& page : pages) page = pool->AllocateAfter(nullptr);

  EXPECT_EQ(pool->GetResidentBytes(), kHugePageSize);
}

TEST(KvPagePoolTest, RandomAllocationsUseEveryPageAndNeverOverlap) {
  // A slab has room for 37.9 of these pages.
  constexpr KvPageShape kShape{6, 9216};
  const auto pool = *KvPagePool::Create(kShape, 5 * kHugePageSize / 2);
  std::mt19937 random(1);
  std::vector<KvPage> pages(pool->page_capacity());
  const auto get_block = [&](size_t index, size_t block) {
    return std::span(pages[index].get() + block * kShape.GetBlockStride(),
                     kShape.block_size);
  };
  const auto allocate = [&](size_t index) {
    pages[index] = pool->AllocateAfter(pages[random() % pages.size()].get());
    ASSERT_NE(pages[index], nullptr);
    for (size_t block = 0; block < kShape.block_count; ++block)
      std::ranges::fill(get_block(index, block), static_cast<std::byte>(index));
  };

  for (int step = 0; step < 2000; ++step) {
    const size_t index = random() % pages.size();
    if (!std::exchange(pages[index], nullptr)) allocate(index);
  }
  for (size_t index = 0; index < pages.size(); ++index) {
    if (!pages[index]) allocate(index);
  }

  EXPECT_EQ(pool->AllocateAfter(pages[0].get()), nullptr);
  for (size_t index = 0; index < pages.size(); ++index) {
    for (size_t block = 0; block < kShape.block_count; ++block) {
      EXPECT_EQ(std::ranges::count(get_block(index, block),
                                   static_cast<std::byte>(index)),
                kShape.block_size);
    }
  }
}

TEST(KvCacheTest, ReleaseWaitsForTheLastPin) {
  KvCache cache(CreatePool(), 0);
  const auto table = AllocateTable(cache, 40);
  {
    const KvCache::PagePin first_pin(*table);
    {
      const KvCache::PagePin second_pin(*table);
      table->Release();
    }
    EXPECT_FALSE(table->has_reservation());
    EXPECT_GT(cache.GetReservedFraction(), 0);
    EXPECT_EQ(cache.pool().used_page_count(), 40);
  }

  EXPECT_EQ(cache.GetReservedFraction(), 0);
  EXPECT_EQ(cache.pool().used_page_count(), 0);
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
