#include "ledger_member/rules/state_machine.h"

#include "gmock/gmock.h"

namespace moeserve::ledger_member {
namespace {

using std::chrono_literals::operator""s;

Observation MakeObservation(const std::string& name, State state, Lsn lsn) {
  return {.report = {name, state, WalPosition{.lsn = lsn},
                     state == State::kPrimary ? NameSet() : NameSet{"a"}},
          .start_time = TimePoint(2s),
          .timeline = 1,
          .replay_lsn = lsn,
          .admitted_names = {"b"}};
}

Observations MakeHealthyObservations() {
  return {{MakeObservation("a", State::kPrimary, 9),
           MakeObservation("b", State::kStandby, 9),
           MakeObservation("c", State::kStandby, 9)}};
}

StandbyPoll MakeStandbyPoll(Lsn primary_lsn, Lsn local_lsn) {
  return {.primary = MakeObservation("a", State::kPrimary, primary_lsn),
          .local = MakeObservation("b", State::kRestarted, local_lsn),
          .connect_time = TimePoint(1s)};
}

bool ClonesDuringReplayOf(int segment_count) {
  MemberStateMachine machine("b");
  StandbyPoll poll = MakeStandbyPoll(1, 0);
  poll.local = {{"b", State::kStarting}};
  for (int index = 0; index < 100; ++index) {
    poll.startup_process = {1, std::to_string(index % segment_count)};
    if (!machine.HandleStandbyPoll(poll, TimePoint(index * 1s))
             .clone_reason.empty()) {
      return true;
    }
  }
  return false;
}

TEST(MemberStateMachineTest, ReplayThatRepeatsItsSegmentsIsStalled) {
  EXPECT_TRUE(ClonesDuringReplayOf(3));
  EXPECT_FALSE(ClonesDuringReplayOf(100));
}

TEST(MemberStateMachineTest, StandbyCatchesUpWithFixedTargetOnceAdmitted) {
  MemberStateMachine machine("b");
  const auto is_marked = [&](const StandbyPoll& poll) {
    return machine.HandleStandbyPoll(poll, TimePoint()).should_mark_caught_up;
  };
  StandbyPoll poll = MakeStandbyPoll(10, 10);
  poll.primary.admitted_names.clear();

  EXPECT_FALSE(is_marked(poll));
  EXPECT_FALSE(is_marked(MakeStandbyPoll(20, 10)));
  EXPECT_TRUE(is_marked(MakeStandbyPoll(30, 20)));

  poll = MakeStandbyPoll(30, 30);
  poll.connect_time = poll.primary.start_time + 1s;  // After a restart.
  EXPECT_FALSE(is_marked(poll));
}

TEST(MemberStateMachineTest, StopsPrimaryOneLeaseAfterItsLastContactWithEtcd) {
  MemberStateMachine machine("a");
  machine.HandlePatroniStatus({true, 1}, TimePoint(0s));
  machine.HandlePatroniStatus({true, 2}, TimePoint(1s));
  machine.HandlePatroniStatus({true, 2}, TimePoint(9s));

  EXPECT_FALSE(machine.HandleLeaseTimer(TimePoint(21s)));
  EXPECT_TRUE(machine.HandleLeaseTimer(TimePoint(22s)));
  EXPECT_FALSE(machine.HandleLeaseTimer(TimePoint(23s)));
}

TEST(MemberStateMachineTest, HungDiskStopsPrimaryOnlyIfSuccessorCanBeElected) {
  MemberStateMachine machine("a");
  Observations observations = MakeHealthyObservations();
  for (int count = 1; count < kMaxStalledDiskPollCount; ++count) {
    EXPECT_FALSE(machine.HandleDiskPoll(false, observations));
  }
  EXPECT_TRUE(machine.HandleDiskPoll(false, observations));

  observations.members[1].report.can_lead = false;
  EXPECT_TRUE(machine.HandleDiskPoll(false, observations));
  observations.members[2].report.can_lead = false;
  EXPECT_FALSE(machine.HandleDiskPoll(false, observations));

  observations = MakeHealthyObservations();
  observations.members[2].report.state = State::kRestarted;
  EXPECT_FALSE(machine.HandleDiskPoll(false, observations));
}

TEST(MemberStateMachineTest, EmptyMemberIsClonedOnlyIfItHasFiles) {
  for (const bool has_data_files : {false, true}) {
    MemberStateMachine machine("b");
    StandbyPoll poll = MakeStandbyPoll(1, 0);
    poll.local = {{"b", State::kEmpty}};
    poll.has_data_files = has_data_files;
    bool is_cloned = false;
    for (int index = 0; index < 60; ++index) {
      is_cloned |= !machine.HandleStandbyPoll(poll, TimePoint(index * 1s))
                        .clone_reason.empty();
    }
    EXPECT_EQ(is_cloned, has_data_files);
  }
}

TEST(MemberStateMachineTest, TakesEtcdLeadershipOnlyAsPrimaryOfStableCluster) {
  const Observations observations = MakeHealthyObservations();
  MemberStateMachine machine("a");

  EXPECT_FALSE(MemberStateMachine("b").HandleEtcdProbe(true, observations));
  EXPECT_FALSE(machine.HandleEtcdProbe(false, observations));
  EXPECT_TRUE(machine.HandleEtcdProbe(true, observations));
  EXPECT_FALSE(machine.HandleEtcdProbe(false, observations));
  EXPECT_FALSE(machine.HandleEtcdProbe(true, observations));
}

}  // namespace
}  // namespace moeserve::ledger_member
