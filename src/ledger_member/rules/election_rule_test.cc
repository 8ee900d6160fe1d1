#include <algorithm>

#include "gmock/gmock.h"
#include "ledger_member/rules/election_model_testing.h"

namespace moeserve::ledger_member {
namespace {

using ::testing::HasSubstr;

// Patroni gives the leader key to any racing member with the highest LSN, and
// all follow it.
bool ElectsPrimary(const Reports& reports) {
  std::vector<std::pair<Lsn, size_t>> racers;
  for (size_t index = 0; index < reports.size(); ++index) {
    const Report& report = reports[index];
    if (report.position && !ShouldLeaveRace(report, reports)) {
      racers.emplace_back(report.position->lsn, index);
    }
  }
  return !racers.empty() && std::ranges::all_of(racers, [&](const auto& racer) {
    Reports followers = reports;
    for (Report& report : followers) {
      report.upstream_names = {reports[racer.second].name};
    }
    return racer.first < std::ranges::max(racers).first ||
           MayPromote(reports[racer.second], followers);
  });
}

// Like ElectsPrimary(), but the member `index` cannot lead. If it wins the
// race, the others receive the WAL that continues theirs, and race again once
// it yields.
bool ElectsPrimaryBeside(Reports reports, int index) {
  Report& faulty = reports[index];
  faulty.can_lead = false;
  const auto races = [&](const Report& report) {
    return report.position && !ShouldLeaveRace(report, reports);
  };
  const auto may_win = [&](const Report& report) {
    return races(report) &&
           std::ranges::none_of(reports, [&](const Report& other) {
             return races(other) && other.position->lsn > report.position->lsn;
           });
  };
  const auto decide = [&](const Report& candidate) {
    for (Report& report : reports) report.upstream_names = {candidate.name};
    return DecidePromotion(candidate, reports).action;
  };
  if (may_win(faulty)) {
    if (decide(faulty) == Action::kWait) {
      for (Report& report : reports) {
        if (report.position &&
            !HasDiverged(*report.position, *faulty.position)) {
          report.position = faulty.position;
        }
      }
    }
    if (decide(faulty) != Action::kYield) return false;
  }
  int winner_count = 0;
  for (const Report& report : reports) {
    if (&report == &faulty || !may_win(report)) continue;
    ++winner_count;
    if (decide(report) != Action::kPromote) return false;
  }
  return winner_count > 0;
}

// Has only true acknowledgements, which the tests of the admission rule show
// separately.
Model BuildElectionModel(int max_commit_count, int max_promotion_count) {
  return {.max_commit_count = max_commit_count,
          .max_promotion_count = max_promotion_count,
          .may_admit = nullptr,
          .has_diverged_acknowledgements = false};
}

Model BuildCreationModel() {
  Model model{.max_commit_count = 1, .has_disk_faults = false};
  model.initial_world.nodes.fill({.state = State::kEmpty});
  return model;
}

std::vector<World> ExploreWithoutLoss(const Model& model) {
  Exploration exploration = Explore(model);
  EXPECT_EQ(exploration.loss_trace, "");
  testing::Test::RecordProperty("world_count", std::ssize(exploration.worlds));
  return std::move(exploration.worlds);
}

const std::vector<World>& GetElectionWorlds() {
  static const auto* const worlds =
      new std::vector(ExploreWithoutLoss(BuildElectionModel(2, 2)));
  return *worlds;
}

TEST(ElectionModelTest, NoInterleavingLosesConfirmedCommit) {
  // This shows that the exploration got far enough.
  EXPECT_TRUE(std::ranges::any_of(GetElectionWorlds(), [](const World& world) {
    return world.confirmed.size() == 2 && world.promotion_count == 2 &&
           world.damaged != kNoNode;
  }));
}

TEST(ElectionModelTest, FullRestartElectsPrimaryFromEveryState) {
  for (const World& world : GetElectionWorlds()) {
    ASSERT_TRUE(ElectsPrimary(BuildReportsAfterRestart(world)));
  }
}

TEST(ElectionModelTest, LossOfOnlyThePrimaryElectsAnother) {
  int healthy_count = 0;
  for (const World& world : GetElectionWorlds()) {
    if (world.CountNodes(State::kStandby) != 2) continue;
    ++healthy_count;
    ASSERT_TRUE(ElectsPrimary(BuildReports(world, 1U << world.latest_primary)));
  }
  EXPECT_GT(healthy_count, 0);
}

TEST(ElectionModelTest, MemberThatCannotLeadNeverResetsOrPromotes) {
  for (const World& world : GetElectionWorlds()) {
    Reports reports = BuildReports(world);
    for (Report candidate : reports) {
      candidate.can_lead = false;
      ASSERT_THAT(DecidePromotion(candidate, reports, true).action,
                  testing::AnyOf(Action::kWait, Action::kYield));
    }
  }
}

// The full restart also stands for a reset and a failed promotion.
TEST(ElectionModelTest, MemberThatCannotLeadHandsOverItsWal) {
  int healthy_count = 0;
  for (const World& world : GetElectionWorlds()) {
    // A diverged standby can receive no WAL.
    if (std::ranges::count_if(world.nodes, [&](const Node& node) {
          return node.state == State::kStandby &&
                 world.nodes[world.latest_primary].wal.starts_with(node.wal);
        }) != 2) {
      continue;
    }
    ++healthy_count;
    for (int index = 0; index < kNodeCount; ++index) {
      ASSERT_TRUE(ElectsPrimaryBeside(BuildReportsAfterRestart(world), index));
      ASSERT_TRUE(ElectsPrimaryBeside(
          BuildReports(world, 1U << world.latest_primary), index));
    }
  }
  EXPECT_GT(healthy_count, 0);
}

TEST(ElectionModelTest, RejectsCountingUnreadableDiskAsEmpty) {
  Model model = BuildElectionModel(2, 1);
  model.reports_unreadable_disk_as_empty = true;

  EXPECT_NE(Explore(model).loss_trace, "");
}

TEST(ElectionModelTest, TakeoverLosesCommitOnlyWithoutFence) {
  Model model = BuildElectionModel(2, 2);
  model.has_takeovers = true;
  ExploreWithoutLoss(model);

  model.has_fence = false;
  EXPECT_THAT(Explore(model).loss_trace, HasSubstr("follows 0"));
}

// 0.4.0 promoted the synchronous standby that etcd named, here member 1.
TEST(ElectionModelTest, RejectsPromotionOfTheSynchronousStandby) {
  Model model = BuildElectionModel(2, 1);
  model.may_promote = [](const Report& candidate, const Reports&) {
    return candidate.name == "1";
  };
  model.only_acknowledging_index = 1;
  EXPECT_THAT(Explore(model).loss_trace,
              HasSubstr("1 acknowledges, 1 restarts old, 1 is promoted"));

  model.has_disk_faults = false;
  ExploreWithoutLoss(model);
}

std::string ExploreWithDistortedReports(
    const std::function<void(Report&, const Report& candidate)>& distort) {
  Model model = BuildElectionModel(3, 2);
  model.may_promote = [&](const Report& candidate, Reports reports) {
    for (Report& report : reports) distort(report, candidate);
    return MayPromote(reports[std::stoi(candidate.name)], reports);
  };
  return Explore(model).loss_trace;
}

TEST(ElectionModelTest, RejectsRuleThatIgnoresRestarts) {
  EXPECT_NE(ExploreWithDistortedReports([](Report& report, const Report&) {
              if (report.state == State::kRestarted)
                report.state = State::kStandby;
            }),
            "");
}

TEST(ElectionModelTest, RejectsRuleThatIgnoresUpstreams) {
  EXPECT_NE(
      ExploreWithDistortedReports([](Report& report, const Report& candidate) {
        report.upstream_names = {candidate.name};
      }),
      "");
}

TEST(ElectionModelTest, RejectsRuleThatIgnoresTimelines) {
  EXPECT_NE(ExploreWithDistortedReports([](Report& report, const Report&) {
              if (report.position) report.position->switch_points.clear();
            }),
            "");
}

TEST(ElectionModelTest, SimultaneousDiskFaultsLoseOnlyCommitsThatNoDiskHolds) {
  Model model = BuildElectionModel(2, 1);
  model.has_simultaneous_disk_faults = true;
  model.min_copy_count = 1;

  EXPECT_TRUE(
      std::ranges::any_of(ExploreWithoutLoss(model), [](const World& world) {
        return world.promotion_count > 0 && world.confirmed.size() == 2;
      }));
}

TEST(ElectionModelTest, NoDivergedAcknowledgementConfirmsCommit) {
  const auto has_first_commit = [](const Node& node) {
    return node.wal.find('1') != ModelWal::npos;
  };

  EXPECT_TRUE(
      std::ranges::any_of(ExploreWithoutLoss({}), [&](const World& world) {
        return world.confirmed.ends_with('2') &&
               std::ranges::any_of(world.nodes, has_first_commit) &&
               !has_first_commit(world.nodes[world.latest_primary]);
      }));
}

// The next four are the faults of 0.6.0.
TEST(ElectionModelTest, RejectsCountingEveryMember) {
  EXPECT_NE(
      Explore({.may_admit = nullptr, .has_disk_faults = false}).loss_trace, "");
}

TEST(ElectionModelTest, RejectsDeletionAfterFailedRewind) {
  Model model = BuildElectionModel(2, 1);
  model.deletes_after_failed_rewind = true;

  EXPECT_THAT(Explore(model).loss_trace, HasSubstr("fails to rewind"));
}

TEST(ElectionModelTest, FindsNoPrimaryIfMembersKeepUnreachedTimelines) {
  Model model = BuildElectionModel(1, 1);
  model.has_disk_faults = false;
  model.keeps_unreached_timelines = true;

  EXPECT_FALSE(std::ranges::all_of(ExploreWithoutLoss(model), ElectsPrimary,
                                   BuildReportsAfterRestart));
}

TEST(ElectionModelTest, RejectsCreationByQuorum) {
  Model model = BuildCreationModel();
  model.may_create_ledger = [](const std::string&, const Reports& reports) {
    return std::ranges::count(reports, State::kEmpty, &Report::state) >= 2;
  };

  EXPECT_THAT(Explore(model).loss_trace, HasSubstr("creates a ledger"));
}

TEST(ElectionModelTest, RejectsAdmissionWithinTheSegmentOfTheFork) {
  const auto may_admit = [](const Report& standby, const WalPosition& primary,
                            Lsn) {
    return standby.position &&
           standby.position->switch_points == primary.switch_points;
  };

  EXPECT_THAT(Explore({.may_admit = may_admit}).loss_trace,
              HasSubstr("restarts old"));
}

TEST(ElectionModelTest, NoLedgerIsCreatedBesideConfirmedCommit) {
  Model model = BuildCreationModel();
  model.has_replaced_hosts = true;

  EXPECT_TRUE(
      std::ranges::any_of(ExploreWithoutLoss(model), [](const World& world) {
        return !world.confirmed.empty() && world.CountNodes(State::kEmpty) == 2;
      }));
}

TEST(ElectionModelTest, FirstStartMayBeInterruptedAtEveryStep) {
  for (const World& world : ExploreWithoutLoss(BuildCreationModel())) {
    const Reports reports = BuildReportsAfterRestart(world);
    ASSERT_TRUE(world.CountNodes(State::kEmpty) == kNodeCount
                    ? MayCreateLedger("0", reports)
                    : ElectsPrimary(reports));
  }
}

// An `lsn` of 0 is no position.
Report MakeFollower(const std::string& name, State state, Lsn lsn) {
  return {name,
          state,
          lsn == 0 ? std::nullopt : std::optional(WalPosition{.lsn = lsn}),
          {"0"}};
}

// Extends `reports` in every way such that two members have held the commit at
// LSN 2, at most one of them has lost it, and the first member lacks it.
void ExpectRefusals(const Reports& reports, size_t member_count,
                    int holder_count, int loss_count) {
  if (reports.size() == member_count) {
    const Report& candidate = reports[0];
    if (holder_count == 2 && loss_count < 2 &&
        candidate.position == WalPosition{.lsn = 1}) {
      EXPECT_FALSE(MayPromote(candidate, reports));
    }
    return;
  }
  const auto add = [&](State state, Lsn lsn, int holders, int losses) {
    Reports longer = reports;
    longer.push_back(MakeFollower(std::to_string(reports.size()), state, lsn));
    if (holder_count + holders > 2) return;
    ExpectRefusals(longer, member_count, holder_count + holders,
                   loss_count + losses);
  };
  add(State::kStandby, 2, 1, 0);
  add(State::kRestarted, 2, 1, 0);
  add(State::kStandby, 1, 0, 0);
  for (const int holders : {0, 1}) {
    add(State::kUnreachable, 0, holders, 0);
    add(State::kRestarted, 1, holders, holders);
    add(State::kEmpty, 0, holders, holders);
  }
}

TEST(ElectionRuleTest, RefusesCandidateThatLacksCommitForAnyMemberCount) {
  for (const size_t member_count : {2, 3, 5})
    ExpectRefusals({}, member_count, 0, 0);
}

TEST(ElectionRuleTest, CandidateThatLacksConfirmedPositionNeedsAcceptedLoss) {
  const Reports reports = {MakeFollower("0", State::kRestarted, 5),
                           MakeFollower("1", State::kRestarted, 5),
                           MakeFollower("2", State::kRestarted, 5)};
  const auto decide = [&](bool is_loss_accepted, Lsn lsn) {
    return DecidePromotion(reports[0], reports, is_loss_accepted,
                           WalPosition{.lsn = lsn});
  };

  EXPECT_EQ(decide(false, 5).action, Action::kPromote);
  EXPECT_EQ(decide(false, 6).action, Action::kWait);
  EXPECT_TRUE(decide(true, 6).may_lose_data);
}

TEST(ElectionRuleTest, CandidateDoesNotYieldWhileDeposedPrimaryRuns) {
  for (const Lsn follower_lsn : {1, 2}) {
    Reports reports = {MakeFollower("0", State::kStandby, 1),
                       MakeFollower("1", State::kStandby, follower_lsn),
                       MakeFollower("2", State::kPrimary, 2)};
    reports[1].upstream_names = {"2"};

    EXPECT_EQ(DecidePromotion(reports[0], reports).action, Action::kWait);
    EXPECT_EQ(DecidePromotion(reports[0], reports, true).action, Action::kWait);

    reports[2].state = State::kRestarted;
    EXPECT_EQ(DecidePromotion(reports[0], reports).action, Action::kYield);
  }
}

TEST(ElectionRuleTest, AcceptedLossPromotesOnlyNewestReachableMember) {
  const Reports reports = {MakeFollower("older", State::kRestarted, 1),
                           MakeFollower("newer", State::kRestarted, 2),
                           {"gone"}};

  EXPECT_EQ(DecidePromotion(reports[1], reports).action, Action::kWait);
  EXPECT_EQ(DecidePromotion(reports[1], reports, true).action,
            Action::kPromote);
  EXPECT_EQ(DecidePromotion(reports[0], reports, true).action, Action::kYield);
}

TEST(ElectionRuleTest, AcceptedLossWaitsForMemberWithoutPosition) {
  const Reports reports = {MakeFollower("stale", State::kRestarted, 1),
                           {"newest", State::kStarting},
                           {"gone"}};

  EXPECT_EQ(DecidePromotion(reports[0], reports, true).action, Action::kWait);
}

TEST(ElectionRuleTest, DetectsDivergence) {
  const WalPosition primary{{10, 20}, 30};
  for (const WalPosition& position : std::vector<WalPosition>{
           {{}, 10}, {{10}, 20}, {{10, 20}, 99}, {{10, 20, 25}, 26}}) {
    EXPECT_FALSE(HasDiverged(position, primary)) << position.lsn;
  }
  for (const WalPosition& position : std::vector<WalPosition>{
           {{}, 11}, {{10}, 21}, {{9}, 12}, {{10, 19}, 25}}) {
    EXPECT_TRUE(HasDiverged(position, primary)) << position.lsn;
  }
}

}  // namespace
}  // namespace moeserve::ledger_member
