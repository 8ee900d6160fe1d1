// The index of prompts in PostgreSQL, against the comparison with every request
// in memory.

#include <algorithm>
#include <random>
#include <vector>

#include "gtest/gtest-spi.h"
#include "storage/ledger/in_memory/contract_fixture_testing.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/schema.h"

namespace moeserve::in_memory {
namespace {

using Tokens = std::vector<TokenId>;

Tokens JoinTokens(Tokens first, const Tokens& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

class PromptPrefixTest : public ContractFixture {
 protected:
  void StartGateway(Backend backend) {
    UseBackend(backend);
    gateway_ = &AddGateway();
    random_.seed(1);
  }

  // A small vocabulary makes prompts share the start of a page.
  Tokens DrawTokens(size_t token_count) {
    Tokens tokens(token_count);
    for (TokenId& token : tokens)
      token = static_cast<TokenId>(random_() % 3 * 255);
    return tokens;
  }

  PrefixQuery MakeQuery(const Tokens& prompt) const {
    return {tenant_id_, MakeRequest().model_fingerprint, prompt};
  }

  std::vector<PrefixMatch> FindMatches(const PrefixQuery& query) {
    return Call<std::vector<PrefixMatch>>(*gateway_, &Ledger::MatchPrompt,
                                          query)
        .value();
  }

  int CountPaidTokens(const PrefixQuery& query) {
    int token_count = query.known_token_count;
    for (const PrefixMatch& match : FindMatches(query))
      token_count = std::max(token_count, match.CountPaidTokens());
    return token_count;
  }
  int CountPaidTokens(const Tokens& prompt) {
    return CountPaidTokens(MakeQuery(prompt));
  }

  Ownership AcceptPrompt(const Tokens& prompt, int choice_count = 1) {
    NewRequest request = MakeRequest();
    request.prompt_token_count = static_cast<int>(prompt.size());
    request.cached_token_count =
        std::min(CountPaidTokens(prompt), request.prompt_token_count - 1);
    request.max_tokens = 200;
    request.paid_prompt = prompt;
    request.choice_count = choice_count;
    return Accept(*gateway_, request);
  }

  void SettleOutput(const Ownership& ownership, const Tokens& output,
                    RequestStatus status = RequestStatus::kCompleted) {
    ASSERT_OK(Call<Outcome>(*gateway_, &Ledger::Settle, ownership, output,
                            Settlement{status}));
  }

  // Returns the paid tokens of each turn of random conversations, which share
  // prefixes, branch, and differ from their histories.
  std::vector<int> RunConversations(Backend backend, size_t first_size) {
    StartGateway(backend);
    std::vector<Tokens> histories = {{}, DrawTokens(first_size)};
    std::vector<int> counts;
    for (int turn = 0; turn < 150; ++turn) {
      Tokens prompt = histories[random_() % histories.size()];
      if (random_() % 3 == 0)
        prompt.resize(prompt.size() -
                      std::min<size_t>(prompt.size(), random_() % 150));
      prompt = JoinTokens(prompt, DrawTokens(1 + random_() % 70));
      PrefixQuery query = MakeQuery(prompt);
      query.known_token_count = static_cast<int>(random_() % prompt.size());
      counts.push_back(CountPaidTokens(prompt));
      EXPECT_EQ(CountPaidTokens(query),
                std::max(counts.back(), query.known_token_count));
      const Tokens output =
          DrawTokens(random_() % 5 == 0 ? 0 : random_() % 100);
      SettleOutput(AcceptPrompt(prompt), output, RequestStatus::kFailed);
      histories.push_back(JoinTokens(prompt, output));
    }
    return counts;
  }

  // Moves the end of all requests, and of the last outage, into the past. A
  // later stall of the test does not count as an outage.
  void AgeRequests(const std::string& interval) {
    ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
    ASSERT_OK(connection.ExecuteScript(
        "CREATE OR REPLACE FUNCTION is_outage(last_renewal_time timestamptz) "
        "  RETURNS boolean LANGUAGE sql STABLE "
        "  RETURN now() - last_renewal_time > interval '3 min'; "
        "UPDATE availability SET start_time = now() - interval '1 day', "
        "  last_renewal_time = now(); "
        "UPDATE streams SET ended_at = ended_at - interval '" +
        interval + "'"));
  }

  bool WaitForRowCount(int64_t row_count) {
    return RunUntil([&] {
      return QueryInteger("SELECT count(*) FROM prompt_prefixes") == row_count;
    });
  }

  Gateway* gateway_ = nullptr;
  std::mt19937 random_;
};

TEST_F(PromptPrefixTest, IndexFindsWhatAFullComparisonFinds) {
  const std::vector<int> expected = RunConversations(Backend::kInMemory, 130);

  EXPECT_EQ(RunConversations(Backend::kPostgres, 130), expected);
  EXPECT_GT(std::ranges::max(expected), 300);
}

TEST_F(PromptPrefixTest, IndexFindsPrefixesAcrossBlocks) {
  constexpr size_t kSize = 2 * 128 * kPrefixPageTokenCount - 100;
  const std::vector<int> expected = RunConversations(Backend::kInMemory, kSize);

  EXPECT_EQ(RunConversations(Backend::kPostgres, kSize), expected);
  EXPECT_GT(std::ranges::max(expected), kSize + 100);
}

TEST_F(PromptPrefixTest, FindsPagesOfAnEarlierBlock) {
  StartGateway(Backend::kPostgres);
  Tokens prompt = DrawTokens(20'000);
  SettleOutput(AcceptPrompt(prompt), {1});

  for (const int position : {16'384, 8200, 8191, 100}) {
    prompt[position] = 7;
    EXPECT_EQ(CountPaidTokens(prompt), position / 64 * 64);
  }
}

TEST_F(PromptPrefixTest, BranchesAndScoredPromptsDoNotHideAnOutput) {
  StartGateway(Backend::kPostgres);
  const Tokens prompt = DrawTokens(200);
  SettleOutput(AcceptPrompt(prompt), MakeTokens(300));
  for (int length = 10; length <= 100; length += 10)
    SettleOutput(AcceptPrompt(JoinTokens(prompt, MakeTokens(length))), {1});
  NewRequest scored = MakeRequest();
  scored.paid_prompt = JoinTokens(prompt, MakeTokens(120));
  scored.prompt_token_count = 320;
  scored.cached_token_count = 0;
  SettleOutput(Accept(*gateway_, scored), {1});

  EXPECT_EQ(CountPaidTokens(JoinTokens(prompt, MakeTokens(310))), 499);
}

TEST_F(PromptPrefixTest, PromptsThatEndInsideAnOutputDoNotHideIt) {
  StartGateway(Backend::kPostgres);
  const Tokens prompt = DrawTokens(200);
  SettleOutput(AcceptPrompt(prompt), MakeTokens(300));
  for (int length = 10; length < 40; ++length) {
    const Tokens branch = JoinTokens(MakeTokens(length), {7, 7, 7, 7});
    SettleOutput(AcceptPrompt(JoinTokens(prompt, branch)), {1});
  }

  EXPECT_EQ(CountPaidTokens(JoinTokens(prompt, MakeTokens(310))), 499);
}

TEST_F(PromptPrefixTest, PromptsWithOtherLastTokensDoNotHideAnOutput) {
  StartGateway(Backend::kPostgres);
  const Tokens prompt = DrawTokens(200);
  SettleOutput(AcceptPrompt(prompt), MakeTokens(30));
  Tokens sibling = prompt;
  for (sibling.back() = 1000; sibling.back() < 1260; ++sibling.back())
    AcceptPrompt(sibling);

  EXPECT_EQ(CountPaidTokens(JoinTokens(prompt, MakeTokens(40))), 229);
}

TEST_F(PromptPrefixTest, KnownLongerPromptDoesNotHideALaterOutput) {
  StartGateway(Backend::kPostgres);
  const Tokens prompt = DrawTokens(200);
  SettleOutput(AcceptPrompt(Tokens(prompt.begin(), prompt.end() - 50)), {7});
  SettleOutput(AcceptPrompt(JoinTokens(prompt, MakeTokens(1))), {7});
  const Ownership ownership = AcceptPrompt(prompt);
  PrefixQuery query = MakeQuery(JoinTokens(prompt, MakeTokens(50)));
  query.known_token_count = 201;

  EXPECT_EQ(std::ranges::count_if(FindMatches(query),
                                  [](const PrefixMatch& match) {
                                    return match.renewal_age.has_value();
                                  }),
            1);
  SettleOutput(ownership, MakeTokens(40));
  EXPECT_EQ(CountPaidTokens(query), 239);
}

// The limit on rows keeps such lookups from timing out.
TEST_F(PromptPrefixTest, KnownIssueFindsAnAnswerBehindManyAnswersWithinTheHit) {
  StartGateway(Backend::kPostgres);
  const Tokens prompt = DrawTokens(100);
  SettleOutput(AcceptPrompt(prompt), MakeTokens(100));
  for (int index = 0; index < 520; ++index) {
    SettleOutput(
        AcceptPrompt(JoinTokens(prompt, MakeTokens(8 + index % 4 * 8))), {7});
  }
  PrefixQuery query = MakeQuery(JoinTokens(prompt, MakeTokens(110)));
  ASSERT_EQ(CountPaidTokens(query), 199);

  query.known_token_count = 132;

  const int paid_count = CountPaidTokens(query);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(paid_count, 199), "paid_count");
}

TEST_F(PromptPrefixTest, VisitsFewPromptsWithinTheKnownCount) {
  StartGateway(Backend::kPostgres);
  PrefixQuery query = MakeQuery(DrawTokens(100));
  for (int index = 0; index < 50; ++index) {
    AcceptPrompt(query.prompt);
    query.prompt.push_back(7);
  }

  EXPECT_GE(FindMatches(query).size(), 50);
  query.known_token_count = 148;
  EXPECT_EQ(FindMatches(query).size(), 32);
}

TEST_F(PromptPrefixTest, CountsOnlyRecordedDeliveries) {
  StartGateway(Backend::kPostgres);
  const Tokens prompt = DrawTokens(200);
  const Tokens next_turn = JoinTokens(prompt, MakeTokens(50));
  const Ownership ownership = AcceptPrompt(prompt);
  EXPECT_EQ(CountPaidTokens(next_turn), 0);
  EXPECT_TRUE(FindMatches(MakeQuery(next_turn)).at(0).renewal_age);

  CommitCheckpoint(*gateway_, ownership, 10);
  EXPECT_EQ(CountPaidTokens(next_turn), 209);

  SettleOutput(ownership, MakeTokens(30));
  EXPECT_EQ(CountPaidTokens(next_turn), 229);
  EXPECT_FALSE(FindMatches(MakeQuery(next_turn)).at(0).renewal_age);
}

TEST_F(PromptPrefixTest, ReportsFurtherPagesOfARunningRequestWithoutABill) {
  for (const Backend backend : {Backend::kInMemory, Backend::kPostgres}) {
    StartGateway(backend);
    const Tokens prompt = DrawTokens(300);
    const auto diverge_at = [&prompt](int position) {
      Tokens tokens = prompt;
      tokens[position] = 7;
      return tokens;
    };
    const auto count_pending_tokens = [&] {
      int token_count = 0;
      for (const PrefixMatch& match : FindMatches(MakeQuery(prompt))) {
        if (!match.renewal_age || match.recorded_token_count > 0) continue;
        EXPECT_EQ(match.prompt_token_count, 300);
        token_count = std::max(token_count, match.matched_token_count);
      }
      return token_count;
    };
    SettleOutput(AcceptPrompt(diverge_at(70)), {1});
    SettleOutput(AcceptPrompt(diverge_at(260)), {}, RequestStatus::kFailed);
    const Ownership ownership = AcceptPrompt(diverge_at(200));

    EXPECT_EQ(CountPaidTokens(prompt), 64);
    EXPECT_EQ(count_pending_tokens(), 192);

    CommitCheckpoint(*gateway_, ownership, 1);
    EXPECT_EQ(CountPaidTokens(prompt), 192);
    EXPECT_EQ(count_pending_tokens(), 0);
  }
}

TEST_F(PromptPrefixTest, EqualQueriesOfABatchShareOneLookup) {
  StartGateway(Backend::kPostgres);
  const PrefixQuery query = MakeQuery(DrawTokens(70));
  SettleOutput(AcceptPrompt(query.prompt), {1});
  std::vector<PrefixQuery> queries(100, query);
  ++queries[1].tenant_id;
  ++queries[3].model_fingerprint;
  ++queries[5].prompt[0];
  queries[7].known_token_count = 70;
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  ASSERT_OK(connection.ExecuteScript("SET track_functions = 'pl'"));

  ASSERT_OK_AND_ASSIGN(const auto matches, MatchPrompts(connection, queries));

  ASSERT_EQ(matches.size(), queries.size());
  for (size_t index = 0; index < matches.size(); ++index)
    EXPECT_EQ(matches[index].empty(), index % 2 == 1 && index <= 7) << index;
  ASSERT_OK(connection.ExecuteScript("SELECT pg_stat_force_next_flush()"));
  ASSERT_OK_AND_ASSIGN(const auto result,
                       connection.Execute("SELECT pg_stat_get_function_calls("
                                          "'match_earlier_prompts'::regproc)",
                                          {}));
  EXPECT_EQ(result.GetRow(0).ReadInteger(), 2);  // For the indices 0 and 7.
}

TEST_F(PromptPrefixTest, SpoolProvesAnOutputWhoseTokensWereNeverCommitted) {
  StartGateway(Backend::kPostgres);
  const Tokens prompt = DrawTokens(200);
  const Ownership ownership = AcceptPrompt(prompt);
  CommitCheckpoint(*gateway_, ownership, 10);
  StartOutage();
  gateway_->ledger->Checkpoint(ownership, MakeTokens(20));
  gateway_->ledger->Checkpoint(ownership, MakeTokens(30));
  gateway_->ledger.reset();
  EndOutage();

  gateway_ = &AddGateway();

  Tokens next_turn = JoinTokens(prompt, MakeTokens(50));
  EXPECT_EQ(CountPaidTokens(next_turn), 229);
  next_turn[225] ^= 1;
  EXPECT_EQ(CountPaidTokens(next_turn), 210);
}

TEST_F(PromptPrefixTest, OwnerThatRenewsAfterAReplayOfItsSpoolIsAwaited) {
  StartGateway(Backend::kPostgres);
  const PrefixQuery query = MakeQuery(DrawTokens(200));
  AcceptPrompt(query.prompt);
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));

  ASSERT_OK(connection.ExecuteScript(
      "SELECT renew_lease(lease_id), record_replayed_lease(lease_id) "
      "FROM streams; "
      "UPDATE replayed_leases SET replayed_at = now() - interval '1 min'"));

  EXPECT_TRUE(FindMatches(query).at(0).renewal_age);
}

TEST_F(PromptPrefixTest, OtherTenantsAndModelsShareNothing) {
  StartGateway(Backend::kPostgres);
  const PrefixQuery query = MakeQuery(DrawTokens(200));
  SettleOutput(AcceptPrompt(query.prompt), {1});
  PrefixQuery other_tenant = query;
  ++other_tenant.tenant_id;
  PrefixQuery other_model = query;
  ++other_model.model_fingerprint;

  EXPECT_EQ(CountPaidTokens(query), 200);
  EXPECT_EQ(CountPaidTokens(other_tenant), 0);
  EXPECT_EQ(CountPaidTokens(other_model), 0);
  other_tenant.prompt.resize(150);  // Shares only whole pages.
  EXPECT_EQ(CountPaidTokens(other_tenant), 0);
  EXPECT_NE(
      ComputePrefixHashes(other_model.model_fingerprint, query.prompt)
          .substr(6),
      ComputePrefixHashes(query.model_fingerprint, query.prompt).substr(6));
}

TEST_F(PromptPrefixTest, ExpiresFiveMinutesAfterItsLastEnd) {
  StartGateway(Backend::kPostgres);
  const Tokens completed = DrawTokens(200);
  const Tokens failed = DrawTokens(200);
  SettleOutput(AcceptPrompt(completed), {1});
  const Ownership ownership = AcceptPrompt(failed);
  SettleOutput(ownership, {1}, RequestStatus::kFailed);

  AgeRequests("4 min");
  EXPECT_EQ(CountPaidTokens(completed), 200);
  AgeRequests("61 s");
  EXPECT_EQ(CountPaidTokens(completed), 0);
  EXPECT_EQ(CountPaidTokens(failed), 0);
  ASSERT_TRUE(WaitForRowCount(1));

  SettleOutput(TakeOver(*gateway_, ownership.request_id).ownership.value(),
               {1, 2}, RequestStatus::kFailed);
  EXPECT_EQ(CountPaidTokens(JoinTokens(failed, {1, 2})), 201);
  AgeRequests("1 hour");
  EXPECT_TRUE(WaitForRowCount(0));
}

TEST_F(PromptPrefixTest, ForwardClockStepExpiresNothing) {
  StartGateway(Backend::kPostgres);
  const Tokens prompt = DrawTokens(200);
  SettleOutput(AcceptPrompt(prompt), MakeTokens(30));
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  const auto expect_paid_history = [&] {
    ASSERT_OK(connection.ExecuteScript("SELECT expire_prefixes(10)"));
    EXPECT_EQ(CountPaidTokens(JoinTokens(prompt, MakeTokens(40))), 229);
    EXPECT_EQ(CountPaidTokens(Tokens(prompt.begin(), prompt.end() - 50)), 128);
  };

  ASSERT_OK(connection.ExecuteScript(
      "UPDATE availability SET start_time = now() - interval '1 day', "
      "  last_renewal_time = now() - interval '4 min'; "
      "UPDATE streams SET ended_at = ended_at - interval '6 min'; "
      "SELECT expire_prefixes(10)"));

  expect_paid_history();
  ASSERT_OK(connection.ExecuteScript("SELECT record_availability()"));
  expect_paid_history();
  AgeRequests("5 min");
  EXPECT_TRUE(WaitForRowCount(0));
}

TEST_F(PromptPrefixTest, IsDeletedWithItsTenant) {
  StartGateway(Backend::kPostgres);
  SettleOutput(AcceptPrompt(DrawTokens(200)), {1});
  ASSERT_TRUE(WaitForRowCount(1));

  ASSERT_OK(Call<Tenant>(*gateway_, &Ledger::DeleteTenant,
                         gateway_->ledger->tenants()->tenants().back().name));

  EXPECT_TRUE(WaitForRowCount(0));
}

}  // namespace
}  // namespace moeserve::in_memory
