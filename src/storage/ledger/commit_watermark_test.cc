#include "storage/ledger/commit_watermark.h"

#include "base/status_testing.h"

namespace moeserve {
namespace {

// Has confirmed a commit at LSN 50 on the run "a".
class CommitWatermarkTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK_AND_ASSIGN(first_commit_,
                         CheckPrimary({{"ledger"}, "a", 10, 20, 2}));
    first_commit_.lsn = 50;
    watermark_.RecordCommit(first_commit_);
  }

  absl::StatusOr<CommitWatermark::Commit> CheckPrimary(
      const PrimaryPosition& primary) {
    return watermark_.CheckPrimary(primary, watermark_.GetLatestCommit());
  }

  static auto IsLoss() {
    return HasError(absl::StatusCode::kUnavailable, "has lost commits");
  }

  CommitWatermark watermark_;
  CommitWatermark::Commit first_commit_;
};

TEST_F(CommitWatermarkTest, SuccessorMustHaveStartedAfterTheCommit) {
  EXPECT_OK(CheckPrimary({{"ledger"}, "b", 58, 58, 3}));
  EXPECT_THAT(CheckPrimary({{"ledger"}, "c", 50, 900, 3}), IsLoss());
}

TEST_F(CommitWatermarkTest, LossOutlastsTheNextPromotionUntilARestore) {
  EXPECT_THAT(CheckPrimary({{"ledger"}, "b", 40, 900, 3}), IsLoss());
  EXPECT_THAT(CheckPrimary({{"ledger"}, "c", 900, 990, 4}), IsLoss());
  EXPECT_OK(CheckPrimary({{"ledger", "restore"}, "c", 900, 990, 4}));
}

TEST_F(CommitWatermarkTest, DeposedPrimaryDoesNotExcludeItsSuccessor) {
  EXPECT_THAT(CheckPrimary({{"ledger"}, "deposed", 5, 12, 1}), IsLoss());
  EXPECT_OK(CheckPrimary({{"ledger"}, "a", 10, 58, 2}));
}

TEST_F(CommitWatermarkTest, ResumedSnapshotOfTheSameRunIsRefused) {
  EXPECT_THAT(CheckPrimary({{"ledger"}, "a", 10, 40}), IsLoss());
  EXPECT_OK(CheckPrimary({{"ledger"}, "a", 10, 58}));
}

TEST_F(CommitWatermarkTest, CommitAfterTheReadOfThePositionIsNoLoss) {
  const CommitWatermark::Commit expected = watermark_.GetLatestCommit();
  first_commit_.lsn = 70;
  watermark_.RecordCommit(first_commit_);

  EXPECT_OK(watermark_.CheckPrimary({{"ledger"}, "a", 10, 58}, expected));
}

TEST_F(CommitWatermarkTest, RestoreOrAcceptedLossWaivesOnlyEarlierCommits) {
  ASSERT_OK_AND_ASSIGN(auto commit,
                       CheckPrimary({{"ledger", "restore"}, "b", 20, 20}));
  commit.lsn = 30;
  watermark_.RecordCommit(commit);
  watermark_.RecordCommit(first_commit_);  // A late reply of the run "a".

  EXPECT_OK(CheckPrimary({{"ledger", "restore"}, "c", 38, 38}));
  EXPECT_THAT(CheckPrimary({{"ledger", "restore"}, "c", 25, 38}), IsLoss());
  EXPECT_THAT(CheckPrimary({{"ledger"}, "c", 25, 38}), IsLoss());
}

}  // namespace
}  // namespace moeserve
