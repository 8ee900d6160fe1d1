#include "gateway/session_client/generation.h"

#include <array>
#include <deque>
#include <optional>
#include <span>
#include <thread>

#include "base/status_testing.h"
#include "gateway/session_client/fake_fleet_testing.h"

namespace moeserve {
namespace {

constexpr int kMaxTokens = 10;
constexpr auto kUnavailable = absl::StatusCode::kUnavailable;

class GenerationTest : public testing::Test, protected Generation::Observer {
 protected:
  void Start() {
    generation_.emplace(
        fleet_.pool(), options_,
        Generation::Task{.request_id = "id", .request = &request_},
        static_cast<Generation::Observer&>(*this));
  }

  void WaitForTokens(size_t token_count) {
    ASSERT_TRUE(
        RunUntil(event_loop_, [&] { return tokens_.size() >= token_count; }));
    for (size_t position = 0; position < tokens_.size(); ++position) {
      EXPECT_EQ(tokens_[position], FakeOrchestrator::GetToken(position));
    }
  }

  const absl::Status& WaitForFailure() {
    EXPECT_TRUE(RunUntil(event_loop_, [this] { return !failure_.ok(); }));
    return failure_;
  }

  // Starts a generation that waits on `first_` after four tokens.
  void StartPartialGeneration() {
    first_->SetTokenLimit(4);
    Start();
    WaitForTokens(4);
  }

  void HandleAdmission(int cached_token_count) override {
    admissions_.push_back(cached_token_count);
  }
  void HandleToken(SampledToken token, bool is_last) override {
    tokens_.push_back(token.token);
    EXPECT_EQ(is_last, std::ssize(tokens_) == request_.max_tokens);
  }
  void HandleGenerationFailure(const absl::Status& error) override {
    failure_ = error;
  }
  void HandleFailover() override { ++failover_count_; }

