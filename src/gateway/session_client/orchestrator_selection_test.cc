#include "gateway/session_client/orchestrator_selection.h"

#include <algorithm>
#include <vector>

#include "gateway/session_client/orchestrator_pace.h"
#include "gtest/gtest.h"

namespace moeserve {
namespace {

std::vector<OrchestratorCandidate> MakeCandidates() {
  return {{.address_hash = 11, .thread_count = 4},
          {.address_hash = 22, .thread_count = 4},
          {.address_hash = 33, .thread_count = 8}};
}

void AddSessions(int count, std::vector<OrchestratorCandidate>& candidates) {
  for (int session = 0; session < count; ++session) {
    ++candidates[SelectOrchestrator(candidates, {9})].session_count;
  }
}

TEST(OrchestratorSelectionTest, KeyDependsOnTenantAndPromptStart) {
  const std::vector<TokenId> prompt(100, 5);
  std::vector<TokenId> other_end = prompt;
  other_end.back() = 6;
  std::vector<TokenId> other_start = prompt;
  other_start[3] = 6;

  EXPECT_EQ(ComputePrefixKey(1, prompt), ComputePrefixKey(1, other_end));
  EXPECT_NE(ComputePrefixKey(1, prompt), ComputePrefixKey(1, other_start));
  EXPECT_NE(ComputePrefixKey(1, prompt), ComputePrefixKey(2, prompt));
}

TEST(OrchestratorSelectionTest, RemovalMovesOnlyKeysOfRemovedCandidate) {
  const auto candidates = MakeCandidates();
  int removed_key_count = 0;
  for (uint64_t key = 0; key < 4000; ++key) {
    const size_t index = SelectOrchestrator(candidates, {key});
    if (index == 2) {
      ++removed_key_count;
    } else {
      EXPECT_EQ(SelectOrchestrator(std::span(candidates).first(2), {key}),
                index);
    }
  }
  EXPECT_NEAR(removed_key_count, 2000, 150);  // It has half of the threads.
}

TEST(OrchestratorSelectionTest, OutdatedReportsDoNotKeepAnOrchestratorIdle) {
  std::vector<OrchestratorCandidate> candidates = {
      {.address_hash = 11,
       .session_count = 6,
       .prefill_seconds_per_token = 1e-4,
       .expert_cross_entropy = 3},
      {.address_hash = 22,
       .prefill_seconds_per_token = 1e-2,
       .expert_cross_entropy = 4}};
  OrchestratorPace pace;
  const auto select_after = [&](Duration idle_time) {
    pace.RecordLoad(/*load=*/{}, /*median_gap_fraction=*/0, idle_time);
    candidates[1].report_weight = pace.GetReportWeight();
    return SelectOrchestrator(candidates, {.token_count = 500});
  };

  EXPECT_EQ(select_after(std::chrono::seconds(1)), 0);
  EXPECT_EQ(select_after(std::chrono::seconds(9)), 1);
}

// Returns the sessions of ten equal candidates, of which the first ones have a
// starvation penalty and the last ones were recently full.
std::vector<OrchestratorCandidate> FillPenalizedCluster(int penalized_count,
                                                        int saturated_count) {
  std::vector<OrchestratorCandidate> candidates(10);
  for (int index = 0; index < 10; ++index) {
    candidates[index] = {
        .address_hash = index + 1U,
        .session_capacity = 100,
        .starvation_penalty = index < penalized_count ? 0.9 : 0,
        .full_fraction = index >= 10 - saturated_count ? 0.3 : 0};
  }
  AddSessions(1000, candidates);
  return candidates;
}

TEST(OrchestratorSelectionTest,
     StarvationPenaltyAppliesOnlyWhileOthersHaveRoom) {
  EXPECT_LE(FillPenalizedCluster(1, 0).front().session_count, 15);
  EXPECT_LE(FillPenalizedCluster(5, 0).back().session_count, 120);
  const auto saturated = FillPenalizedCluster(1, 5);
  EXPECT_NEAR(saturated[0].session_count, saturated[1].session_count, 2);
}

TEST(OrchestratorSelectionTest, SpreadsHotKeyByThreadsIfACapacityIsUnknown) {
  auto candidates = MakeCandidates();
  candidates[0].session_capacity = 1000;

  AddSessions(1600, candidates);

  for (const OrchestratorCandidate& candidate : candidates) {
    EXPECT_LE(candidate.session_count, 103 * candidate.thread_count + 3);
  }
}

TEST(OrchestratorSelectionTest, SlowCandidateGetsFewerSessions) {
  auto candidates = MakeCandidates();
  candidates[0].session_capacity = candidates[1].session_capacity = 400;
  candidates[2].session_capacity = 200;

  AddSessions(500, candidates);

  EXPECT_NEAR(candidates[2].session_count, 100, 6);
}

TEST(OrchestratorSelectionTest, CandidateOverGapLimitGetsNoSession) {
  auto candidates = MakeCandidates();
  for (auto& candidate : candidates) candidate.session_capacity = 400;
  candidates[2].min_gap_fraction = 1.1;

  AddSessions(300, candidates);

  EXPECT_EQ(candidates[2].session_count, 0);
}

TEST(OrchestratorSelectionTest, SlowCandidateGetsNoSessionInAnOverload) {
  auto candidates = MakeCandidates();
  candidates[0].is_full = candidates[1].is_full = true;
  candidates[2].min_gap_fraction = 0.95;

  AddSessions(100, candidates);
  EXPECT_EQ(candidates[2].session_count, 0);

  // One fast candidate in six is too few to take all sessions.
  candidates.resize(6, candidates[2]);
  candidates[1].min_gap_fraction = 0.95;
  AddSessions(1, candidates);
  EXPECT_EQ(candidates[0].session_count + candidates[1].session_count, 100);
}

TEST(OrchestratorSelectionTest, FarCandidatesGetNoSessionIfAllOthersAreSlow) {
  std::vector<OrchestratorCandidate> candidates(
      6, {.session_capacity = 400, .min_gap_fraction = 0.95, .is_full = true});
  candidates[0].min_gap_fraction = candidates[1].min_gap_fraction = 1.6;
  candidates[0].is_full = candidates[1].is_full = false;

  AddSessions(100, candidates);

  EXPECT_EQ(candidates[0].session_count + candidates[1].session_count, 0);
}

TEST(OrchestratorSelectionTest, AllShareSessionsIfNoneCanMeetTheGapLimit) {
  auto candidates = MakeCandidates();
  for (double gap_fraction = 2; auto& candidate : candidates) {
    candidate.session_capacity = 400;
    candidate.min_gap_fraction = gap_fraction += 0.2;
  }

  AddSessions(300, candidates);

  for (const auto& candidate : candidates)
    EXPECT_NEAR(candidate.session_count, 100, 10);
}

TEST(OrchestratorSelectionTest, SessionShareBoundsExpertAffinity) {
  std::vector<OrchestratorCandidate> candidates(
      14, {.session_count = 100, .expert_cross_entropy = 5});
  candidates[3].expert_cross_entropy = 4;

  AddSessions(30, candidates);
  EXPECT_EQ(candidates[3].session_count, 130);
  AddSessions(1370, candidates);
  EXPECT_LT(candidates[3].session_count, 1.9 * 200);
}

TEST(OrchestratorSelectionTest, SpreadsRecoveriesThatSeeEqualReports) {
  std::vector<OrchestratorCandidate> candidates;
  for (uint64_t index = 0; index < 240; ++index) {
    candidates.push_back(
        {.address_hash = index, .prefill_delay_seconds = index / 1000.0});
  }
  std::vector<int> replay_counts(candidates.size());

  for (uint64_t id_hash = 0; id_hash < 200; ++id_hash) {
    ++replay_counts[SelectOrchestrator(
        candidates, {.is_recovery = true, .id_hash = id_hash})];
  }

  EXPECT_LE(std::ranges::max(replay_counts), 10);
}

// Three candidates that prefill 1,000 tokens in 0.1 s.
class PrefillDelaySelectionTest : public testing::Test {
 protected:
  PrefillDelaySelectionTest() {
    for (OrchestratorCandidate& candidate : candidates_) {
      candidate.prefill_seconds_per_token = 1e-4;
      candidate.session_count = 25 * candidate.thread_count;
      candidate.expert_cross_entropy = 5;
    }
  }

