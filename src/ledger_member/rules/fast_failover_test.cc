#include <array>
#include <set>

#include "gmock/gmock.h"
#include "ledger_member/rules/fence.h"
#include "ledger_member/rules/takeover_rule.h"

namespace moeserve::ledger_member {
namespace {

constexpr std::chrono::milliseconds kTick(100);
constexpr TimePoint kFenceStartTime(std::chrono::seconds(100));

// The steps of a takeover, in order. Each may take any time, except that the
// promotion follows kWithheld by `promotion_delay` at the earliest. In that
// phase, all standbys have the successor's marker or support it. If a marker or
// the support ends, the takeover returns to kRecorded.
enum class Phase : uint8_t { kLeading, kRecorded, kWithheld, kPromoted };

// Explores all orders of a takeover and of the primary's requests, in time
// steps of kTick. A request is evaluated at any time between its start and its
// answer, and is never late enough to be dropped.
class FenceExplorer {
 public:
  explicit FenceExplorer(Duration promotion_delay,
                         bool ignores_lost_markers = false)
      : promotion_delay_(promotion_delay),
        ignores_lost_markers_(ignores_lost_markers) {}

  // Returns whether the primary can count a standby after the promotion.
  bool FindViolation() {
    State initial;
    initial.fence.HandleTimeline(1);
    pending_ = {initial};
    while (!pending_.empty()) {
      const State state = pending_.back();
      pending_.pop_back();
      if (state.phase == Phase::kPromoted &&
          state.fence.Decide(state.now) == FenceAction::kNone) {
        return true;
      }
      AddSuccessors(state);
    }
    return false;
  }

 private:
  struct Request {
    std::optional<TimePoint> start_time;
    bool is_favorable = false;  // Has seen no record, or a follower.
  };

  struct State {
    Fence fence;
    TimePoint now = kFenceStartTime;
    Phase phase = Phase::kLeading;
    TimePoint withholding_time;
    std::array<Request, 2> requests;  // To etcd, and to a standby.
  };

  static int CountTicks(Duration duration) {
    return std::min<int>(duration / kTick, kPromotionDelay / kTick + 1);
  }

  template <typename Change>
  void AddState(State state, const Change& change) {
    change(state);
    int remaining_tick_count = 0;
    while (state.fence.Decide(state.now + remaining_tick_count * kTick) ==
           FenceAction::kNone) {
      ++remaining_tick_count;
    }
    std::vector<int> key = {remaining_tick_count, static_cast<int>(state.phase),
                            CountTicks(state.now - state.withholding_time)};
    for (const Request& request : state.requests) {
      key.push_back(request.start_time
                        ? CountTicks(state.now - *request.start_time)
                        : -1);
      key.push_back(request.is_favorable ? 1 : 0);
    }
    if (keys_.insert(key).second) pending_.push_back(state);
  }

  void AddSuccessors(const State& state) {
    AddState(state, [](State& next) { next.now += kTick; });
    if (state.phase < Phase::kWithheld) {
      AddState(state, [](State& next) {
        next.phase =
            next.phase == Phase::kLeading ? Phase::kRecorded : Phase::kWithheld;
        next.withholding_time = next.now;
      });
    } else if (state.now >= state.withholding_time + promotion_delay_) {
      AddState(state, [](State& next) { next.phase = Phase::kPromoted; });
    }
    if (state.phase == Phase::kWithheld)
      AddState(state, [](State& next) { next.phase = Phase::kRecorded; });
    for (const int index : {0, 1}) {
      const Request request = state.requests[index];
      AddState(state, [&](State& next) { next.requests[index] = {next.now}; });
      if (!request.start_time) continue;
      // After the promotion, a standby may follow the deposed primary again.
      if (index == 0
              ? state.phase == Phase::kLeading
              : state.phase != Phase::kWithheld || ignores_lost_markers_) {
        AddState(state, [&](State& next) {
          next.requests[index].is_favorable = true;
        });
      }
      if (!request.is_favorable) continue;
      AddState(state, [&, start_time = *request.start_time](State& next) {
        if (index == 0) next.fence.HandleEtcdRead(1, 0, start_time);
        if (index == 1) next.fence.HandleFollower(start_time, next.now);
        next.requests[index] = {};
      });
    }
  }