  boost::asio::io_context event_loop_;
  FakeFleet fleet_{event_loop_};
  std::unique_ptr<FakeOrchestrator> first_ = fleet_.AddOrchestrator();
  prometheus::Registry registry_;
  StreamEvents events_{registry_};
  GenerationOptions options_{.vocabulary_size = 8192, .events = &events_};
  GenerationRequest request_{.prompt = {1, 2, 3}, .max_tokens = kMaxTokens};
  std::optional<Generation> generation_;
  std::vector<int> admissions_;
  std::vector<TokenId> tokens_;
  absl::Status failure_;
  int failover_count_ = 0;
};

TEST_F(GenerationTest, KeepsFinishedSessionUntilPrefixIsPublished) {
  Start();
  WaitForTokens(kMaxTokens);
  EXPECT_EQ(first_->session_count(), 1);

  generation_->PublishPrefix(1);
  generation_->PublishPrefix(kMaxTokens);

  EXPECT_TRUE(
      RunUntil(event_loop_, [this] { return first_->session_count() == 0; }));
  EXPECT_THAT(first_->published_output_counts,
              testing::ElementsAre(0, kMaxTokens - 1));
}

TEST_F(GenerationTest, StoppedSessionPublishesItsPromptAndThenCloses) {
  const GenerationRequest request{.prompt = std::vector<TokenId>(64, 1),
                                  .max_tokens = kMaxTokens};
  first_->SetTokenLimit(1);
  Generation generation(fleet_.pool(), options_, {.request = &request}, *this);
  WaitForTokens(1);

  generation.Stop();
  first_->SetTokenLimit(4);
  generation.PublishPrefix(1);

  EXPECT_TRUE(
      RunUntil(event_loop_, [this] { return first_->session_count() == 0; }));
  EXPECT_THAT(first_->published_output_counts, testing::ElementsAre(0));
  EXPECT_EQ(tokens_.size(), 1);
  EXPECT_EQ(failover_count_, 0);
}

TEST_F(GenerationTest, ReplayPromisesNoPublicationBeforeItsLastToken) {
  first_->SetTokenLimit(4);
  const Generation generation(
      fleet_.pool(), options_,
      {.request = &request_,
       .publication_time = wire::PUBLICATION_TIME_EVERY_TOKEN},
      *this);
  WaitForTokens(4);

  first_->PreemptSessions();

  ASSERT_TRUE(
      RunUntil(event_loop_, [&] { return first_->starts.size() == 2; }));
  EXPECT_EQ(first_->starts[0].publication_time(),
            wire::PUBLICATION_TIME_EVERY_TOKEN);
  EXPECT_EQ(first_->starts[1].publication_time(),
            wire::PUBLICATION_TIME_LAST_TOKEN);
}

TEST_F(GenerationTest, DestructionClosesSession) {
  StartPartialGeneration();

  generation_.reset();

  EXPECT_TRUE(
      RunUntil(event_loop_, [this] { return first_->session_count() == 0; }));
  EXPECT_THAT(first_->published_output_counts, testing::IsEmpty());
}

TEST_F(GenerationTest, TriesEachOrchestratorOnceBeforeRefusing) {
  const auto second = fleet_.AddOrchestrator();
  first_->is_refusing = second->is_refusing = true;

  Start();

  EXPECT_THAT(WaitForFailure(), HasError(kUnavailable, "no capacity"));
  EXPECT_EQ(first_->starts.size(), 1);
  EXPECT_EQ(second->starts.size(), 1);
}

TEST_F(GenerationTest, ReportsAnOverloadAfterManyRefusals) {
  first_->is_refusing = true;

  for (int index = 0; index < 32; ++index) {
    failure_ = absl::OkStatus();
    Start();
    WaitForFailure().IgnoreError();
  }

  ASSERT_EQ(first_->starts.size(), 32);
  EXPECT_FALSE(first_->starts.at(30).is_cluster_overloaded());
  EXPECT_TRUE(first_->starts.at(31).is_cluster_overloaded());
}

TEST_F(GenerationTest, WaitsForNewOrchestratorAndReplaysKnownTokens) {
  first_->cached_token_count = 2;
  StartPartialGeneration();
  first_.reset();
  ASSERT_TRUE(RunUntil(event_loop_, [this] { return failover_count_ == 1; }));

  const auto second = fleet_.AddOrchestrator();

  WaitForTokens(kMaxTokens);
  EXPECT_EQ(second->starts.at(0).reason(), wire::START_REASON_RECOVERY);
  EXPECT_EQ(second->starts.at(0).known_tokens_size(), 4);
  EXPECT_THAT(admissions_, testing::ElementsAre(2));
}

TEST_F(GenerationTest, LeavesDrainingOrchestratorAndDiscardsItsLateTokens) {
  StartPartialGeneration();
  const auto second = fleet_.AddOrchestrator();
  first_->SetDraining();
  ASSERT_TRUE(RunUntil(event_loop_, [this] { return failover_count_ == 1; }));

  first_->SetTokenLimit(kMaxTokens);

  WaitForTokens(kMaxTokens);
  EXPECT_TRUE(
      RunUntil(event_loop_, [this] { return first_->session_count() == 0; }));
  EXPECT_EQ(tokens_.size(), kMaxTokens);
}

TEST_F(GenerationTest, DrainMovesASessionAfterItsPrefillAndNamesItsSource) {
  first_->SetTokenLimit(0);
  Start();
  ASSERT_TRUE(RunUntil(event_loop_, [this] { return !admissions_.empty(); }));
  const auto second = fleet_.AddOrchestrator();
  first_->SetDraining();
  event_loop_.run_for(std::chrono::milliseconds(250));
  EXPECT_EQ(failover_count_, 0);

  first_->SetTokenLimit(4);

  WaitForTokens(kMaxTokens);
  EXPECT_EQ(second->starts.at(0).prefix_source(), first_->GetAddress());
}

TEST_F(GenerationTest, PrefixSourceHasMorePagesThanTheTarget) {
  const OrchestratorLink& source = *fleet_.pool().SelectLink({});
  const auto second = fleet_.AddOrchestrator();
  const OrchestratorLink& target =
      *fleet_.pool().SelectLink({}, {&source.address(), 1});
  const RoutingRequest request{.token_count = 130, .page_hashes = {2, 4}};
  first_->sends_routing_reports = true;
  first_->page_hashes = {2, 4};
  EXPECT_EQ(fleet_.pool().FindPrefixSource(request, target), nullptr);

  first_->SetDraining();

  EXPECT_TRUE(RunUntil(event_loop_, [&] {
    return fleet_.pool().FindPrefixSource(request, target) == &source;
  }));
  EXPECT_EQ(fleet_.pool().FindPrefixSource(request, source), nullptr);
}

// The prefix is on `first_`, whose prefill queue is worth a fetch but no miss.
class PrefixMoveTest : public GenerationTest {
 protected:
  static constexpr int kPrefixTokenCount = 2 * kHashedPageTokenCount;

  void SetUp() override {
    const OrchestratorLink& holder = *fleet_.pool().SelectLink({});
    second_ = fleet_.AddOrchestrator();
    const auto page_hashes = ComputePageHashes(
        /*tenant_id=*/0,
        std::span(long_request_.prompt).first(kPrefixTokenCount));
    first_->page_hashes.assign(page_hashes.begin(), page_hashes.end());
    first_->cached_token_count = kPrefixTokenCount;
    first_->sends_routing_reports = true;
    first_->SetPrefillDelay(3);
    ASSERT_TRUE(RunUntil(event_loop_, [&] {
      return holder.load().prefill_delay_seconds() > 0;
    }));
  }

  void RunMovedRequest() {
    const Generation generation(fleet_.pool(), options_,
                                {.request = &long_request_}, *this);
    WaitForTokens(kMaxTokens);
    ASSERT_EQ(second_->starts.size(), 1);
    EXPECT_EQ(second_->starts[0].prefix_source(), first_->GetAddress());
    EXPECT_THAT(admissions_, testing::ElementsAre(kPrefixTokenCount));
  }

