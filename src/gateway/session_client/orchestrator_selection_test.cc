#include "gateway/session_client/orchestrator_selection.h"

#include <vector>

#include "gtest/gtest.h"

namespace moeserve {
namespace {

std::vector<OrchestratorCandidate> MakeCandidates() {
  return {{.address_hash = 11, .thread_count = 4},
          {.address_hash = 22, .thread_count = 4},
          {.address_hash = 33, .thread_count = 8}};
}

TEST(OrchestratorSelectionTest, KeyDependsOnTenantAndPromptStart) {
  const std::vector<TokenId> prompt(100, 5);
  std::vector<TokenId> other_end = prompt;
  other_end.back() = 6;
  std::vector<TokenId> other_start = prompt;
  other_start[3] = 6;

  EXPECT_EQ(ComputeAffinity(1, prompt).key, ComputeAffinity(1, other_end).key);
  EXPECT_NE(ComputeAffinity(1, prompt).key,
            ComputeAffinity(1, other_start).key);
  EXPECT_NE(ComputeAffinity(1, prompt).key, ComputeAffinity(2, prompt).key);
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

TEST(OrchestratorSelectionTest, SpreadsHotKeyInProportionToThreads) {
  auto candidates = MakeCandidates();
  for (int session = 0; session < 1600; ++session) {
    ++candidates[SelectOrchestrator(candidates, {9})].session_count;
  }

  for (const OrchestratorCandidate& candidate : candidates) {
    EXPECT_LE(candidate.session_count, 103 * candidate.thread_count + 3);
  }
}

// Three candidates that prefill 1,000 tokens in 0.1 s.
class PrefillDelaySelectionTest : public testing::Test {
 protected:
  PrefillDelaySelectionTest() {
    for (OrchestratorCandidate& candidate : candidates_) {
      candidate.prefill_seconds_per_token = 1e-4;
    }
  }

  bool IsPreferredSelected(int token_count) const {
    return &candidates_[SelectOrchestrator(candidates_, {9, token_count})] ==
           &preferred_;
  }

  std::vector<OrchestratorCandidate> candidates_ = MakeCandidates();
  OrchestratorCandidate& preferred_ =
      candidates_[SelectOrchestrator(candidates_, {9})];
};

TEST_F(PrefillDelaySelectionTest, LongerPromptAcceptsMoreDelayForItsPrefix) {
  preferred_.prefill_delay_seconds = 0.5;

  EXPECT_FALSE(IsPreferredSelected(500));
  EXPECT_TRUE(IsPreferredSelected(3000));
}

TEST_F(PrefillDelaySelectionTest, CountsTokensThatAreNotReportedYet) {
  preferred_.unreported_token_count = 500;
  EXPECT_TRUE(IsPreferredSelected(1000));
  preferred_.unreported_token_count = 8000;
  EXPECT_FALSE(IsPreferredSelected(1000));
}

TEST_F(PrefillDelaySelectionTest, PrefersAnyDelayToAFullCandidate) {
  for (OrchestratorCandidate& candidate : candidates_) {
    if (&candidate != &preferred_) candidate.prefill_delay_seconds = 5;
  }
  preferred_.is_full = true;

  EXPECT_FALSE(IsPreferredSelected(1000));
}

}  // namespace
}  // namespace moeserve
