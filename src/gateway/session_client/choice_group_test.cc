#include <deque>

#include "base/status_testing.h"
#include "gateway/session_client/fake_fleet_testing.h"
#include "gateway/session_client/generation.h"

namespace moeserve {
namespace {

class ChoiceGroupTest : public testing::Test, protected Generation::Observer {
 protected:
  static constexpr int kChoiceCount = 4;

  void StartChoices() {
    for (int index = 0; index < kChoiceCount; ++index) {
      generations_.emplace_back(
          fleet_.pool(), options_,
          Generation::Task{.request_id = std::to_string(index),
                           .request = &request_,
                           .reason = index == 0 ? wire::START_REASON_NEW
                                                : wire::START_REASON_CHOICE,
                           .choices = &group_},
          static_cast<Generation::Observer&>(*this));
    }
  }

  void WaitUntil(absl::FunctionRef<bool()> condition) {
    ASSERT_TRUE(RunUntil(event_loop_, condition));
  }

  static int CountForks(const FakeOrchestrator& orchestrator) {
    return std::ranges::count(orchestrator.starts, true,
                              &wire::StartSession::is_fork);
  }

  void HandleAdmission(int /*cached_token_count*/) override {}
  void HandleToken(SampledToken /*token*/, bool /*is_last*/) override {
    ++token_count_;
  }
  void HandleGenerationFailure(const absl::Status& error) override {
    ADD_FAILURE() << error;
  }
  void HandleFailover() override { ++failover_count_; }

  boost::asio::io_context event_loop_;
  FakeFleet fleet_{event_loop_};
  std::unique_ptr<FakeOrchestrator> first_ = fleet_.AddOrchestrator();
  const GenerationOptions options_{.vocabulary_size = 8192};
  const GenerationRequest request_{.prompt = {1, 2, 3}, .max_tokens = 10};
  ChoiceGroup group_;
  std::deque<Generation> generations_;
  int token_count_ = 0;
  int failover_count_ = 0;
};

TEST_F(ChoiceGroupTest, OneChoiceComputesThePromptAfterAFailover) {
  first_->SetTokenLimit(2);
  StartChoices();
  WaitUntil([&] { return token_count_ == 2 * kChoiceCount; });
  EXPECT_EQ(CountForks(*first_), kChoiceCount - 1);
  const auto second = fleet_.AddOrchestrator();
  const auto third = fleet_.AddOrchestrator();

  first_.reset();
  WaitUntil([&] { return token_count_ == 10 * kChoiceCount; });

  const FakeOrchestrator& target = second->starts.empty() ? *third : *second;
  EXPECT_EQ(target.starts.size(), kChoiceCount);
  EXPECT_EQ(CountForks(target), kChoiceCount - 1);
}

TEST_F(ChoiceGroupTest, ChoicesForkFromAnAdoptedMigration) {
  first_->min_gap_fraction = 2;
  first_->SetTokenLimit(1);
  StartChoices();
  WaitUntil([&] { return token_count_ == kChoiceCount; });
  const auto generate_late_token = [&](int token_count) {
    event_loop_.run_for(std::chrono::milliseconds(250));
    first_->SetTokenLimit(token_count);
    WaitUntil([&] { return token_count_ == token_count * kChoiceCount; });
  };
  generate_late_token(2);
  const auto second = fleet_.AddOrchestrator();
  second->SetTokenLimit(0);
  generate_late_token(3);
  WaitUntil([&] { return second->session_count() == 1; });

  first_.reset();
  WaitUntil([&] { return failover_count_ == kChoiceCount; });
  second->SetTokenLimit(10);
  WaitUntil([&] { return token_count_ == 10 * kChoiceCount; });

  EXPECT_EQ(second->starts.size(), kChoiceCount);
  EXPECT_EQ(CountForks(*second), kChoiceCount - 1);
}

TEST_F(ChoiceGroupTest, MovedChoicesStillWaitForCapacityAndShareOnePrefill) {
  first_->SetTokenLimit(0);
  StartChoices();
  WaitUntil([&] { return first_->session_count() == 1; });
  first_->is_queueing = true;
  const auto second = fleet_.AddOrchestrator();

  first_->SetTokenLimit(10);
  WaitUntil([&] { return token_count_ == 10 * kChoiceCount; });

  EXPECT_EQ(second->starts.size(), kChoiceCount - 1);
  EXPECT_EQ(CountForks(*second), kChoiceCount - 2);
  for (const wire::StartSession& start : second->starts)
    EXPECT_EQ(start.reason(), wire::START_REASON_CHOICE);
}

}  // namespace
}  // namespace moeserve
