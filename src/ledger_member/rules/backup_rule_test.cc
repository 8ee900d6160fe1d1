#include "ledger_member/rules/backup_rule.h"

#include "gmock/gmock.h"
#include "ledger_member/rules/histories_testing.h"

namespace moeserve::ledger_member {
namespace {

using ::testing::ElementsAre;

constexpr int64_t kBackupTestTime = 100 * kDaySeconds;

Backup MakeBackup(const std::string& type, double age_days,
                  uint32_t timeline = 1, uint64_t segment_number = 3) {
  const int64_t start_time = kBackupTestTime - age_days * kDaySeconds;
  return {"label",
          type,
          start_time,
          start_time + 1,
          FormatTestSegment(timeline, segment_number),
          timeline,
          segment_number * kWalSegmentBytes};
}

TEST(BackupSourceSelectorTest, SelectsTheFirstStandby) {
  const Reports reports = {
      {"a", State::kPrimary}, {"b", State::kStandby}, {"c", State::kStandby}};
  for (const auto& [name, expected] : {std::pair{"a", BackupSource::kNone},
                                       {"b", BackupSource::kStandby},
                                       {"c", BackupSource::kNone}}) {
    EXPECT_EQ(BackupSourceSelector().SelectSource(name, reports, {}), expected);
  }
}

TEST(BackupSourceSelectorTest, SelectsAPrimaryThatStaysWithoutAStandby) {
  constexpr auto kDelay = BackupSourceSelector::kMaxTimeWithoutStandby;
  const Reports lone = {{"a", State::kPrimary}, {"b", State::kEmpty}};
  const Reports replicated = {{"a", State::kPrimary}, {"b", State::kStandby}};
  BackupSourceSelector selector;
  const auto select_source = [&](const Reports& reports, int delay_count) {
    return selector.SelectSource("a", reports,
                                 TimePoint() + delay_count * kDelay);
  };

  EXPECT_EQ(select_source(lone, 0), BackupSource::kNone);
  EXPECT_EQ(select_source(lone, 1), BackupSource::kPrimary);
  EXPECT_EQ(select_source(replicated, 2), BackupSource::kNone);
  EXPECT_EQ(select_source(lone, 3), BackupSource::kNone);
}

TEST(HistoryTest, SegmentWithSwitchPointBelongsToLaterTimeline) {
  for (const auto& [number, segment] :
       {std::pair{4, "000000010000000000000004"},
        {5, "000000030000000000000005"},
        {257, "000000030000000100000001"},
        {258, "000000040000000100000002"}}) {
    EXPECT_EQ(MakeRestoreHistory().FormatSegment(number), segment);
    EXPECT_EQ(GetSegmentNumber(segment), number);
  }
}

TEST(HistoryTest, RestoreToBeforeFailoverOverridesItsSwitchPoint) {
  const History history = MakeRestoreHistory("0/3000100");

  EXPECT_EQ(history.GetStartLsn(), 0x3000100);
  EXPECT_EQ(history.FormatSegment(2), FormatTestSegment(1, 2));
  EXPECT_EQ(history.FormatSegment(3), FormatTestSegment(4, 3));
  EXPECT_EQ(history.FormatSegment(5), FormatTestSegment(4, 5));
  EXPECT_FALSE(history.ContainsPosition(1, 4 * kWalSegmentBytes));
}

TEST(BackupRuleTest, SelectsDueBackup) {
  const History failover = MakeFailoverHistory();
  const History restore = MakeRestoreHistory();
  // Also of a restore without a time.
  const History loss(3, std::string(kLossMark) + failover.content());
  const auto select = [](const History& history,
                         const std::vector<Backup>& backups,
                         bool has_gap = false) {
    return SelectBackupType({.key = 1, .backups = backups}, history, has_gap,
                            kBackupTestTime);
  };

  EXPECT_EQ(select(failover, {}), "full");
  EXPECT_EQ(select(failover, {MakeBackup("full", 7), MakeBackup("diff", 0.5)}),
            "full");
  EXPECT_EQ(select(failover, {MakeBackup("full", 1)}), "diff");
  EXPECT_EQ(select(failover, {MakeBackup("full", 6), MakeBackup("diff", 0.5)}),
            "");
  EXPECT_EQ(select(failover, {MakeBackup("full", 0.5)}, /*has_gap=*/true),
            "diff");
  EXPECT_EQ(select(failover, {MakeBackup("full", 0.5, 2)}), "diff");
  EXPECT_EQ(select(failover, {MakeBackup("full", 0.5, 1, 6)}), "diff");
  EXPECT_EQ(select(loss, {MakeBackup("full", 0.5)}), "diff");
  EXPECT_EQ(select(loss, {MakeBackup("full", 0.5, 3, 6)}), "");
  // Two sets of hosts would otherwise answer each other's backups forever.
  EXPECT_EQ(select(loss, {MakeBackup("full", 0.5, 3, 6),
                          MakeBackup("diff", 0.1, 1, 7)}),
            "");
  EXPECT_EQ(select(restore, {MakeBackup("full", 0.5)}), "diff");
  EXPECT_EQ(select(restore, {MakeBackup("full", 0.5, 4, 300)}), "");
}

// Returns the type of the due backup, and its last argument.
std::string ScheduleBackup(int key, bool has_manual_backup,
                           const BackupOptions& options) {
  Repository repository{.key = key,
                        .backups = {MakeBackup("full", 30)},
                        .has_manual_backup = has_manual_backup};
  const auto select = [&] {
    return SelectBackupType(repository, MakeFailoverHistory(), false,
                            kBackupTestTime);
  };
  const std::string type = select();
  repository.backups.push_back(MakeBackup(type, 0.5));
  EXPECT_EQ(select(), "");
  return type + " " + ListBackupArguments(repository, type, options).back();
}

TEST(BackupRuleTest, DisplacesManualBackupsOnlyInFirstRepository) {
  const BackupOptions options = {{"repo1-retention-full", "2"},
                                 {"repo2-retention-full", "12"}};

  EXPECT_EQ(ScheduleBackup(1, true, options), "full --repo1-retention-full=2");
  EXPECT_EQ(ScheduleBackup(2, false, {}), "full --repo2-retention-full=2");
  EXPECT_EQ(ScheduleBackup(2, false, options),
            "full --repo2-retention-full=12");
  EXPECT_EQ(ScheduleBackup(2, true, {}), "incr --no-expire-auto");
  EXPECT_EQ(ScheduleBackup(2, true, options), "incr --no-expire-auto");
}

std::vector<int> SelectWritableKeys(const std::vector<std::string>& states,
                                    bool has_tenants) {
  std::vector<Repository> repositories;
  repositories.reserve(states.size());
  for (const std::string& state : states) {
    repositories.push_back(
        {.key = static_cast<int>(repositories.size()),
         .error = state == "failed" ? "unreadable" : "",
         .system_id = state == "own" ? 7U : (state == "foreign" ? 8U : 0U)});
  }
  std::vector<int> keys;
  for (const Repository& repository :
       SelectWritableRepositories(repositories, 7, [&] {
         return has_tenants;
       }).writable) {
    keys.push_back(repository.key);
  }
  return keys;
}

TEST(BackupRuleTest, SkipsOnlyRepositoriesThatMayBeAnotherLedgers) {
  for (const bool has_tenants : {false, true}) {
    EXPECT_THAT(SelectWritableKeys({"own", "empty"}, has_tenants),
                ElementsAre(0, 1));
    EXPECT_THAT(SelectWritableKeys({"empty", "empty"}, has_tenants),
                ElementsAre(0, 1));
    EXPECT_THAT(SelectWritableKeys({"failed", "own", "empty"}, has_tenants),
                ElementsAre(1, 2));
    EXPECT_THAT(SelectWritableKeys({"foreign", "empty"}, has_tenants),
                ElementsAre());
    EXPECT_THAT(SelectWritableKeys({"foreign", "own", "empty"}, has_tenants),
                ElementsAre(1));
  }
  EXPECT_THAT(SelectWritableKeys({"failed", "empty"}, false), ElementsAre());
  EXPECT_THAT(SelectWritableKeys({"failed", "empty"}, true), ElementsAre(1));
}

std::string FindGap(const std::string& missing_file,
                    const std::string& conflicting_segment) {
  const History history = MakeFailoverHistory();
  const auto list_directory = [&](const std::string& directory) {
    std::vector<std::string> names = {"00000003.history"};
    for (int number = 0; number <= 600; ++number) {
      names.push_back(history.FormatSegment(number));
    }
    std::erase_if(names, [&](const std::string& name) {
      return name == missing_file || !name.starts_with(directory);
    });
    return names;
  };
  GapFinder finder;
  const auto find = [&] {
    return *finder.FindMissingFile(1, list_directory, MakeBackup("full", 0),
                                   history, FormatTestSegment(3, 600),
                                   conflicting_segment);
  };
  std::string gap = find();
  EXPECT_EQ(find(), gap);
  return gap;
}

TEST(BackupRuleTest, FindsGap) {
  EXPECT_EQ(FindGap("", FormatTestSegment(2, 5)), "");
  EXPECT_EQ(FindGap(FormatTestSegment(3, 600), ""), "");
  EXPECT_EQ(FindGap(FormatTestSegment(1, 4), ""), FormatTestSegment(1, 4));
  EXPECT_EQ(FindGap(FormatTestSegment(3, 599), ""), FormatTestSegment(3, 599));
  EXPECT_EQ(FindGap("00000003.history", ""), "00000003.history");
  EXPECT_EQ(FindGap("", FormatTestSegment(3, 300)), FormatTestSegment(3, 300));
}

}  // namespace
}  // namespace moeserve::ledger_member
