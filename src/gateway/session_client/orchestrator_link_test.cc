#include "gateway/session_client/orchestrator_link.h"

#include <algorithm>

#include "gateway/session_client/fake_fleet_testing.h"
#include "gmock/gmock.h"
#include "model/grammar/grammar_testing.h"

namespace moeserve {
namespace {

constexpr int kLargeStartSize = 100'000;

class OrchestratorLinkTest : public testing::Test, protected SessionObserver {
 protected:
  uint64_t StartSession(int64_t tenant_id, size_t byte_count,
                        std::shared_ptr<const Grammar> grammar = nullptr) {
    wire::StartSession command;
    command.set_tenant_id(tenant_id);
    command.mutable_request()->add_stop_strings(std::string(byte_count, 'x'));
    return link_.StartSession(std::move(command), std::move(grammar),
                              {.token_count = 1}, *this);
  }

  void WaitForStarts(size_t count) {
    ASSERT_TRUE(RunUntil(event_loop_, [&] {
      return orchestrator_->starts.size() >= count || loss_count_ > 0;
    }));
    ASSERT_EQ(loss_count_, 0);
  }

  void HandleAdmission(int /*cached_token_count*/) override {
    ++admission_count_;
  }
  absl::Status HandleToken(const wire::GeneratedToken& /*token*/) override {
    return absl::OkStatus();
  }
  void HandleRefusal(const std::string& /*reason*/) override {}
  void HandleFailure(const std::string& /*reason*/) override {}
  void HandleLoss() override { ++loss_count_; }

  boost::asio::io_context event_loop_;
  FakeFleet fleet_{event_loop_};
  const std::unique_ptr<FakeOrchestrator> orchestrator_ =
      fleet_.AddOrchestrator();
  OrchestratorLink& link_ = *fleet_.pool().SelectLink({});
  int admission_count_ = 0;
  int loss_count_ = 0;
};

TEST_F(OrchestratorLinkTest,
       StartsWaitOutsideTheConnectionAndOtherTenantsPass) {
  constexpr int kStartCount = 500;
  for (int index = 0; index < kStartCount; ++index)
    StartSession(1, kLargeStartSize);
  StartSession(2, 0);
  EXPECT_LT(link_.GetConnection()->GetQueuedByteCount(), 2 << 20);

  WaitForStarts(kStartCount + 1);

  const auto& starts = orchestrator_->starts;
  EXPECT_LT(std::ranges::find(starts, 2, &wire::StartSession::tenant_id) -
                starts.begin(),
            15);
}

TEST_F(OrchestratorLinkTest, BacklogThatAdvancesDoesNotCloseTheConnection) {
  constexpr int kStartCount = 100;
  for (int index = 0; index < kStartCount; ++index)
    StartSession(1, kLargeStartSize);

  while (admission_count_ < kStartCount) {
    link_.CheckResponsiveness(std::chrono::hours(1));
    ASSERT_TRUE(link_.is_connected());
    const int next_count = std::min(kStartCount, admission_count_ + 3);
    ASSERT_TRUE(
        RunUntil(event_loop_, [&] { return admission_count_ >= next_count; }));
  }
}

TEST_F(OrchestratorLinkTest, StartThatIsClosedInTheQueueIsNotSentOrCounted) {
  constexpr int kStartCount = 20;
  orchestrator_->SetFreePositionCount(1);
  for (int index = 0; index < kStartCount; ++index)
    StartSession(1, kLargeStartSize);
  const uint64_t session_id = StartSession(1, 0);
  ASSERT_TRUE(link_.IsStartQueued(session_id));

  link_.CloseSession(session_id);

  ASSERT_TRUE(
      RunUntil(event_loop_, [&] { return admission_count_ == kStartCount; }));
  EXPECT_EQ(orchestrator_->starts.size(), kStartCount);
  EXPECT_FALSE(link_.LacksMemory(1));
}

TEST_F(OrchestratorLinkTest, GrammarIsSentOncePerConnectionWhileItIsInUse) {
  const auto grammar = CompileTestSchema(R"({"type": "integer"})").value();
  const uint64_t first_id = StartSession(1, 0, grammar);
  const uint64_t second_id = StartSession(1, 0, grammar);
  link_.CloseSession(first_id);
  link_.ReleaseUnusedGrammars();
  const uint64_t third_id = StartSession(1, 0, grammar);
  WaitForStarts(3);
  EXPECT_THAT(orchestrator_->grammar_commands,
              testing::ElementsAre(grammar->bytes()));

  link_.CloseSession(second_id);
  link_.CloseSession(third_id);
  ASSERT_TRUE(RunUntil(event_loop_, [&] {
    return orchestrator_->grammar_commands.size() == 2;
  }));
  StartSession(1, 0, grammar);
  WaitForStarts(4);
  orchestrator_->CloseConnections();
  ASSERT_TRUE(RunUntil(event_loop_, [&] {
    return loss_count_ == 1 && link_.IsAvailable(Clock::now());
  }));
  loss_count_ = 0;
  StartSession(1, 0, grammar);
  WaitForStarts(5);

  EXPECT_THAT(orchestrator_->grammar_commands,
              testing::ElementsAre(grammar->bytes(), "", grammar->bytes(),
                                   grammar->bytes()));
}

}  // namespace
}  // namespace moeserve
