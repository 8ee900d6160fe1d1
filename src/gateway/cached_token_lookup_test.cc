#include "gateway/cached_token_lookup.h"

#include <numeric>

#include "base/status_testing.h"
#include "gateway/gateway_fixture_testing.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

// A request with the prompt `first_prompt_` runs, and has no bill.
class CachedTokenLookupTest : public GatewayFixture {
 protected:
  void SetUp() override {
    GatewayFixture::SetUp();
    std::iota(first_prompt_.begin(), first_prompt_.end(), 300);
    AcceptFirstPrompt(request_id_);
  }

  void AcceptFirstPrompt(const std::string& request_id) {
    std::optional<absl::StatusOr<Claim>> claim;
    ledger_->Accept({.id = request_id,
                     .tenant_id = tenant_.tenant.id,
                     .model_fingerprint = context_->config.fingerprint,
                     .rates = GetBillingRates(context_->config),
                     .prompt_token_count = 200,
                     .max_tokens = 10,
                     .paid_prompt = first_prompt_},
                    [&](auto result) { claim = std::move(result); });
    WaitUntil([&] { return claim.has_value(); });
    ASSERT_OK(claim.value());
  }

  // Calls `after_first_query` before the lookup can send its second query.
  int CountCachedTokens(const std::vector<TokenId>& prompt,
                        const std::function<void()>& after_first_query) {
    const PrefixQuery query{.prompt = {1}};
    ledger_->MatchPrompt(query, [](auto) {});  // The next two share a batch.
    std::optional<absl::StatusOr<int>> count;
    const CachedTokenLookup lookup(*context_, tenant_.tenant.id, prompt,
                                   /*hit_token_count=*/0,
                                   [&](auto result) { count = result; });
    ledger_->MatchPrompt(query, [&](auto) { after_first_query(); });
    WaitUntil([&] { return count.has_value(); });
    return count.value().value();
  }

  void CommitFirstToken() {
    ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(ledger_url_));
    wire::RequestProgress progress;
    progress.set_request_id(request_id_);
    progress.set_epoch(1);
    progress.add_tokens(1);
    ASSERT_OK(RecordProgress(connection, {&progress, 1}));
  }

  const std::string request_id_ = GenerateRequestId("cmpl-");
  std::vector<TokenId> first_prompt_ = std::vector<TokenId>(200);
};

TEST_F(CachedTokenLookupTest, EqualPromptWaitsForTheFirstCommit) {
  EXPECT_EQ(CountCachedTokens(first_prompt_, [this] { CommitFirstToken(); }),
            199);
}

TEST_F(CachedTokenLookupTest, SharedStartWaitsForTheFirstCommit) {
  std::vector<TokenId> prompt = first_prompt_;
  prompt[150] = 1;

  EXPECT_EQ(CountCachedTokens(prompt, [this] { CommitFirstToken(); }), 128);
}

TEST_F(CachedTokenLookupTest, LookupInABurstIsRepeatedOnlyAtTheEndOfItsWait) {
  for (int index = 0; index < 30; ++index)
    AcceptFirstPrompt(GenerateRequestId("cmpl-"));
  const TimePoint start_time = Clock::now();

  EXPECT_EQ(CountCachedTokens(first_prompt_, [this] { CommitFirstToken(); }),
            199);
  EXPECT_GE(Clock::now() - start_time, std::chrono::milliseconds(300));
}

TEST_F(CachedTokenLookupTest, EqualPromptIsPaidIfNothingIsDelivered) {
  EXPECT_EQ(CountCachedTokens(first_prompt_, [] {}), 0);
}

}  // namespace
}  // namespace moeserve
