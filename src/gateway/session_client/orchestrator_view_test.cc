#include "gateway/session_client/orchestrator_view.h"

#include <vector>

#include "gtest/gtest.h"

namespace moeserve {
namespace {

class OrchestratorViewTest : public testing::Test {
 protected:
  OrchestratorViewTest() { ApplyWithLoad({}); }

  void ApplyWithLoad(wire::SessionEvents events) {
    events.mutable_load()->set_prefill_seconds_per_token(1.0F / 1024);
    view_.ApplyEvents(events, /*own_session_count=*/0);
  }

  void ApplyPageChanges(const std::vector<uint32_t>& changes) {
    wire::SessionEvents events;
    events.mutable_routing()->mutable_page_changes()->Add(changes.begin(),
                                                          changes.end());
    ApplyWithLoad(events);
  }

  OrchestratorCandidate MakeCandidate() const {
    return view_.MakeCandidate(request_, /*own_session_count=*/0);
  }

  std::vector<TokenId> prompt_ = std::vector<TokenId>(256, 5);
  RoutingRequest request_{.token_count = 256,
                          .page_hashes = ComputePageHashes(1, prompt_)};
  OrchestratorView view_;
};

TEST_F(OrchestratorViewTest, CountsPartialPageInStepsUnlessThePromptExtendsIt) {
  ApplyPageChanges(ComputeAllPageHashes(1, std::span(prompt_).first(187)));
  request_.prompt = prompt_;
  EXPECT_EQ(MakeCandidate().cached_token_count, 187);

  prompt_[186] = 6;
  EXPECT_EQ(MakeCandidate().cached_token_count, 184);

  prompt_[186] = 5;
  request_.prompt = request_.prompt.first(187);
  request_.page_hashes = ComputePageHashes(1, request_.prompt);
  EXPECT_EQ(MakeCandidate().cached_token_count, 184);
}

TEST_F(OrchestratorViewTest, TracksLongestCachedPrefixOfTenant) {
  ApplyPageChanges(request_.page_hashes);
  EXPECT_EQ(MakeCandidate().cached_token_count, 256);

  ApplyPageChanges({request_.page_hashes[3] | kPageRemovedBit});
  EXPECT_EQ(MakeCandidate().cached_token_count, 192);

  prompt_[70] = 6;
  request_.page_hashes = ComputePageHashes(1, prompt_);
  EXPECT_EQ(MakeCandidate().cached_token_count, 64);

  request_.page_hashes = ComputePageHashes(2, prompt_);
  EXPECT_EQ(MakeCandidate().cached_token_count, 0);
}

TEST_F(OrchestratorViewTest, CountsUncachedTokensUntilALoadIncludesThem) {
  view_.RecordStart(1, request_);
  ApplyPageChanges({request_.page_hashes[0], request_.page_hashes[1]});
  view_.RecordStart(2, request_);
  EXPECT_EQ(MakeCandidate().prefill_delay_seconds, 0.375);

  wire::SessionEvents events;
  events.set_received_session_id(1);
  ApplyWithLoad(events);

  EXPECT_EQ(MakeCandidate().prefill_delay_seconds, 0.125);
}

TEST_F(OrchestratorViewTest, CrossEntropyRisesAsExpertsGetRarer) {
  wire::SessionEvents events;
  events.mutable_routing()->set_expert_profile(EncodeSignature({9, 1, 0}));
  ApplyWithLoad(events);
  const auto get_cross_entropy = [this](const ExpertSignature& signature) {
    request_.signature = signature;
    return MakeCandidate().expert_cross_entropy.value();
  };

  EXPECT_LT(get_cross_entropy({1, 0, 0}), get_cross_entropy({0, 1, 0}));
  EXPECT_LT(get_cross_entropy({0, 1, 0}), get_cross_entropy({0, 0, 1}));
  EXPECT_LT(get_cross_entropy({0, 0, 1}), 10);
}

}  // namespace
}  // namespace moeserve
