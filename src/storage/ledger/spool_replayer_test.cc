#include "storage/ledger/spool_replayer.h"

#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/schema.h"
#include "storage/ledger/spool.h"

namespace moeserve {
namespace {

class SpoolReplayerTest : public LedgerTest {
 protected:
  // Makes `calls` during an outage, and destroys the ledger before it ends.
  static void ExitDuringOutage(Gateway& gateway,
                               const std::function<void(Ledger&)>& calls) {
    postgres_->Kill();
    calls(*gateway.ledger);
    gateway.ledger.reset();
    ASSERT_OK(postgres_->Restart());
  }

  void WriteSpoolFile(const SpoolRecord& record) const {
    ASSERT_OK_AND_ASSIGN(auto spool,
                         Spool::Create(options_.spool_directory, 16));
    Spool::Slot slot = spool->AllocateSlot().value();
    spool->WriteRecord(slot, record);
  }

  void ReplayFiles(const std::string& url) const {
    ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(url));
    ASSERT_OK(SpoolReplayer(options_.spool_directory, options_.timeout)
                  .ReplayFiles(&connection));
  }

  std::vector<uintmax_t> ListFileSizes() const {
    std::vector<uintmax_t> sizes;
    for (const auto& entry :
         std::filesystem::directory_iterator(options_.spool_directory)) {
      sizes.push_back(entry.file_size());
    }
    return sizes;
  }