  bool IsFirstSelected() const {
    return SelectOrchestrator(candidates_, request_) == 0;
  }

  RoutingRequest request_{.prefix_key = 9, .token_count = 3000};
  std::vector<OrchestratorCandidate> candidates_ = MakeCandidates();
  OrchestratorCandidate& first_ = candidates_[0];
};

TEST_F(PrefillDelaySelectionTest, LongerCachedPrefixIsWorthMoreDelay) {
  first_.prefill_delay_seconds = 5.5;

  first_.cached_token_count = 128;
  EXPECT_FALSE(IsFirstSelected());
  first_.cached_token_count = 1280;
  EXPECT_TRUE(IsFirstSelected());
}

TEST_F(PrefillDelaySelectionTest, PrefixSpreadsBeforeAConversationMoves) {
  first_.session_count = 300;

  first_.cached_token_count = 1280;
  EXPECT_FALSE(IsFirstSelected());
  first_.cached_token_count = 2816;
  EXPECT_TRUE(IsFirstSelected());
}

TEST_F(PrefillDelaySelectionTest, ExpertsAndMachineSpeedCauseNoCacheMiss) {
  first_.expert_cross_entropy = 7;
  first_.prefill_delay_seconds = 0.5;
  first_.cached_token_count = 128;

  for (const double seconds_per_token : {1e-4, 1e-6}) {
    for (OrchestratorCandidate& candidate : candidates_) {
      candidate.prefill_seconds_per_token = seconds_per_token;
    }
    EXPECT_TRUE(IsFirstSelected());
  }
}

TEST_F(PrefillDelaySelectionTest, FetchablePrefixMovesToSimilarExperts) {
  first_.cached_token_count = 1216;
  first_.can_send_pages = true;

  first_.expert_cross_entropy = 5.05;
  EXPECT_TRUE(IsFirstSelected());
  first_.expert_cross_entropy = 6;
  EXPECT_FALSE(IsFirstSelected());
}

TEST_F(PrefillDelaySelectionTest, ExpertsDecideAmongEqualCachedPrefixes) {
  first_.cached_token_count = candidates_[1].cached_token_count = 1216;

  first_.expert_cross_entropy = 6;
  EXPECT_FALSE(IsFirstSelected());
  first_.expert_cross_entropy = 4;
  EXPECT_TRUE(IsFirstSelected());
}

TEST_F(PrefillDelaySelectionTest, RecoveryDoesNotWaitForSimilarExperts) {
  first_.prefill_delay_seconds = 0.2;
  first_.expert_cross_entropy = 4;

  EXPECT_TRUE(IsFirstSelected());
  request_.is_recovery = true;
  EXPECT_FALSE(IsFirstSelected());
}

TEST_F(PrefillDelaySelectionTest, RecoveryPrefersAnyDelayToLackOfMemory) {
  candidates_[1].prefill_delay_seconds = candidates_[2].prefill_delay_seconds =
      5;
  request_.is_recovery = true;
  first_.lacks_memory = true;

  EXPECT_FALSE(IsFirstSelected());
  candidates_[1].lacks_memory = candidates_[2].lacks_memory = true;
  EXPECT_TRUE(IsFirstSelected());
}

TEST_F(PrefillDelaySelectionTest, PrefersAnyDelayToAFullCandidate) {
  candidates_[1].prefill_delay_seconds = candidates_[2].prefill_delay_seconds =
      5;
  first_.cached_token_count = 2048;
  first_.is_full = true;

  EXPECT_FALSE(IsFirstSelected());
}

TEST_F(PrefillDelaySelectionTest, KeepsAffinityInOverload) {
  for (OrchestratorCandidate& candidate : candidates_)
    candidate.full_fraction = 0.9;
  first_.cached_token_count = 2048;
  first_.is_full = true;

  EXPECT_TRUE(IsFirstSelected());
}

TEST_F(PrefillDelaySelectionTest, MovesNoPrefixInOverload) {
  for (OrchestratorCandidate& candidate : candidates_)
    candidate.full_fraction = 0.9;
  first_.cached_token_count = 1216;
  first_.can_send_pages = true;
  first_.expert_cross_entropy = 6;

  EXPECT_TRUE(IsFirstSelected());
}

}  // namespace
}  // namespace moeserve
