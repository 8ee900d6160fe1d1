#include "orchestrator/kv/prefix_cache.h"

#include <algorithm>
#include <numeric>
#include <random>

#include "gmock/gmock.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""s;

constexpr TimePoint kStartTime;
constexpr TenantId kTenant = 7;

std::vector<TokenId> MakeTokens(TokenId first_token, int token_count) {
  std::vector<TokenId> tokens(token_count);
  std::iota(tokens.begin(), tokens.end(), first_token);
  return tokens;
}

std::vector<KvPage> InsertPrompt(PrefixCache& cache,
                                 const std::vector<TokenId>& tokens,
                                 TimePoint now = kStartTime) {
  std::vector<KvPage> pages(
      DivideRoundingUp(tokens.size(), kKvPagePositionCount));
  for (KvPage& page : pages) page = std::make_shared<std::byte>();
  cache.Insert(kTenant, tokens, pages, now);
  return pages;
}

int CountCachedTokens(PrefixCache& cache, const std::vector<TokenId>& tokens) {
  return cache.FindPrefix(kTenant, tokens, kStartTime).token_count;
}

TEST(PrefixCacheTest, ReportsInsertedAndEvictedPagesInOrder) {
  PrefixCache cache(4 * 2);
  const std::vector<TokenId> tokens = MakeTokens(0, 200);
  const std::vector<PageHash> hashes = ComputeAllPageHashes(kTenant, tokens);

  InsertPrompt(cache, tokens);

  EXPECT_THAT(cache.TakePageChanges(),
              testing::ElementsAre(hashes[0], hashes[1], hashes[2], hashes[3],
                                   hashes[3] | kPageRemovedBit,
                                   hashes[2] | kPageRemovedBit));
  EXPECT_THAT(cache.TakePageChanges(), testing::IsEmpty());
  EXPECT_THAT(cache.ListPageHashes(),
              testing::UnorderedElementsAre(hashes[0], hashes[1]));
}

TEST(PrefixCacheTest, MatchesUpToFirstDifferentToken) {
  PrefixCache cache(100);
  std::vector<TokenId> tokens = MakeTokens(0, 200);
  const std::vector<KvPage> pages = InsertPrompt(cache, tokens);
  EXPECT_EQ(CountCachedTokens(cache, tokens), 200);
  EXPECT_EQ(CountCachedTokens(cache, MakeTokens(0, 70)), 70);

  for (const TokenId different_token : {0, 5000}) {
    tokens[100] = different_token;
    const PrefixCache::Match match =
        cache.FindPrefix(kTenant, tokens, kStartTime);
    EXPECT_EQ(match.token_count, 100);
    EXPECT_THAT(match.pages, testing::ElementsAre(pages[0], pages[1]));
  }
}

TEST(PrefixCacheTest, ReplacesAPartialPageByItsExtension) {
  PrefixCache cache(100);
  const std::vector<TokenId> conversation = MakeTokens(0, 500);
  InsertPrompt(cache, MakeTokens(0, 63));
  EXPECT_EQ(cache.GetPageCount(), 0);

  for (const int token_count : {70, 100, 128}) {
    InsertPrompt(cache, MakeTokens(0, token_count));
    InsertPrompt(cache, MakeTokens(0, token_count - 1));
    EXPECT_EQ(CountCachedTokens(cache, conversation), token_count);
    EXPECT_EQ(cache.GetPageCount(), 2);
  }

  EXPECT_THAT(cache.ListPageHashes(),
              testing::UnorderedElementsAreArray(
                  ComputePageHashes(kTenant, MakeTokens(0, 128))));
  // Two full pages, and one and five hashes of partial pages that came and
  // left.
  EXPECT_EQ(cache.TakePageChanges().size(), 2 + 2 * (1 + 5));
}

TEST(PrefixCacheTest, FindsTheLongestPrefixOfRandomBranches) {
  PrefixCache cache(100000);
  std::mt19937 random(1);
  std::vector<std::vector<TokenId>> inserted = {MakeTokens(0, 64)};
  InsertPrompt(cache, inserted[0]);
  while (inserted.size() < 500) {
    std::vector<TokenId> tokens = inserted[random() % inserted.size()];
    tokens.resize(std::max<int>(64, tokens.size() - random() % 3 * 10));
    std::generate_n(std::back_inserter(tokens), random() % 40,
                    [&] { return random() % 2; });
    int expected_count = 0;
    for (const std::vector<TokenId>& other : inserted) {
      expected_count = std::max<int>(
          expected_count,
          std::ranges::mismatch(tokens, other).in1 - tokens.begin());
    }

    ASSERT_EQ(CountCachedTokens(cache, tokens), expected_count);
    InsertPrompt(cache, inserted.emplace_back(tokens));
  }
}