  const GenerationRequest long_request_{
      .prompt = std::vector<TokenId>(2 * kPrefixTokenCount, 1),
      .max_tokens = kMaxTokens};
  std::unique_ptr<FakeOrchestrator> second_;
};

TEST_F(PrefixMoveTest, StaysAfterACompleteFetch) {
  second_->cached_token_count = kPrefixTokenCount;

  RunMovedRequest();

  EXPECT_THAT(first_->starts, testing::IsEmpty());
}

TEST_F(PrefixMoveTest, ReturnsToItsPrefixAfterAPartialFetch) {
  second_->cached_token_count = kPrefixTokenCount / 2;

  RunMovedRequest();

  EXPECT_EQ(first_->starts.size(), 1);
}

TEST_F(PrefixMoveTest, ReturnsToItsPrefixAfterARefusal) {
  second_->is_refusing = true;
  const auto third = fleet_.AddOrchestrator();
  third->SetPrefillDelay(1);
  ASSERT_TRUE(RunUntil(event_loop_, [&] {
    const std::array excluded = {first_->GetAddress(), second_->GetAddress()};
    return fleet_.pool()
               .SelectLink({}, excluded)
               ->load()
               .prefill_delay_seconds() > 0;
  }));

  RunMovedRequest();

  EXPECT_THAT(third->starts, testing::IsEmpty());
}

TEST_F(GenerationTest, FailsOverInsteadOfAcceptingPositionGap) {
  StartPartialGeneration();
  first_->position_error = 1;
  first_->is_refusing = true;
  const auto second = fleet_.AddOrchestrator();

  first_->SetTokenLimit(kMaxTokens);

  WaitForTokens(kMaxTokens);
  EXPECT_EQ(second->starts.at(0).known_tokens_size(), 4);
}

TEST_F(GenerationTest, LeavesConnectedOrchestratorThatDoesNotAnswer) {
  first_->is_ignoring_commands = true;
  OrchestratorLink* link = fleet_.pool().SelectLink({}, {});
  Start();
  const auto second = fleet_.AddOrchestrator();

  for (int tick = 0; tick < 2; ++tick) {
    link->CheckResponsiveness(std::chrono::hours(1));
  }

  WaitForTokens(kMaxTokens);
  EXPECT_EQ(second->starts.size(), 1);
}

TEST_F(GenerationTest, ReplaysPreemptedSession) {
  StartPartialGeneration();

  first_->PreemptSessions();
  first_->SetTokenLimit(kMaxTokens);

  WaitForTokens(kMaxTokens);
  EXPECT_EQ(first_->starts.at(1).reason(), wire::START_REASON_RECOVERY);
  EXPECT_EQ(first_->starts.at(1).known_tokens_size(), 4);
  EXPECT_EQ(admissions_.size(), 1);
}

TEST_F(GenerationTest, PreemptedSessionFailsAtRecoveryTimeout) {
  StartPartialGeneration();
  options_.recovery_timeout = std::chrono::milliseconds(1);
  first_->is_ignoring_commands = true;

  first_->PreemptSessions();

  EXPECT_THAT(WaitForFailure(), HasError(kUnavailable, "recovery timeout"));
}

TEST_F(GenerationTest, ReplayWaitsForMemoryUntilTheStallTimeout) {
  StartPartialGeneration();
  const TimePoint start_time = Clock::now();
  options_.recovery_timeout = std::chrono::milliseconds(50);
  options_.stall_timeout = std::chrono::milliseconds(600);
  first_->is_queueing = true;
  first_->SetFreePositionCount(0);

  first_->PreemptSessions();

  EXPECT_THAT(WaitForFailure(), HasError(kUnavailable, "recovery timeout"));
  EXPECT_GT(Clock::now() - start_time, options_.stall_timeout / 2);
}

TEST_F(GenerationTest, WaitingReplayMovesToOrchestratorWithFreeMemory) {
  StartPartialGeneration();
  first_->is_queueing = true;
  first_->PreemptSessions();
  ASSERT_TRUE(
      RunUntil(event_loop_, [&] { return first_->starts.size() == 2; }));
  const auto second = fleet_.AddOrchestrator();

  first_->SetFreePositionCount(6);  // The replay has 7 tokens.

  WaitForTokens(kMaxTokens);
  EXPECT_EQ(second->starts.at(0).known_tokens_size(), 4);
}

TEST_F(GenerationTest, WaitingReplayLeavesOrchestratorWithoutAMemoryReport) {
  StartPartialGeneration();
  first_->is_queueing = true;
  first_->PreemptSessions();
  ASSERT_TRUE(
      RunUntil(event_loop_, [&] { return first_->starts.size() == 2; }));

  const auto second = fleet_.AddOrchestrator();

  WaitForTokens(kMaxTokens);
  EXPECT_EQ(second->starts.at(0).known_tokens_size(), 4);
}

TEST_F(GenerationTest, ReplayPrefersOrchestratorWithDetachedSession) {
  StartPartialGeneration();
  const auto busy = fleet_.AddOrchestrator();
  busy->SendDetachedSession("id", kMaxTokens);
  busy->SetPrefillDelay(2);
  OrchestratorLink* link =
      fleet_.pool().SelectLink({}, std::array{first_->GetAddress()});
  const auto idle = fleet_.AddOrchestrator();
  ASSERT_TRUE(RunUntil(event_loop_, [&] {
    return link->MakeCandidate({}).prefill_delay_seconds > 0;
  }));

  first_.reset();

  WaitForTokens(kMaxTokens);
  EXPECT_EQ(busy->starts.size(), 1);
}

class DetachedSessionTest : public GenerationTest {
 protected:
  // Returns once the pool has the report.
  void ReportSession(FakeOrchestrator& orchestrator,
                     const std::string& request_id, int token_count) {
    orchestrator.SendDetachedSession(request_id, token_count);
    orchestrator.SendDetachedSession("barrier", 0);
    bool has_arrived = false;
    ASSERT_TRUE(RunUntil(event_loop_, [&] {
      has_arrived |= !TakeSessionAddress("barrier", 0).empty();
      return has_arrived;
    }));
  }

