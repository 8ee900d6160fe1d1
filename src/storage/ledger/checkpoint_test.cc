#include <set>
#include <thread>

#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

class CheckpointTest : public LedgerTest {
 protected:
  // Writes the tokens [start, end) as a checkpoint.
  static void WriteTokens(postgres::Connection& connection,
                          const Ownership& ownership, int start, int end) {
    const std::vector<TokenId> tokens = MakeTokens(end);
    wire::RequestProgress item;
    item.set_request_id(ownership.request_id);
    item.set_epoch(ownership.epoch);
    item.set_start_position(start);
    item.mutable_tokens()->Add(tokens.begin() + start, tokens.end());
    ASSERT_OK(RecordProgress(connection, {&item, 1}));
  }
};

TEST_F(CheckpointTest, OverlappingAndRepeatedCheckpointsKeepEveryTokenOnce) {
  Gateway& gateway = AddGateway();
  const Ownership ownership = Accept(gateway);
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));

  for (int end = 20; end <= 200; end += 9) {
    WriteTokens(connection, ownership, end - 20, end);
    WriteTokens(connection, ownership, 0, end - 5);
    WriteTokens(connection, ownership, end + 1, end + 3);  // Leaves a gap.
    ASSERT_EQ(Find(gateway, ownership.request_id)->tokens, MakeTokens(end));
  }
  WriteTokens(connection, {ownership.request_id, /*epoch=*/0}, 190, 203);

  ASSERT_OK(Settle(gateway, ownership, 100));
  EXPECT_EQ(GetUsage(gateway), GetExpectedUsage(203));
}

TEST_F(CheckpointTest, MostCheckpointsDoNotRewriteEarlierTokens) {
  Gateway& gateway = AddGateway();
  const Ownership ownership = Accept(gateway);
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));

  std::set<int64_t> merged_lengths;
  for (int end = 8; end <= 400; end += 8) {
    WriteTokens(connection, ownership, end - 8, end);
    merged_lengths.insert(QueryInteger("SELECT length(tokens) FROM streams"));
    ASSERT_LT(QueryInteger("SELECT length(recent_tokens) FROM streams"), 256);
  }

  EXPECT_LE(merged_lengths.size(), 10);
}

TEST_F(CheckpointTest, CheckpointThatWaitsForAnotherWriterIsRecorded) {
  Gateway& gateway = AddGateway();
  const Ownership ownership = Accept(gateway);
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  ASSERT_OK_AND_ASSIGN(auto other_connection, OpenLedger(options_.url));
  // Updates the row, and commits once another transaction waits for it.
  const std::jthread other_writer([&] {
    EXPECT_OK(other_connection.ExecuteScript(R"(
      UPDATE streams SET claim_id = claim_id;
      SELECT pg_advisory_xact_lock(4242);
      DO $$ BEGIN
        WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted) LOOP
          PERFORM pg_sleep(0.01);
        END LOOP;
      END $$)"));
  });
  EXPECT_TRUE(RunUntil([&] {
    return QueryInteger("SELECT count(*) FROM pg_locks WHERE objid = 4242") > 0;
  }));

  WriteTokens(connection, ownership, 0, 5);

  EXPECT_EQ(Find(gateway, ownership.request_id)->tokens, MakeTokens(5));
}

TEST_F(CheckpointTest, CheckpointsOfEveryTokenArePaced) {
  Gateway& gateway = AddGateway();
  const Ownership ownership = Accept(gateway);
  const TimePoint start_time = Clock::now();

  std::set<size_t> recorded_counts = {0};
  std::vector<TimePoint> report_times = {start_time};  // By token count.
  for (int token_count = 1; token_count <= 200; ++token_count) {
    report_times.push_back(Clock::now());
    gateway.ledger->Checkpoint(ownership, MakeTokens(token_count));
    ASSERT_OK(Settle(gateway, Accept(gateway), 1));  // Sends a batch.
    const size_t previous_count = *recorded_counts.rbegin();
    const size_t count = Find(gateway, ownership.request_id)->tokens.size();
    if (recorded_counts.insert(count).second && previous_count > 0) {
      EXPECT_GE(Clock::now() - report_times[previous_count],
                std::chrono::milliseconds(800));
    }
  }

  report_times.push_back(Clock::now());
  Duration duration = report_times.back() - start_time;
  // Intervals overlap between a report and its write.
  for (const size_t count : recorded_counts) {
    duration += report_times[count + 1] - report_times[count];
  }
  EXPECT_TRUE(recorded_counts.contains(1));
  EXPECT_LE(recorded_counts.size(),
            2 + duration / std::chrono::milliseconds(800));
  EXPECT_TRUE(RunUntil([&] { return !gateway.ledger->HasPendingWrites(); }));
  EXPECT_EQ(Find(gateway, ownership.request_id)->tokens, MakeTokens(200));
}

// Token 3 may have been acknowledged just after token 2 was reported.
TEST_F(CheckpointTest, IntervalStartsWhenTheWrittenTokensWereReported) {
  Gateway& gateway = AddGateway();
  const Ownership ownership = Accept(gateway);
  CommitCheckpoint(gateway, ownership, 1);
  gateway.ledger->Checkpoint(ownership, MakeTokens(2));
  const TimePoint due_time = Clock::now() + std::chrono::milliseconds(800);
  ASSERT_TRUE(RunUntil([&] {
    return !gateway.ledger->HasPendingWrites() && Clock::now() >= due_time;
  }));

  gateway.ledger->Checkpoint(ownership, MakeTokens(3));
  ASSERT_OK(Settle(gateway, Accept(gateway), 1));  // Sends a batch.

  EXPECT_EQ(Find(gateway, ownership.request_id)->tokens, MakeTokens(3));
}

TEST_F(CheckpointTest, CommitCallbackRunsOnlyAfterItsTokensAreCommitted) {
  Gateway& gateway = AddGateway();
  const Ownership ownership = Accept(gateway);
  std::vector<int> confirmed_counts;
  const auto send_checkpoint = [&](int token_count) {
    gateway.ledger->Checkpoint(
        ownership, MakeTokens(token_count), [&, token_count] {
          EXPECT_GE(
              QueryInteger(
                  "SELECT length(tokens || recent_tokens) / 4 FROM streams"),
              token_count);
          confirmed_counts.push_back(token_count);
        });
  };

  postgres_->Kill();
  send_checkpoint(1);
  send_checkpoint(2);
  EXPECT_TRUE(RunUntil([&] { return !gateway.ledger->IsAvailable(); }));
  EXPECT_THAT(confirmed_counts, testing::IsEmpty());
  ASSERT_OK(postgres_->Restart());
  ASSERT_TRUE(RunUntil([&] { return confirmed_counts.size() == 2; }));

  send_checkpoint(2);  // Already committed.
  send_checkpoint(3);
  send_checkpoint(4);  // Replaced by the settlement.
  ASSERT_OK(Settle(gateway, ownership, 5));
  EXPECT_THAT(confirmed_counts, testing::ElementsAre(1, 2, 2, 3, 4));
}

}  // namespace
}  // namespace moeserve
