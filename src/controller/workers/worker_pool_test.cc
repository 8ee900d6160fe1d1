#include "controller/workers/worker_pool.h"

#include "gmock/gmock.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""s;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Optional;
using testing::Property;

constexpr WorkerObservation kServingWorker{.is_connected = true,
                                           .has_orchestrator = true,
                                           .has_expert_host = true,
                                           .is_in_use = true,
                                           .capacity = 1};

class WorkerPoolTest : public testing::Test {
 protected:
  // Returns the provider's calls in that time. Nodes obey cordons.
  std::vector<std::string> RunPool(Duration duration, int target_count) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 1s) {
      pool_->Observe(observations_, /*is_leader=*/true, now_);
      pool_->Resize(target_count, may_shrink_, now_);
      for (auto& [machine, observation] : observations_) {
        observation.is_cordoned = pool_->ShouldCordon(machine);
      }
    }
    return std::exchange(calls_, {});
  }

  // Leaves all workers running, and "c" draining with a session.
  void StartDrain() {
    observations_["c"] = observations_["d"] = kServingWorker;
    observations_["c"].capacity = 0.1;
    EXPECT_THAT(RunPool(5s, 3), IsEmpty());
    EXPECT_TRUE(pool_->ShouldCordon("c"));
  }

  std::vector<std::string> calls_;
  std::optional<absl::Status> result_ = absl::OkStatus();
  const WorkerOptions options_{
      .machines = {"a", "b", "c", "d"},
      .provider = [this](WorkerAction action,
                         const std::string& machine) -> WorkerOperation {
        calls_.push_back((action == WorkerAction::kStart ? "start " : "stop ") +
                         machine);
        return [result = result_] { return result; };
      }};
  std::optional<WorkerPool> pool_{options_};
  WorkerObservations observations_ = {{"a", kServingWorker},
                                      {"b", kServingWorker}};
  bool may_shrink_ = true;
  TimePoint now_ = TimePoint(1000s);
};

TEST_F(WorkerPoolTest, CountsSlowStartAsCapacityUntilTimeout) {
  EXPECT_THAT(RunPool(179s, 3), ElementsAre("start c"));
  EXPECT_THAT(RunPool(5s, 3), ElementsAre("start d"));

  observations_["d"] = kServingWorker;
  EXPECT_THAT(RunPool(200s, 3), ElementsAre("stop c"));
}

TEST_F(WorkerPoolTest, ReplacesCommandThatHangs) {
  result_ = std::nullopt;
  EXPECT_THAT(RunPool(185s, 3), ElementsAre("start c", "start d"));
}

TEST_F(WorkerPoolTest, TriesOtherMachinesAndBacksOffWhileStartsFail) {
  result_ = absl::UnavailableError("no quota");
  EXPECT_THAT(RunPool(3s, 3), ElementsAre("start c", "start d"));
  RunPool(200s, 3);
  EXPECT_EQ(RunPool(610s, 3).size(), 20);

  wire::CapacityStatus status;
  pool_->FillStatus(status);
  EXPECT_EQ(status.workers(2).error(), "starting failed: no quota");
}

TEST_F(WorkerPoolTest, StopsSlowestWorkerOnlyWhenItIsUnused) {
  StartDrain();
  EXPECT_THAT(RunPool(500s, 3), IsEmpty());

  observations_["c"].is_in_use = false;
  EXPECT_THAT(RunPool(3s, 3), ElementsAre("stop c"));
}

TEST_F(WorkerPoolTest, StopsWorkerOnlyWhenItAdmitsNoSession) {
  StartDrain();
  EXPECT_FALSE(pool_->GetStopAdmission("c", now_));
  observations_["c"].is_in_use = false;
  observations_["c"].is_admitting = true;

  EXPECT_THAT(RunPool(10s, 3), IsEmpty());
  EXPECT_THAT(pool_->GetStopAdmission("c", now_),
              Optional(Property(&wire::StopAdmission::is_forced, false)));

  observations_["c"].is_admitting = false;
  EXPECT_THAT(RunPool(1s, 3), ElementsAre("stop c"));
}