  std::string TakeSessionAddress(const std::string& request_id, int position) {
    const OrchestratorLink* link =
        fleet_.pool().TakeDetachedSession(request_id, position);
    return link == nullptr ? "" : link->address();
  }
};

TEST_F(DetachedSessionTest, PrefersTheLongestInAnyOrderOfReportsAndLinks) {
  std::array orchestrators{fleet_.AddOrchestrator(), fleet_.AddOrchestrator()};
  for (const std::string request_id : {"first", "second"}) {
    FakeOrchestrator& stale = *orchestrators.front();
    FakeOrchestrator& current = *orchestrators.back();
    ReportSession(stale, request_id, 20);
    ReportSession(current, request_id, 300);
    EXPECT_EQ(TakeSessionAddress(request_id, 10), current.GetAddress());

    ReportSession(current, request_id, 300);
    ReportSession(stale, request_id, 20);
    EXPECT_EQ(TakeSessionAddress(request_id, 10), current.GetAddress());
    EXPECT_EQ(TakeSessionAddress(request_id, 20), stale.GetAddress());
    EXPECT_EQ(TakeSessionAddress(request_id, 10), "");
    std::ranges::reverse(orchestrators);
  }
}

TEST_F(DetachedSessionTest, IgnoresSessionThatEndsBeforeThePosition) {
  const auto stale = fleet_.AddOrchestrator();
  const auto current = fleet_.AddOrchestrator();
  ReportSession(*current, "id", 21);
  ReportSession(*stale, "id", 20);

  EXPECT_EQ(TakeSessionAddress("id", 21), current->GetAddress());
  EXPECT_EQ(TakeSessionAddress("id", 21), "");
}

TEST_F(GenerationTest, AvoidsLinkThatIsSuspected) {
  OrchestratorLink* link = fleet_.pool().SelectLink({});
  const auto second = fleet_.AddOrchestrator();
  const TimePoint close_time = Clock::now();
  first_->CloseConnections();
  ASSERT_TRUE(RunUntil(event_loop_, [&] { return !link->is_connected(); }));
  ASSERT_TRUE(
      RunUntil(event_loop_, [&] { return link->IsAvailable(Clock::now()); }));

  int selection_count = 0;
  for (uint64_t key = 0; key < 100; ++key) {
    selection_count += fleet_.pool().SelectLink({key}) == link ? 1 : 0;
  }

  // On a stalled machine the penalty may have ended by now.
  EXPECT_TRUE(selection_count == 0 || !link->IsSuspected(Clock::now()));
  EXPECT_TRUE(link->IsSuspected(close_time));
  EXPECT_EQ(fleet_.pool().SelectLink({}, std::array{second->GetAddress()}),
            link);
}

TEST_F(GenerationTest, ReturnsToSuspectedLinkThatHasTheLongestPrefix) {
  OrchestratorLink* link = fleet_.pool().SelectLink({});
  const auto second = fleet_.AddOrchestrator();
  first_->sends_routing_reports = true;
  first_->page_hashes = {2, 4};
  first_->CloseConnections();
  ASSERT_TRUE(RunUntil(event_loop_, [&] { return !link->is_connected(); }));
  ASSERT_TRUE(
      RunUntil(event_loop_, [&] { return link->IsAvailable(Clock::now()); }));

  EXPECT_EQ(
      fleet_.pool().SelectLink({.token_count = 130, .page_hashes = {2, 4}}),
      link);
}

TEST_F(GenerationTest, LeavesSilentOrchestratorBeforeItsConnectionCloses) {
  first_->sends_routing_reports = true;
  OrchestratorLink* link = fleet_.pool().SelectLink({});
  StartPartialGeneration();
  const auto second = fleet_.AddOrchestrator();

  link->CheckResponsiveness(std::chrono::hours(1));

  WaitForTokens(kMaxTokens);
  EXPECT_EQ(second->starts.at(0).known_tokens_size(), 4);
  EXPECT_TRUE(link->is_connected());
}

TEST_F(GenerationTest, StaysIfAllLinksWereSilentEvenAfterOneReturns) {
  first_->sends_routing_reports = true;
  OrchestratorLink* link = fleet_.pool().SelectLink({});
  StartPartialGeneration();
  const auto second = fleet_.AddOrchestrator();
  OrchestratorLink* other_link =
      fleet_.pool().SelectLink({}, {&link->address(), 1});
  link->CheckResponsiveness(std::chrono::hours(1));
  other_link->CheckResponsiveness(std::chrono::hours(1));
  event_loop_.run_for(std::chrono::milliseconds(250));

  second->SetPrefillDelay(1);
  ASSERT_TRUE(RunUntil(event_loop_, [&] {
    return other_link->load().prefill_delay_seconds() > 0;
  }));
  event_loop_.run_for(std::chrono::milliseconds(250));

  first_->SetTokenLimit(kMaxTokens);
  WaitForTokens(kMaxTokens);
  EXPECT_EQ(failover_count_, 0);
}

TEST_F(GenerationTest, FailsAtTheThirdLossAtOnePosition) {
  StartPartialGeneration();
  for (int loss_count = 1; loss_count <= 2; ++loss_count) {
    auto next = fleet_.AddOrchestrator();
    next->SetTokenLimit(4);
    OrchestratorLink* link =
        fleet_.pool().SelectLink({}, std::array{first_->GetAddress()});
    first_ = std::move(next);
    ASSERT_TRUE(RunUntil(event_loop_,
                         [&] { return link->load().session_count() == 1; }));
  }
  const auto spare = fleet_.AddOrchestrator();

  first_.reset();

  EXPECT_THAT(WaitForFailure(), HasError(kUnavailable, "same token"));
  EXPECT_THAT(spare->starts, testing::IsEmpty());
}

TEST_F(GenerationTest, DisconnectsAfterGatewayPausesAreNoLosses) {
  StartPartialGeneration();
  OrchestratorLink* link = fleet_.pool().SelectLink({});
  for (int pause_count = 1; pause_count <= 3; ++pause_count) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1100));
    first_->CloseConnections();
    ASSERT_TRUE(RunUntil(event_loop_, [&] {
      return !failure_.ok() ||
             (failover_count_ == pause_count && link->session_count() == 1 &&
              link->load().session_count() == 1);
    }));
    ASSERT_OK(failure_);
  }

  first_->SetTokenLimit(kMaxTokens);
  WaitForTokens(kMaxTokens);
}

