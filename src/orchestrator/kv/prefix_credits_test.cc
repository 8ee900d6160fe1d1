#include "orchestrator/kv/prefix_credits.h"

#include <numeric>

#include "gmock/gmock.h"

namespace moeserve {
namespace {

class PrefixCreditsTest : public testing::Test {
 protected:
  PrefixCreditsTest() {
    std::iota(tokens_.begin(), tokens_.end(), 0);
    credits_.Add(1, std::span(tokens_).first(200), TimePoint());
  }

  std::vector<TokenId> tokens_ = std::vector<TokenId>(250);
  PrefixCache cache_{/*page_capacity=*/10};
  PrefixCredits credits_{cache_};
};

TEST_F(PrefixCreditsTest, CreditsOneNextTurnOfTheTenantUpToItsDifference) {
  tokens_[190] = 0;

  EXPECT_EQ(credits_.Take(2, tokens_, 0), 0);
  EXPECT_EQ(credits_.Take(1, std::span(tokens_).first(128), 0), 0);
  EXPECT_EQ(credits_.Take(1, tokens_, 0), 190);
  EXPECT_EQ(credits_.Take(1, tokens_, 0), 0);
  EXPECT_THAT(cache_.ListPageHashes(), testing::IsEmpty());
}

TEST_F(PrefixCreditsTest, ExpiresLikeACachedPage) {
  credits_.RemoveExpired(TimePoint() + PrefixCache::kPageLifetime / 2);
  EXPECT_THAT(cache_.ListPageHashes(), testing::Not(testing::IsEmpty()));

  credits_.RemoveExpired(TimePoint() + PrefixCache::kPageLifetime);

  EXPECT_EQ(credits_.Take(1, tokens_, 0), 0);
  EXPECT_THAT(cache_.ListPageHashes(), testing::IsEmpty());
}

}  // namespace
}  // namespace moeserve
