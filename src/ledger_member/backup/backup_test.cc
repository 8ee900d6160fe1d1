#include <sys/stat.h>

#include <future>

#include "base/file.h"
#include "base/status_testing.h"
#include "base/temporary_directory_testing.h"
#include "gmock/gmock.h"
#include "ledger_member/backup/backup_status.h"
#include "ledger_member/backup/base_backup.h"
#include "ledger_member/backup/incomplete_stanza.h"
#include "ledger_member/backup/wal_archiver.h"
#include "ledger_member/backup/wal_push.h"
#include "ledger_member/io/files.h"
#include "ledger_member/rules/histories_testing.h"

namespace moeserve::ledger_member {
namespace {

void MakeStale(const fs::path& path) {
  fs::last_write_time(path, fs::last_write_time(path) - std::chrono::hours(1));
}

// Has the WAL of a crashed primary, without status files, just after its
// promotion.
class WalArchiverTest : public testing::Test {
 protected:
  void SetUp() override {
    fs::create_directories(wal_directory_ / "archive_status");
    for (const std::string& name :
         {FormatTestSegment(1, 4), FormatTestSegment(1, 5),
          FormatTestSegment(1, 6), FormatTestSegment(3, 5),
          FormatTestSegment(3, 6), FormatHistoryFileName(2)}) {
      ASSERT_OK(CreateEmptyFile(wal_directory_ / name));
    }
    ASSERT_OK(ReplaceFileUnsynced(wal_directory_ / "00000003.history",
                                  MakeFailoverHistory().content()));
    ASSERT_OK(ReplaceFileUnsynced(
        config_.backup_config_file,
        "[global]\nrepo1-path=/backup\narchive-push-queue-max=16GiB\n"));
  }

  bool PushFile(const std::string& name, int exit_code) {
    return PushWalFile(
               config_, name,
               {[&](const Invocation&) { return exit_code; },
                [&](const std::string& file) { conflicts_.push_back(file); }})
        .value();
  }

  void MarkReady(const std::string& name) {
    ASSERT_OK(
        CreateEmptyFile(GetArchiveStatusFile(wal_directory_, name, "ready")));
  }