TEST_F(GenerationTest, DisconnectsAfterASilenceOfAllLinksAreNoLosses) {
  first_->sends_routing_reports = true;
  StartPartialGeneration();
  OrchestratorLink* link = fleet_.pool().SelectLink({});
  for (int fault_count = 1; fault_count <= 3; ++fault_count) {
    link->CheckResponsiveness(std::chrono::hours(1));
    link->GetConnection()->Close(absl::DeadlineExceededError("silence"));
    ASSERT_TRUE(RunUntil(event_loop_, [&] {
      return !failure_.ok() ||
             (failover_count_ == fault_count && link->session_count() == 1 &&
              link->load().session_count() == 1);
    }));
    ASSERT_OK(failure_);
  }

  first_->SetTokenLimit(kMaxTokens);
  WaitForTokens(kMaxTokens);
}

TEST_F(GenerationTest, WaitsForItsDetachedSessionAfterASilenceOfAllLinks) {
  first_->sends_routing_reports = true;
  OrchestratorLink* link = fleet_.pool().SelectLink({});
  StartPartialGeneration();
  const auto second = fleet_.AddOrchestrator();
  OrchestratorLink* other_link =
      fleet_.pool().SelectLink({}, {&link->address(), 1});
  link->CheckResponsiveness(std::chrono::hours(1));
  other_link->CheckResponsiveness(std::chrono::hours(1));

  link->GetConnection()->Close(absl::DeadlineExceededError("silence"));
  ASSERT_TRUE(RunUntil(event_loop_, [&] {
    return failover_count_ == 1 && link->IsAvailable(Clock::now());
  }));
  first_->SendDetachedSession("id", /*token_count=*/4);
  first_->SetTokenLimit(kMaxTokens);

  WaitForTokens(kMaxTokens);
  EXPECT_THAT(second->starts, testing::IsEmpty());
}

// `first_` is silent after four tokens, and `second_` has admitted the replay.
class StalledSessionTest : public GenerationTest {
 protected:
  void SetUp() override {
    first_->sends_routing_reports = true;
    OrchestratorLink* link = fleet_.pool().SelectLink({});
    StartPartialGeneration();
    second_ = fleet_.AddOrchestrator();
    second_->SetTokenLimit(0);
    link->CheckResponsiveness(std::chrono::hours(1));
    ASSERT_TRUE(
        RunUntil(event_loop_, [&] { return second_->session_count() == 1; }));
  }