  const Duration promotion_delay_;
  const bool ignores_lost_markers_;
  std::vector<State> pending_;
  std::set<std::vector<int>> keys_;
};

TEST(FenceTest, NoOrderLetsDeposedPrimaryCountStandbyAfterPromotion) {
  EXPECT_FALSE(FenceExplorer(kPromotionDelay).FindViolation());
}

TEST(FenceTest, ExplorationRejectsShorterPromotionDelay) {
  EXPECT_TRUE(FenceExplorer(kFenceTimeout - kTick).FindViolation());
}

TEST(FenceTest, ExplorationRejectsInterruptedMarker) {
  EXPECT_TRUE(FenceExplorer(kPromotionDelay, /*ignores_lost_markers=*/true)
                  .FindViolation());
}

TEST(FenceTest, FollowerKeepsPrimaryCommittingWithoutEtcd) {
  Fence fence;
  fence.HandleTimeline(1);
  EXPECT_EQ(fence.Decide(kFenceStartTime), FenceAction::kRevokeAdmissions);
  fence.HandleEtcdRead(1, 0, kFenceStartTime);

  for (int count = 0; count < 100; ++count) {
    const TimePoint now = kFenceStartTime + count * kTick;
    fence.HandleFollower(now, now);
    EXPECT_EQ(fence.Decide(now + kTick), FenceAction::kNone);
  }
}

TEST(FenceTest, RecordStopsOnlyTheDeposedTimeline) {
  Fence fence;
  fence.HandleTimeline(2);
  fence.HandleEtcdRead(2, 2, kFenceStartTime);
  EXPECT_EQ(fence.Decide(kFenceStartTime), FenceAction::kStopServer);

  fence.HandleTimeline(4);
  fence.HandleEtcdRead(4, 2, kFenceStartTime);
  EXPECT_EQ(fence.Decide(kFenceStartTime), FenceAction::kNone);
}

// Returns how long the server is silent until it counts as lost, or 60 s.
Duration MeasureDetection(bool is_primary, bool does_host_answer,
                          bool does_server_refuse = false) {
  SilenceDetector detector;
  detector.HandleServerAnswer(is_primary);
  Duration silence{};
  while (silence < std::chrono::seconds(60) &&
         !detector.HandleTimer(kFenceStartTime + silence)) {
    silence += kTick;
    if (does_host_answer) detector.HandleHostAnswer();
    if (does_server_refuse) detector.HandleServerRefusal();
  }
  return silence;
}

TEST(SilenceDetectorTest, TimeoutDependsOnWhatStillAnswers) {
  EXPECT_EQ(MeasureDetection(true, false), kHostTimeout);
  EXPECT_EQ(MeasureDetection(true, true), kFrozenServerTimeout);
  EXPECT_EQ(MeasureDetection(true, true, true), kServerTimeout);
  EXPECT_EQ(MeasureDetection(false, false), std::chrono::seconds(60));
}

TEST(SilenceDetectorTest, FrozenObserverLosesNoPrimary) {
  SilenceDetector detector;
  detector.HandleServerAnswer(true);
  detector.HandleTimer(kFenceStartTime);

  EXPECT_FALSE(
      detector.HandleTimer(kFenceStartTime + std::chrono::seconds(30)));
}

TEST(SilenceDetectorTest,
     AnsweringPrimaryIsLostOnlyWithoutAdmissionsAndRenewals) {
  const auto is_ever_lost = [](const auto& get_leader_index) {
    SilenceDetector detector;
    for (int tick = 0; tick < 100; ++tick) {
      detector.HandleServerAnswer(true);
      detector.HandleAdmissions(get_leader_index(tick));
      if (detector.HandleTimer(kFenceStartTime + tick * kTick)) return true;
    }
    return false;
  };
  EXPECT_TRUE(is_ever_lost([](int /*tick*/) { return 7; }));
  EXPECT_FALSE(is_ever_lost([](int tick) { return tick / 15; }));
  EXPECT_FALSE(is_ever_lost([](int /*tick*/) { return std::nullopt; }));
}

TEST(TakeoverRuleTest, NeedsAllStandbysAndTheNewestWal) {
  const auto make_standby = [](const char* name, Lsn lsn) {
    return Observation{
        .report = {name, State::kStandby, WalPosition{.lsn = lsn}, {"a"}},
        .has_lost_primary = true};
  };
  const Observations lost{
      {{{"a"}}, make_standby("b", 1), make_standby("c", 2)}};
  EXPECT_TRUE(MayTakeOver("c", "a", lost));
  EXPECT_FALSE(MayTakeOver("b", "a", lost));

  Observations observations = lost;
  observations.members[1].report.upstream_names = {"a", kUnknownUpstream};
  EXPECT_TRUE(MayTakeOver("c", "a", observations));
  observations.members[1].report.upstream_names = {"a", "c"};
  EXPECT_FALSE(MayTakeOver("c", "a", observations));

  observations = lost;
  observations.members[1].has_lost_primary = false;
  EXPECT_FALSE(MayTakeOver("c", "a", observations));

  observations = lost;
  observations.members[1].report.state = State::kRestarted;
  EXPECT_FALSE(MayTakeOver("c", "a", observations));
}

TEST(TakeoverRuleTest, StandbyThatCannotLeadTakesOverOnlyWithMoreWal) {
  const Observation standby{
      .report = {"b", State::kStandby, WalPosition{.lsn = 1}, {"a"}},
      .has_lost_primary = true};
  Observations observations{{{{"a"}}, standby, standby}};
  observations.members[1].report.can_lead = false;
  observations.members[2].report.name = "c";
  EXPECT_FALSE(MayTakeOver("b", "a", observations));
  EXPECT_TRUE(MayTakeOver("c", "a", observations));

  observations.members[1].report.position = WalPosition{.lsn = 2};
  EXPECT_TRUE(MayTakeOver("b", "a", observations));
}

}  // namespace
}  // namespace moeserve::ledger_member