  const TemporaryDirectory directory_;
  const MemberConfig config_{.state_directory = directory_.path(),
                             .backup_config_file = directory_.path() / "conf"};
  const fs::path wal_directory_ = config_.GetWalDirectory();
  std::vector<std::string> conflicts_;
};

TEST_F(WalArchiverTest, PromotionQueuesOnlyCompleteSegmentsOfEarlierTimelines) {
  EXPECT_FALSE(PushFile("00000003.history", 1));

  std::vector<std::string> names =
      ListFileNames(wal_directory_ / "archive_status");
  EXPECT_THAT(names, testing::ElementsAre("000000010000000000000004.ready",
                                          "000000010000000000000005.done",
                                          "000000010000000000000006.done",
                                          "00000002.history.done"));
}

TEST_F(WalArchiverTest, FilesThatMayConflictAreNotPushed) {
  for (const std::string& name :
       {FormatTestSegment(1, 4), FormatTestSegment(3, 5),
        FormatHistoryFileName(3),
        FormatTestSegment(3, 5) + ".00000028.backup"}) {
    EXPECT_FALSE(PushFile(name, 1)) << name;
  }
  for (const std::string& name :
       {FormatTestSegment(1, 5), FormatTestSegment(1, 5) + ".partial",
        FormatTestSegment(2, 4), FormatHistoryFileName(2)}) {
    EXPECT_TRUE(PushFile(name, 1)) << name;
  }
}

TEST_F(WalArchiverTest, ConflictIsRecordedAndBlocksNothing) {
  EXPECT_TRUE(PushFile(FormatTestSegment(3, 5), kConflictExitCode));
  EXPECT_THAT(conflicts_, testing::ElementsAre(FormatTestSegment(3, 5)));
}

TEST_F(WalArchiverTest, LaterFilesReachOneRepositoryWhileAnotherHangs) {
  std::vector<std::string> names = {"00000003.history", FormatTestSegment(1, 4),
                                    FormatTestSegment(3, 5),
                                    FormatTestSegment(3, 6)};
  for (int index = 0; index < 3; ++index) MarkReady(names[index]);
  std::vector<std::string> pushed_names;
  std::promise<void> completion;
  const std::future<void> has_pushed_all = completion.get_future();
  const auto push = [&](int key, const std::string& name) {
    if (key == 1) {
      EXPECT_EQ(has_pushed_all.wait_for(std::chrono::seconds(60)),
                std::future_status::ready);
      return absl::DeadlineExceededError("timeout");
    }
    pushed_names.push_back(name);
    if (name == names[2]) MarkReady(names[3]);
    if (name == names[3]) completion.set_value();
    return absl::OkStatus();
  };

  EXPECT_FALSE(PushToRepositories(push, {1, 2}, wal_directory_, names[0]));
  EXPECT_FALSE(PushToRepositories(push, {1, 2}, wal_directory_, names[0]));

  names.push_back(names[0]);
  EXPECT_EQ(pushed_names, names);
  EXPECT_TRUE(PushToRepositories(
      [](int, const std::string&) { return absl::OkStatus(); }, {1, 2},
      wal_directory_, names[0]));
}

// A member keeps its old data, with the status files, for as long as it clones.
TEST_F(WalArchiverTest, StoppedServerReportsNoArchiveDelay) {
  MarkReady(FormatTestSegment(1, 1));
  MakeStale(
      GetArchiveStatusFile(wal_directory_, FormatTestSegment(1, 1), "ready"));

  EXPECT_EQ(ReadBackupStatus(config_).at("archive_delay_seconds"), 0);
}

TEST(BaseBackupTest, EndsBackupOfRepositoryThatHangs) {
  if (!fs::exists(kBackupProgram)) GTEST_SKIP() << "needs pgbackrest";
  const TemporaryDirectory directory;
  const std::string path = directory.path();
  const MemberConfig config{.backup_config_file = path + "/pgbackrest.conf"};
  ASSERT_OK(ReplaceFileUnsynced(
      config.backup_config_file,
      "[global]\nlog-level-file=off\nrepo1-path=" + path +
          "\nlock-path=" + path + "/locks\nspool-path=" + path +
          "/spool\n[moeserve]\npg1-path=" + path + "/data\n"));
  fs::create_directories(path + "/backup/moeserve");
  // Opening it blocks.
  ASSERT_EQ(mkfifo((path + "/backup/moeserve/backup.info").c_str(), 0600), 0);

  const absl::Status status = RunBackupCommand(
      config, 1,
      {BuildBackupCommand(
          config, {"repo-get", "--raw", "backup/moeserve/backup.info"})},
      std::chrono::milliseconds(200));

  EXPECT_TRUE(absl::IsDeadlineExceeded(status)) << status;
}

TEST(BackupOptionsTest, ParsesQueueLimit) {
  for (const auto& [text, expected] : {std::pair{"16GiB", 16ULL << 30},
                                       {"64mb", 64ULL << 20},
                                       {"2T", 2ULL << 40},
                                       {"1000", 1000},
                                       {"5B", 5}}) {
    EXPECT_EQ(GetMaxQueueBytes({{kQueueOption, text}}).value(), expected);
  }
  EXPECT_FALSE(GetMaxQueueBytes({{kQueueOption, "1.5GB"}}).ok());
}

// Returns how many of the files have left their paths.
int CountMovedFiles(const std::vector<std::string>& file_names, bool is_stale) {
  const TemporaryDirectory directory;
  for (const std::string& name : file_names) {
    fs::create_directories((directory.path() / name).parent_path());
    EXPECT_OK(CreateEmptyFile(directory.path() / name));
  }
  for (const auto& entry : fs::recursive_directory_iterator(directory.path())) {
    if (is_stale) MakeStale(entry.path());
  }

  EXPECT_OK(MoveIncompleteStanza({}, 1, {{"repo1-path", directory.path()}}));

  EXPECT_EQ(std::ranges::count_if(
                fs::recursive_directory_iterator(directory.path()),
                [](const auto& entry) { return entry.is_regular_file(); }),
            file_names.size());
  return std::ranges::count_if(file_names, [&](const std::string& name) {
    return !fs::exists(directory.path() / name);
  });
}

TEST(IncompleteStanzaTest, MovesOnlyStaleFilesOfUninitializedRepository) {
  const std::string backup_file =
      "backup/moeserve/20270101-000000F/pg_data/PG_VERSION.zst";
  const std::string temporary_file =
      "archive/moeserve/archive.info.pgbackrest.tmp";

  EXPECT_EQ(CountMovedFiles({backup_file}, true), 1);
  EXPECT_EQ(CountMovedFiles({temporary_file}, true), 1);
  EXPECT_EQ(CountMovedFiles({temporary_file}, false), 0);
  EXPECT_EQ(
      CountMovedFiles({backup_file, "archive/moeserve/archive.info"}, true), 0);
  EXPECT_EQ(
      CountMovedFiles({backup_file, "backup/moeserve/backup.info.copy"}, true),
      0);
}

}  // namespace
}  // namespace moeserve::ledger_member