  std::unique_ptr<FakeOrchestrator> second_;
};

TEST_F(StalledSessionTest, ContinuesIfItPrecedesItsReplay) {
  first_->SetTokenLimit(5);

  WaitForTokens(5);
  EXPECT_TRUE(
      RunUntil(event_loop_, [&] { return second_->session_count() == 0; }));
  first_->SetTokenLimit(kMaxTokens);
  WaitForTokens(kMaxTokens);
  EXPECT_EQ(first_->starts.size(), 1);
  EXPECT_EQ(events_.session_moves.GetCount(SessionMoveCause::kSilence), 1);
  EXPECT_EQ(events_.session_moves.GetCount(SessionMoveCause::kResumption), 1);
}

TEST_F(StalledSessionTest, ClosesAtTheFirstTokenOfItsReplay) {
  second_->SetTokenLimit(5);

  WaitForTokens(5);
  EXPECT_TRUE(
      RunUntil(event_loop_, [&] { return first_->session_count() == 0; }));
}

// `first_` is slow, and `second_` replays its first five tokens.
class MigrationTest : public GenerationTest {
 protected:
  void SetUp() override {
    first_->min_gap_fraction = 2;
    StartPartialGeneration();
    second_ = fleet_.AddOrchestrator();
    second_->SetTokenLimit(0);
    first_->SetTokenLimit(5);
    WaitForSessionCount(*second_, 1);
  }

  void WaitForSessionCount(const FakeOrchestrator& orchestrator, size_t count) {
    ASSERT_TRUE(RunUntil(
        event_loop_, [&] { return orchestrator.session_count() == count; }));
  }

  std::unique_ptr<FakeOrchestrator> second_;
};

TEST_F(MigrationTest, SlowSessionContinuesUntilItIsOvertaken) {
  first_->SetTokenLimit(7);
  WaitForTokens(7);

  second_->SetTokenLimit(kMaxTokens);

  WaitForTokens(kMaxTokens);
  WaitForSessionCount(*first_, 0);
  EXPECT_EQ(second_->starts.at(0).known_tokens_size(), 5);
  EXPECT_EQ(admissions_.size(), 1);
  EXPECT_EQ(failover_count_, 1);
  EXPECT_EQ(events_.session_moves.GetCount(SessionMoveCause::kSlow), 1);
}

TEST_F(MigrationTest, LastTokenOfSlowSessionEndsMigration) {
  first_->SetTokenLimit(kMaxTokens);

  WaitForTokens(kMaxTokens);
  WaitForSessionCount(*second_, 0);
}

TEST_F(MigrationTest, LossOfTargetLeavesSlowSession) {
  second_.reset();
  ASSERT_TRUE(RunUntil(event_loop_, [&] {
    return !fleet_.pool().HasAvailableLink(std::array{first_->GetAddress()});
  }));

  first_->SetTokenLimit(kMaxTokens);

  WaitForTokens(kMaxTokens);
  EXPECT_EQ(failover_count_, 0);
}

TEST_F(MigrationTest, LossOfSlowSessionAdoptsItAndRepeatsNoToken) {
  first_->SetTokenLimit(7);
  WaitForTokens(7);
  first_.reset();
  ASSERT_TRUE(RunUntil(event_loop_, [&] { return failover_count_ == 1; }));

  second_->SetTokenLimit(kMaxTokens);

  WaitForTokens(kMaxTokens);
  EXPECT_EQ(second_->starts.size(), 1);
}

TEST_F(MigrationTest, StallAdoptsItAndKeepsTheStalledSession) {
  first_->sends_routing_reports = true;
  first_->SetTokenLimit(7);
  WaitForTokens(7);

  fleet_.pool()
      .SelectLink({}, std::array{second_->GetAddress()})
      ->CheckResponsiveness(std::chrono::hours(1));

  ASSERT_TRUE(RunUntil(event_loop_, [&] { return failover_count_ == 1; }));
  first_->SetTokenLimit(kMaxTokens);
  WaitForTokens(kMaxTokens);
  WaitForSessionCount(*second_, 0);
  EXPECT_EQ(second_->starts.at(0).reason(), wire::START_REASON_MIGRATION);
  EXPECT_THAT(second_->starts,
              testing::Each(testing::Property(&wire::StartSession::reason,
                                              wire::START_REASON_MIGRATION)));
  EXPECT_EQ(events_.session_moves.GetCount(SessionMoveCause::kResumption), 1);
}

