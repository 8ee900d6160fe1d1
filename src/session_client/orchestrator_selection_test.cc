#include "session_client/orchestrator_selection.h"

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

  EXPECT_EQ(ComputeAffinityKey(1, prompt), ComputeAffinityKey(1, other_end));
  EXPECT_NE(ComputeAffinityKey(1, prompt), ComputeAffinityKey(1, other_start));
  EXPECT_NE(ComputeAffinityKey(1, prompt), ComputeAffinityKey(2, prompt));
}

TEST(OrchestratorSelectionTest, RemovalMovesOnlyKeysOfRemovedCandidate) {
  const auto candidates = MakeCandidates();
  int removed_key_count = 0;
  for (uint64_t key = 0; key < 4000; ++key) {
    const size_t index = SelectOrchestrator(candidates, key);
    if (index == 2) {
      ++removed_key_count;
    } else {
      EXPECT_EQ(SelectOrchestrator(std::span(candidates).first(2), key), index);
    }
  }
  EXPECT_NEAR(removed_key_count, 2000, 150);  // It has half of the threads.
}

TEST(OrchestratorSelectionTest, SpreadsHotKeyInProportionToThreads) {
  auto candidates = MakeCandidates();
  for (int session = 0; session < 1600; ++session) {
    ++candidates[SelectOrchestrator(candidates, 9)].session_count;
  }

  for (const OrchestratorCandidate& candidate : candidates) {
    EXPECT_LE(candidate.session_count, 103 * candidate.thread_count + 3);
  }
}

TEST(OrchestratorSelectionTest, AvoidsLongPrefillQueue) {
  auto candidates = MakeCandidates();
  const size_t preferred_index = SelectOrchestrator(candidates, 9);

  candidates[preferred_index].prefill_delay_seconds = 0.05;
  EXPECT_EQ(SelectOrchestrator(candidates, 9), preferred_index);
  candidates[preferred_index].is_full = true;
  EXPECT_NE(SelectOrchestrator(candidates, 9), preferred_index);
  candidates[preferred_index].is_full = false;
  candidates[preferred_index].prefill_delay_seconds = 0.5;
  EXPECT_NE(SelectOrchestrator(candidates, 9), preferred_index);
}

}  // namespace
}  // namespace moeserve