TEST_F(WorkerPoolTest, DrainWaitsForASilentOrchestrator) {
  StartDrain();
  observations_["c"].has_orchestrator = observations_["c"].is_in_use = false;

  EXPECT_THAT(RunPool(175s, 3), IsEmpty());
  EXPECT_THAT(RunPool(10s, 3), ElementsAre("stop c"));
}

TEST_F(WorkerPoolTest, SuspendedWorkerServesAfterItsStart) {
  EXPECT_THAT(RunPool(1s, 3), ElementsAre("start c"));
  observations_["c"] = kServingWorker;
  observations_["c"].is_cordoned = true;
  observations_["c"].is_in_use = false;

  EXPECT_THAT(RunPool(10s, 3), IsEmpty());
  EXPECT_FALSE(pool_->ShouldCordon("c"));
}

TEST_F(WorkerPoolTest, ReplacesAWorkerThatGatewaysAvoid) {
  observations_["b"].is_avoided = true;
  observations_["b"].capacity = 10;
  EXPECT_THAT(RunPool(5s, 2), ElementsAre("start c"));
  EXPECT_FALSE(pool_->ShouldCordon("b"));

  observations_["c"] = kServingWorker;
  RunPool(5s, 2);
  observations_["b"].is_in_use = false;

  EXPECT_THAT(RunPool(5s, 2), ElementsAre("stop b"));
}

TEST_F(WorkerPoolTest, StopsWorkerAtDrainTimeout) {
  StartDrain();
  observations_["c"].is_admitting = true;
  EXPECT_THAT(RunPool(600s, 3), ElementsAre("stop c"));
  EXPECT_THAT(pool_->GetStopAdmission("c", now_),
              Optional(Property(&wire::StopAdmission::is_forced, true)));
}

TEST_F(WorkerPoolTest, CancelsDrainWhenAnotherWorkerIsLost) {
  StartDrain();
  observations_.erase("a");

  EXPECT_THAT(RunPool(60s, 3), IsEmpty());
  EXPECT_FALSE(pool_->ShouldCordon("c"));
}

TEST_F(WorkerPoolTest, RetriesFailedStopAndReusesTheWorkerIfNeeded) {
  StartDrain();
  observations_["c"].is_in_use = false;
  result_ = absl::UnavailableError("the API is down");
  EXPECT_THAT(RunPool(7s, 3), ElementsAre("stop c", "stop c"));

  EXPECT_THAT(RunPool(60s, 4), IsEmpty());
  EXPECT_FALSE(pool_->ShouldCordon("c"));
}

TEST_F(WorkerPoolTest, SuccessorWithoutStateFinishesTheDrain) {
  StartDrain();
  pool_.emplace(options_);
  may_shrink_ = false;
  EXPECT_THAT(RunPool(5s, 2), IsEmpty());

  observations_["c"].is_in_use = false;
  EXPECT_THAT(RunPool(5s, 2), ElementsAre("stop c"));
  EXPECT_FALSE(pool_->ShouldCordon("a"));
}

TEST_F(WorkerPoolTest, ReplacesLostWorkerUnlessItReconnectsSoon) {
  RunPool(1s, 2);
  observations_.erase("a");
  EXPECT_THAT(RunPool(5s, 2), IsEmpty());
  observations_["a"] = kServingWorker;
  EXPECT_THAT(RunPool(20s, 2), IsEmpty());

  observations_.erase("a");
  EXPECT_THAT(RunPool(12s, 2), ElementsAre("start c"));
}

TEST_F(WorkerPoolTest, WaitsForWorkerThatWasLostWhileItCouldNotAct) {
  RunPool(1s, 2);
  observations_.erase("b");
  pool_->Observe(observations_, /*is_leader=*/false, now_);
  pool_->Observe(observations_, /*is_leader=*/false, now_ += 2s);

  EXPECT_THAT(RunPool(8s, 2), IsEmpty());
  EXPECT_THAT(RunPool(1s, 2), ElementsAre("start c"));
}

TEST_F(WorkerPoolTest, StopsNoWorkerWhileMostAreUnreachable) {
  observations_["c"] = observations_["d"] = kServingWorker;
  RunPool(1s, 4);
  observations_ = {{"a", kServingWorker}};

  EXPECT_THAT(RunPool(1000s, 1), IsEmpty());
}

}  // namespace
}  // namespace moeserve