TEST(PrefixCacheTest, SharesNothingBetweenTenants) {
  PrefixCache cache(100);
  const std::vector<TokenId> tokens = MakeTokens(0, 200);
  InsertPrompt(cache, tokens);

  EXPECT_EQ(cache.FindPrefix(kTenant - 1, tokens, kStartTime).token_count, 0);
  EXPECT_EQ(cache.FindPrefix(kTenant + 1, tokens, kStartTime).token_count, 0);
}

TEST(PrefixCacheTest, ReusedPrefixSurvivesOneTimePrompts) {
  PrefixCache cache(4 * 6);
  const std::vector<TokenId> reused = MakeTokens(0, 128);
  const std::vector<TokenId> unused = MakeTokens(500, 128);
  InsertPrompt(cache, reused);
  ASSERT_EQ(CountCachedTokens(cache, reused), 128);
  InsertPrompt(cache, unused);

  for (int index = 1; index <= 10; ++index) {
    InsertPrompt(cache, MakeTokens(1000 * index, 128));
  }

  EXPECT_EQ(cache.GetPageCount(), 8);
  EXPECT_EQ(CountCachedTokens(cache, reused), 128);
  EXPECT_EQ(CountCachedTokens(cache, unused), 0);
}

TEST(PrefixCacheTest, OnlyReusedPagesFillTheWholeCapacity) {
  PrefixCache cache(16);
  for (int index = 0; index < 20; ++index) {
    InsertPrompt(cache, MakeTokens(100 * index, 64));
  }
  EXPECT_EQ(cache.GetPageCount(), 4);

  for (int index = 20; index < 60; ++index) {
    InsertPrompt(cache, MakeTokens(100 * index, 64));
    EXPECT_EQ(CountCachedTokens(cache, MakeTokens(100 * index, 64)), 64);
  }

  EXPECT_EQ(cache.GetPageCount(), 16);
}

TEST(PrefixCacheTest, EvictsEndOfPromptFirst) {
  PrefixCache cache(4 * 2);
  const std::vector<TokenId> tokens = MakeTokens(0, 256);

  const std::vector<KvPage> pages = InsertPrompt(cache, tokens);

  EXPECT_EQ(CountCachedTokens(cache, tokens), 128);
  EXPECT_EQ(pages[3].use_count(), 1);
}

TEST(PrefixCacheTest, PagesOfAnotherCacheKeepTheirAgeAndTheirHits) {
  PrefixCache cache(4 * 2);
  const std::vector<KvPage> pages =
      InsertPrompt(cache, MakeTokens(0, 128), kStartTime + 10s);

  cache.Insert(kTenant, MakeTokens(500, 128), pages, kStartTime + 5s,
               /*reused_page_count=*/1);

  const auto histories = cache.ListHistoriesUsedAfter(kStartTime);
  ASSERT_EQ(histories.size(), 2);
  EXPECT_EQ(histories[0].tokens, MakeTokens(500, 64));
  EXPECT_EQ(histories[0].reused_page_count, 1);
  EXPECT_EQ(histories[1].tokens, MakeTokens(0, 128));
  EXPECT_EQ(cache.ListHistoriesUsedAfter(kStartTime + 5s).size(), 1);
}

TEST(PrefixCacheTest, ExpiresPagesByLastUse) {
  PrefixCache cache(100);
  InsertPrompt(cache, MakeTokens(0, 128), kStartTime);
  InsertPrompt(cache, MakeTokens(500, 64), kStartTime + 10s);

  cache.EvictPagesUnusedSince(kStartTime + 5s);

  EXPECT_EQ(cache.GetPageCount(), 1);
  EXPECT_EQ(CountCachedTokens(cache, MakeTokens(500, 64)), 64);
}

}  // namespace
}  // namespace moeserve