  void ExpectRecord(Gateway& gateway, const std::string& id,
                    RequestStatus status, int token_count) {
    ASSERT_OK_AND_ASSIGN(const RequestRecord record, Find(gateway, id));
    EXPECT_EQ(record.status, status);
    EXPECT_EQ(record.usage, GetExpectedUsage(token_count));
  }
};

TEST_F(SpoolReplayerTest, RestartCommitsEveryKindOfEvidenceOnce) {
  using enum RequestStatus;
  Gateway& first = AddGateway();
  const Ownership completed = Accept(first);
  const Ownership failed = Accept(first);
  const Ownership running = Accept(first);
  const Ownership resumed = Accept(first);
  CommitCheckpoint(first, completed, 13);
  ASSERT_OK(Settle(first, resumed, 1, kFailed));
  ExitDuringOutage(first, [&](Ledger& ledger) {
    ledger.Settle(completed, MakeTokens(400), {}, nullptr);
    ledger.Settle(failed, MakeTokens(30), {kFailed, {"gateway_draining"}},
                  nullptr);
    ledger.Checkpoint(running, MakeTokens(7));
  });
  WriteSpoolFile({resumed.request_id, /*lease_id=*/1, /*epoch=*/0, 9});
  const TemporaryDirectory old_copy;
  std::filesystem::copy(options_.spool_directory, old_copy.path());
  options_.lease_duration = std::chrono::seconds(1);

  for (int start_count = 1; start_count <= 2; ++start_count) {
    Gateway& gateway = AddGateway();
    ExpectRecord(gateway, completed.request_id, kCompleted, 400);
    ExpectRecord(gateway, failed.request_id, kFailed, 30);
    EXPECT_EQ(Find(gateway, failed.request_id)->error.code, "gateway_draining");
    ExpectRecord(gateway, resumed.request_id, kFailed, 9);
    ASSERT_TRUE(WaitForStatus(gateway, running.request_id, kFailed));
    ExpectRecord(gateway, running.request_id, kFailed, 7);
    EXPECT_EQ(GetUsage(gateway).completion_tokens, 446);
    EXPECT_EQ(GetUsage(gateway).requests, 4);
    gateway.ledger.reset();
    EXPECT_THAT(ListFileSizes(), testing::IsEmpty());
    std::filesystem::copy(old_copy.path(), options_.spool_directory);
  }
}

TEST_F(SpoolReplayerTest, GatewayInTheSameDirectoryCommitsWithoutARestart) {
  Gateway& first = AddGateway();
  const Ownership ownership = Accept(first);
  Gateway& second = AddGateway();
  EXPECT_EQ(ListFileSizes().size(), 2);

  ExitDuringOutage(first, [&](Ledger& ledger) {
    ledger.Settle(ownership, MakeTokens(5), {}, nullptr);
  });

  ASSERT_TRUE(
      WaitForStatus(second, ownership.request_id, RequestStatus::kCompleted));
  EXPECT_EQ(GetUsage(second), GetExpectedUsage(5));
}

// A record of epoch 2 with another lease stems from before a restore.
TEST_F(SpoolReplayerTest, ReplayRaisesTheCountButDoesNotEndAnotherOwnership) {
  Gateway& gateway = AddGateway();
  for (const int spooled_epoch : {1, 2}) {
    const std::string id = Accept(gateway).request_id;
    const Ownership ownership = TakeOver(gateway, id).ownership.value();
    WriteSpoolFile(
        {id, /*lease_id=*/1, spooled_epoch, 20, RequestStatus::kFailed});

    ReplayFiles(options_.url);

    EXPECT_EQ(Find(gateway, id)->status, RequestStatus::kRunning);
    EXPECT_EQ(Settle(gateway, ownership, 12, RequestStatus::kFailed)->usage,
              GetExpectedUsage(20));
    const Claim claim = TakeOver(gateway, id);
    EXPECT_EQ(claim.record.tokens, MakeTokens(12));
    EXPECT_EQ(Settle(gateway, claim.ownership.value(), 25)->usage,
              GetExpectedUsage(25));
  }
  EXPECT_EQ(GetUsage(gateway).completion_tokens, 50);
}

TEST_F(SpoolReplayerTest, EvidenceCountsAfterTheResumeWindow) {
  options_.resume_window = std::chrono::milliseconds(1);
  Gateway& gateway = AddGateway();
  const Ownership failed = Accept(gateway);
  const Ownership cancelled = Accept(gateway);
  ASSERT_OK(Settle(gateway, cancelled, 2, RequestStatus::kCancelled));
  ASSERT_OK(Settle(gateway, failed, 3, RequestStatus::kFailed));
  ASSERT_TRUE(
      RunUntil([&] { return !Find(gateway, failed.request_id)->has_content; }));
  WriteSpoolFile({failed.request_id, /*lease_id=*/1, /*epoch=*/1, 40,
                  RequestStatus::kCompleted});
  WriteSpoolFile({failed.request_id, /*lease_id=*/1, /*epoch=*/1, 2});
  WriteSpoolFile({cancelled.request_id, /*lease_id=*/1, /*epoch=*/0, 9});

  ReplayFiles(options_.url);

  ExpectRecord(gateway, failed.request_id, RequestStatus::kCompleted, 40);
  ExpectRecord(gateway, cancelled.request_id, RequestStatus::kCancelled, 2);
  EXPECT_EQ(GetUsage(gateway).completion_tokens, 42);
}

TEST_F(SpoolReplayerTest, AnotherLedgerCompactsRecordsButKeepsThem) {
  Gateway& first = AddGateway();
  const Ownership ownership = Accept(first);
  ExitDuringOutage(first, [&](Ledger& ledger) {
    ledger.Settle(ownership, MakeTokens(5), {}, nullptr);
  });

  ReplayFiles(postgres_->CreateDatabase().value());

  EXPECT_THAT(ListFileSizes(), testing::ElementsAre(kSpoolRecordSize));
  ExpectRecord(AddGateway(), ownership.request_id, RequestStatus::kCompleted,
               5);
}

TEST_F(SpoolReplayerTest, RestartsDuringAnOutageKeepOneCompactedFile) {
  Gateway& first = AddGateway();
  const Ownership ownership = Accept(first);
  postgres_->Kill();
  first.ledger->Settle(ownership, MakeTokens(5), {}, nullptr);
  first.ledger.reset();

  AddGateway().ledger.reset();
  AddGateway().ledger.reset();

  EXPECT_THAT(ListFileSizes(), testing::ElementsAre(kSpoolRecordSize));
  Gateway& last = AddGateway();
  ASSERT_OK(postgres_->Restart());
  ASSERT_TRUE(
      WaitForStatus(last, ownership.request_id, RequestStatus::kCompleted));
  EXPECT_EQ(GetUsage(last), GetExpectedUsage(5));
}

TEST_F(SpoolReplayerTest, RestartUndoesAnAcceptThatCommittedAfterItsError) {
  options_.timeout = std::chrono::seconds(2);
  Gateway& first = AddGateway();
  ASSERT_OK(Settle(first, Accept(first), 1));  // Prepares the statement.
  const NewRequest request = MakeRequest();
  postgres_->Freeze();
  EXPECT_THAT(Call<Claim>(first, &Ledger::Accept, request),
              HasError(absl::StatusCode::kUnavailable, "deadline"));
  first.ledger.reset();
  postgres_->Unfreeze();
  ASSERT_TRUE(RunUntil(
      [&] { return QueryInteger("SELECT count(*) FROM requests") == 2; }));

  Gateway& second = AddGateway();

  EXPECT_THAT(Find(second, request.id),
              HasError(absl::StatusCode::kNotFound, ""));
  EXPECT_EQ(GetUsage(second), GetExpectedUsage(1));
  second.ledger.reset();
  EXPECT_THAT(ListFileSizes(), testing::IsEmpty());
}

TEST_F(SpoolReplayerTest, RestartTerminatesAnAcceptThatIsStillRunning) {
  options_.timeout = std::chrono::seconds(2);
  Gateway& first = AddGateway();
  ASSERT_OK(OpenLedger(options_.url)->ExecuteScript(R"(
    CREATE FUNCTION delay_insert() RETURNS trigger LANGUAGE plpgsql
      AS $$ BEGIN PERFORM pg_sleep(600); RETURN NULL; END $$;
    CREATE TRIGGER delay AFTER INSERT ON requests
      EXECUTE FUNCTION delay_insert())"));
  const std::string count_running_accepts =
      "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
  absl::Status accept_status;
  first.ledger->Accept(MakeRequest(), [&](const auto& claim) {
    accept_status = claim.status();
  });
  ASSERT_TRUE(
      RunUntil([&] { return QueryInteger(count_running_accepts) == 1; }));
  postgres_->Freeze();
  EXPECT_TRUE(RunUntil([&] { return absl::IsUnavailable(accept_status); }));
  first.ledger.reset();
  postgres_->Unfreeze();
  ASSERT_EQ(QueryInteger(count_running_accepts), 1);

  AddGateway();

  EXPECT_EQ(QueryInteger(count_running_accepts), 0);
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM requests"), 0);
}

TEST_F(SpoolReplayerTest, RecordsOfUnknownRequestsAreDeletedAfter30Days) {
  WriteSpoolFile({"cmpl-unknown", /*lease_id=*/1, /*epoch=*/1, 5});
  std::filesystem::last_write_time(
      *std::filesystem::directory_iterator(options_.spool_directory),
      std::chrono::file_clock::now() - std::chrono::days(31));

  ReplayFiles(options_.url);

  EXPECT_THAT(ListFileSizes(), testing::IsEmpty());
}

TEST_F(SpoolReplayerTest, OwnerBillsTokensThatARestoreHasRemoved) {
  Gateway& gateway = AddGateway();
  const Ownership ownership = Accept(gateway);
  CommitCheckpoint(gateway, ownership, 10);
  QueryInteger("UPDATE streams SET recent_tokens = '' RETURNING 1");

  EXPECT_EQ(Settle(gateway, ownership, 15)->usage, GetExpectedUsage(15));
}

TEST_F(SpoolReplayerTest, FullSpoolRefusesRequestsUntilASettlementCommits) {
  options_.spool_slot_count = 1;
  Gateway& gateway = AddGateway();
  const Ownership ownership = Accept(gateway);

  EXPECT_THAT(Call<Claim>(gateway, &Ledger::Accept, MakeRequest()),
              HasError(absl::StatusCode::kUnavailable, ""));

  ASSERT_OK(Settle(gateway, ownership, 1));
  Accept(gateway);
}

TEST_F(SpoolReplayerTest, UnusableDirectoryFailsTheStart) {
  ASSERT_OK(WriteFileAtomically(options_.spool_directory, "a regular file"));
  boost::asio::io_context event_loop;
  prometheus::Registry metrics;

  EXPECT_THAT(Ledger::Create(event_loop, options_, metrics, {}),
              HasError(absl::StatusCode::kFailedPrecondition,
                       "--spool-dir must be a writable directory"));
}

}  // namespace
}  // namespace moeserve