TEST_F(MigrationTest, EndsOnlyIfItDecodesWithoutGaining) {
  OrchestratorLink& link =
      *fleet_.pool().SelectLink({}, std::array{first_->GetAddress()});
  wire::StartSession command;
  command.mutable_request()->set_max_tokens(1000);
  int token_count = 0;
  Migration migration(link, command, nullptr, {}, SessionMoveCause::kSlow,
                      [&](const auto& /*token*/) {
                        ++token_count;
                        return absl::OkStatus();
                      });
  for (int count = 1; count <= 100; ++count)
    migration.RecordLeadingToken(count);
  second_->SetTokenLimit(1);
  ASSERT_TRUE(RunUntil(event_loop_, [&] { return token_count == 1; }));

  for (int count = 101; count <= 116; ++count)
    migration.RecordLeadingToken(count);
  EXPECT_TRUE(migration.has_session());
  migration.RecordLeadingToken(117);
  EXPECT_FALSE(migration.has_session());
}

TEST_F(MigrationTest, DestructionClosesBothSessions) {
  generation_.reset();

  WaitForSessionCount(*first_, 0);
  WaitForSessionCount(*second_, 0);
}

class LongMigrationTest : public MigrationTest {
 protected:
  LongMigrationTest() { request_.max_tokens = 100; }

  // Lets `first_` generate `lag` more tokens than the migration has.
  void AdvanceSource(int lag) {
    first_->SetTokenLimit(5 + lag);
    WaitForTokens(5 + lag);
  }

  void FinishOnTarget() {
    ASSERT_TRUE(RunUntil(event_loop_, [&] { return failover_count_ == 1; }));
    second_->SetTokenLimit(request_.max_tokens);
    WaitForTokens(request_.max_tokens);
  }
};

TEST_F(LongMigrationTest, DrainFetchesThePagesInsteadOfAdoptingIt) {
  AdvanceSource(/*lag=*/10);

  first_->SetDraining();

  FinishOnTarget();
  ASSERT_EQ(second_->starts.size(), 2);
  EXPECT_EQ(second_->starts[1].prefix_source(), first_->GetAddress());
  EXPECT_EQ(second_->starts[1].known_tokens_size(), 15);
}

TEST_F(LongMigrationTest, LossAdoptsItAtTheMaxLag) {
  AdvanceSource(/*lag=*/20);

  first_.reset();

  FinishOnTarget();
  EXPECT_EQ(second_->starts.size(), 1);
}

TEST_F(LongMigrationTest, LossReplaysTheStreamAboveTheMaxLag) {
  AdvanceSource(/*lag=*/21);

  first_.reset();

  FinishOnTarget();
  ASSERT_EQ(second_->starts.size(), 2);
  EXPECT_EQ(second_->starts[1].known_tokens_size(), 26);
}

TEST_F(GenerationTest, FailsAtRecoveryTimeout) {
  StartPartialGeneration();
  options_.recovery_timeout = std::chrono::milliseconds(1);

  first_.reset();

  EXPECT_THAT(WaitForFailure(), HasError(kUnavailable, "no orchestrator"));
}

TEST_F(GenerationTest, LeavesIsolatedOrchestratorOnlyForOneThatIsNot) {
  StartPartialGeneration();
  const auto second = fleet_.AddOrchestrator();
  second->SetIsolated(3600);
  first_->SetIsolated(3600);
  first_->SetDraining();
  event_loop_.run_for(std::chrono::seconds(1));
  EXPECT_EQ(failover_count_, 0);

  second->SetIsolated(0);

  WaitForTokens(kMaxTokens);
  EXPECT_EQ(second->starts.at(0).known_tokens_size(), 4);
}

// The parameter says whether the orchestrator refuses the replay or queues it.
class ExpertOutageTest : public GenerationTest,
                         public testing::WithParamInterface<bool> {
 protected:
  void StartRecoveryInOutage(float expert_deadline_seconds) {
    StartPartialGeneration();
    first_->SetIsolated(expert_deadline_seconds);
    ASSERT_TRUE(RunUntil(event_loop_, [&] {
      return fleet_.pool().GetMinRecoveryDeadline({}) > TimePoint::min();
    }));
    options_.recovery_timeout = std::chrono::milliseconds(1);
    (GetParam() ? first_->is_refusing : first_->is_queueing) = true;
    first_->PreemptSessions();
  }
};

TEST_P(ExpertOutageTest, RecoveryOutlastsItsTimeout) {
  StartRecoveryInOutage(3600);
  event_loop_.run_for(std::chrono::seconds(1));
  ASSERT_OK(failure_);

  options_.recovery_timeout = std::chrono::hours(1);
  first_->is_refusing = first_->is_queueing = false;
  first_->SetIsolated(0);
  first_->SetTokenLimit(kMaxTokens);
  first_->CloseConnections();

  WaitForTokens(kMaxTokens);
}

TEST_P(ExpertOutageTest, RecoveryFailsAtTheExpertDeadline) {
  const TimePoint start_time = Clock::now();
  StartRecoveryInOutage(1);

  EXPECT_EQ(WaitForFailure().code(), kUnavailable);
  EXPECT_GE(Clock::now() - start_time, std::chrono::seconds(1));
}

INSTANTIATE_TEST_SUITE_P(IsRefusing, ExpertOutageTest, testing::Bool());

TEST_F(GenerationTest, DividesLargeStartCommandsAmongFrames) {
  const GenerationRequest request{.prompt = std::vector<TokenId>(100'000, 8000),
                                  .max_tokens = kMaxTokens};
  first_->is_queueing = true;
  std::deque<Generation> generations;
  for (int index = 0; index < 100; ++index) {
    generations.emplace_back(fleet_.pool(), options_,
                             Generation::Task{.request = &request},
                             static_cast<Generation::Observer&>(*this));
  }

  EXPECT_TRUE(RunUntil(event_loop_, [&] {
    return first_->starts.size() == generations.size() || !failure_.ok();
  }));
  EXPECT_OK(failure_);
}

TEST_F(GenerationTest, FailsAtStallTimeout) {
  options_.stall_timeout = std::chrono::milliseconds(2);
  StartPartialGeneration();

  EXPECT_THAT(WaitForFailure(), HasError(kUnavailable, "stall timeout"));
}

TEST_F(GenerationTest, AdmissionsWithoutTokensDoNotRestartTheStallTimeout) {
  StartPartialGeneration();
  options_.stall_timeout = std::chrono::milliseconds(500);

  EXPECT_TRUE(RunUntil(event_loop_, [this] {
    first_->PreemptSessions();
    return !failure_.ok();
  }));

  EXPECT_THAT(failure_, HasError(kUnavailable, "stall timeout"));
}

class ProgressTest : public GenerationTest,
                     public testing::WithParamInterface<bool> {};

TEST_P(ProgressTest, SessionWithoutATokenFailsOnlyOnceItsProgressEnds) {
  options_.stall_timeout = options_.recovery_timeout = std::chrono::seconds(2);
  first_->SetTokenLimit(0);
  first_->is_queueing = GetParam();
  generation_.emplace(fleet_.pool(), options_,
                      Generation::Task{.request = &request_,
                                       .reason = wire::START_REASON_RECOVERY},
                      static_cast<Generation::Observer&>(*this));
  ASSERT_TRUE(RunUntil(event_loop_, [&] { return !first_->starts.empty(); }));

  const TimePoint end_time = Clock::now() + options_.stall_timeout * 3 / 2;
  while (Clock::now() < end_time) {
    first_->ReportProgress();
    event_loop_.run_for(std::chrono::milliseconds(50));
  }

  EXPECT_OK(failure_);
  EXPECT_THAT(WaitForFailure(), HasError(kUnavailable, "timeout"));
}

INSTANTIATE_TEST_SUITE_P(IsQueued, ProgressTest, testing::Bool());

class ArrayGenerationTest : public GenerationTest,
                            public testing::WithParamInterface<bool> {};

TEST_P(ArrayGenerationTest, WaitingPromptFailsOnlyOnceItsArrayStalls) {
  options_.stall_timeout = options_.recovery_timeout = std::chrono::seconds(6);
  const Generation::Task task{
      .request_id = "id",
      .request = &request_,
      .reason =
          GetParam() ? wire::START_REASON_RECOVERY : wire::START_REASON_NEW,
      .group = {.id = 1, .generated_token_count = std::make_shared<size_t>()}};
  auto& observer = static_cast<Generation::Observer&>(*this);
  first_->SetTokenLimit(1);
  generation_.emplace(fleet_.pool(), options_, task, observer);
  WaitForTokens(1);
  first_->is_queueing = true;
  Generation waiting(fleet_.pool(), options_, task, observer);

  for (int token_count = 2; token_count <= kMaxTokens; ++token_count) {
    event_loop_.run_for(options_.stall_timeout / 8);
    first_->SetTokenLimit(token_count);
    WaitForTokens(token_count);
  }

  EXPECT_OK(failure_);
  EXPECT_THAT(WaitForFailure(), HasError(kUnavailable, "timeout"));
}

INSTANTIATE_TEST_SUITE_P(IsRecovery, ArrayGenerationTest, testing::Bool());

TEST_F(GenerationTest, RetriesFailedSessionOnAnotherOrchestrator) {
  StartPartialGeneration();
  const auto second = fleet_.AddOrchestrator();

  first_->FailSessions("no expert host answered");

  WaitForTokens(kMaxTokens);
  EXPECT_EQ(second->starts.at(0).known_tokens_size(), 4);
}

TEST_F(GenerationTest, ReportsSecondFailureAtOnePosition) {
  StartPartialGeneration();
  const auto second = fleet_.AddOrchestrator();
  second->SetTokenLimit(4);
  first_->FailSessions("first failure");
  ASSERT_TRUE(
      RunUntil(event_loop_, [&] { return second->session_count() == 1; }));

  second->FailSessions("second failure");

  EXPECT_THAT(WaitForFailure(), HasError(kUnavailable, "second failure"));
}

TEST_F(GenerationTest, ReportsSessionFailure) {
  StartPartialGeneration();

  first_->FailSessions("no expert host answered");

  EXPECT_THAT(WaitForFailure(), HasError(kUnavailable, "no expert host"));
}

}  // namespace
}  // namespace moeserve
