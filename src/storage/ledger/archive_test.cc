#include <fmt/format.h>

#include <array>
#include <ctime>
#include <random>
#include <thread>

#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/open_transaction_testing.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/retention_store.h"
#include "storage/ledger/schema.h"
#include "storage/ledger/schema_testing.h"

namespace moeserve {
namespace {

class ArchiveTest : public LedgerTest {
 protected:
  static constexpr int64_t kDaySeconds = 86400;

  void SetUp() override {
    LedgerTest::SetUp();
    options_.resume_window = std::chrono::microseconds(1);
    ASSERT_OK_AND_ASSIGN(connection_, OpenLedger(options_.url));
    ASSERT_OK(connection_->ExecuteScript(R"(
      SELECT add_api_key(decode(repeat(digit, 64), 'hex'), id, false)
      FROM tenants, unnest('{a, b}'::text[]) AS digit)"));
  }

  std::string MakeId(int64_t created_time) {
    return fmt::format("cmpl-{:012x}{:020x}", created_time * 1000, random_());
  }

  // Adds a request that has failed after 3 tokens.
  std::string AddRequest(int64_t age_seconds,
                         const std::string& key_id = "aaaaaaaaaaaa",
                         const std::string& idempotency_key = "") {
    AcceptItem item{MakeRequest()};
    item.created_time = now_ - age_seconds;
    item.id = MakeId(item.created_time);
    item.key_id = key_id;
    item.idempotency_key = idempotency_key;
    EXPECT_OK(AcceptRequests(/*lease_id=*/1, *connection_, {&item, 1}));
    ReportTokens(*connection_, item.id, 3);
    return item.id;
  }

  void FinishMaintenance() {
    for (bool has_work = true; has_work;) {
      ASSERT_OK_AND_ASSIGN(has_work, RunMaintenance(*connection_, options_));
    }
  }

  std::optional<Claim> FindClaim(const RequestQuery& query) {
    const LookupItem item{query};
    return FindRequests(*connection_, {&item, 1}).value()[0];
  }

  std::vector<std::string> ListIds(const Period& period = {},
                                   const std::string& key_id = "") {
    std::vector<std::string> ids;
    for (RequestPage page{.has_more = true}; page.has_more;) {
      page = ReadRequestPage(
                 *connection_,
                 {tenant_id_, period, ids.empty() ? "" : ids.back(), 7, key_id})
                 .value();
      for (const RequestRecord& record : page.requests)
        ids.push_back(record.id);
    }
    return ids;
  }

  int64_t CountArchivedRows() {
    return QueryInteger("SELECT count(*) FROM archived_requests");
  }

  const int64_t now_ = std::time(nullptr);
  std::mt19937 random_{1};
  std::optional<postgres::Connection> connection_;
};

TEST_F(ArchiveTest, ListingsAreUnchangedByArchiving) {
  std::vector<std::string> ids;
  std::vector<std::string> leaked_key_ids;
  for (int index = 0; index < 60; ++index) {
    const bool is_leaked = index % 3 == 0;
    ids.push_back(AddRequest(index % 5 * kDaySeconds + index % 2,
                             is_leaked ? "bbbbbbbbbbbb" : "aaaaaaaaaaaa",
                             index < 10 ? std::to_string(index) : ""));
    if (is_leaked) leaked_key_ids.push_back(ids.back());
  }
  std::ranges::sort(ids, std::greater());
  std::ranges::sort(leaked_key_ids, std::greater());

  for (const int expected_archived_count : {0, 40}) {
    EXPECT_EQ(CountArchivedRows(), expected_archived_count);
    EXPECT_EQ(ListIds(), ids);
    EXPECT_EQ(ListIds({}, "BBBBBBBBBBBB"), leaked_key_ids);
    EXPECT_EQ(ListIds({now_ - 2 * kDaySeconds, now_ - kDaySeconds}).size(), 12);
    FinishMaintenance();
  }
}

TEST_F(ArchiveTest, ListingsAreNewestFirstWithinASecond) {
  constexpr std::array kPrefixes = {"resp-", "cmpl-", "chatcmpl-"};
  std::vector<std::string> ids;
  for (int index = 0; index < 20; ++index) {
    AcceptItem item{MakeRequest()};
    item.created_time = now_ - kDaySeconds;
    item.id = fmt::format("{}{:012x}{:020x}", kPrefixes[index % 3],
                          item.created_time * 1000 + index, random_());
    ASSERT_OK(AcceptRequests(/*lease_id=*/1, *connection_, {&item, 1}));
    ReportTokens(*connection_, item.id, 3);
    ids.insert(ids.begin(), item.id);
  }

  for (const int expected_archived_count : {0, 20}) {
    EXPECT_EQ(CountArchivedRows(), expected_archived_count);
    EXPECT_EQ(ListIds(), ids);
    FinishMaintenance();
  }
}

TEST_F(ArchiveTest, BacklogOfAnotherGatewayIsNotSkipped) {
  AddRequest(3600);
  ASSERT_OK(connection_->Execute(
      "UPDATE streams SET ended_at = ended_at - interval '1 hour'"));
  OpenTransaction other_gateway(
      options_.url,
      "SELECT pg_advisory_xact_lock(hashtext('moeserve maintenance'))");
  FinishMaintenance();
  other_gateway.Commit();

  FinishMaintenance();

  EXPECT_EQ(CountArchivedRows(), 1);
}

TEST_F(ArchiveTest, OnlyItsTenantFindsAnArchivedRequest) {
  const std::string id = AddRequest(59 * kDaySeconds);
  FinishMaintenance();
  ASSERT_EQ(CountArchivedRows(), 1);

  const RequestRecord record = FindClaim({tenant_id_, id}).value().record;
  EXPECT_EQ(record.usage, GetExpectedUsage(3));
  EXPECT_EQ(record.seed, -7);
  EXPECT_EQ(record.error.code, "code");
  EXPECT_FALSE(record.has_content);
  EXPECT_FALSE(FindClaim({tenant_id_ + 1, id}));
  const CancelItem cancel{{tenant_id_, id}};
  EXPECT_EQ(CancelRequests(*connection_, {&cancel, 1})
                .value()[0]
                .value()
                .record.status,
            RequestStatus::kFailed);
}

TEST_F(ArchiveTest, IdempotencyKeyLastsForTheRetentionPeriod) {
  AddRequest(29 * kDaySeconds, "aaaaaaaaaaaa", "valid");
  const std::string id =
      AddRequest(31 * kDaySeconds, "aaaaaaaaaaaa", "expired");

  FinishMaintenance();

  EXPECT_TRUE(FindClaim({tenant_id_, "", "valid"}));
  EXPECT_FALSE(FindClaim({tenant_id_, "", "expired"}));
  EXPECT_TRUE(FindClaim({tenant_id_, id}));
}

TEST_F(ArchiveTest, LateEvidenceIsBilledOnceWhileRowsMove) {
  constexpr int kTokenCount = 100;
  const std::string id = AddRequest(40 * kDaySeconds);
  FinishMaintenance();
  ASSERT_EQ(CountArchivedRows(), 1);

  {
    const std::jthread archiver([&](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) FinishMaintenance();
    });
    const auto report_evidence = [&] {
      auto connection = OpenLedger(options_.url).value();
      const LookupItem query{{tenant_id_, id}};
      for (int count = 4; count <= kTokenCount; ++count) {
        ReportTokens(connection, id, count);
        EXPECT_GE(FindRequests(connection, {&query, 1})
                      .value()[0]
                      .value()
                      .record.usage.completion_tokens,
                  count);
      }
    };
    const std::jthread reporter(report_evidence);
    report_evidence();
  }

  EXPECT_THAT(ListIds(), testing::ElementsAre(id));
  EXPECT_EQ(ReadUsage(*connection_, tenant_id_, {}).value(),
            GetExpectedUsage(kTokenCount));
}

TEST_F(ArchiveTest, MonthIsKeptWholeUntilItsDisputePeriodEnds) {
  const auto get_start = [&](const char* time, int dispute_day_count) {
    return FormatUnixTime(QueryInteger(
        fmt::format("SELECT get_retention_start('{}', '720 hours', '{} hours')",
                    time, 24 * dispute_day_count)));
  };
  EXPECT_EQ(get_start("2027-04-01T23:59:59Z", 60), "2027-01-01T00:00:00Z");
  EXPECT_EQ(get_start("2027-04-02T00:00:00Z", 60), "2027-02-01T00:00:00Z");
  EXPECT_EQ(get_start("2027-02-03T00:00:00Z", 1), "2027-01-04T00:00:00Z");
  EXPECT_EQ(get_start("2027-01-31T12:00:00Z", 0), "2027-01-01T12:00:00Z");
}

TEST_F(ArchiveTest, RetentionDropsPartitionsAndListingsSaySo) {
  AddRequest(50 * kDaySeconds);
  const std::string kept_id = AddRequest(30 * kDaySeconds - 3600);
  FinishMaintenance();
  EXPECT_FALSE(ReadRequestPage(*connection_, {tenant_id_})->deleted_before);

  ASSERT_OK(
      WriteRetentionPolicy(*connection_, {.dispute_period = Duration::zero()}));
  FinishMaintenance();
  FinishMaintenance();

  EXPECT_THAT(ListIds(), testing::ElementsAre(kept_id));
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM "
                         "pg_partition_tree('archived_requests') WHERE isleaf"),
            1);
  EXPECT_GE(ReadRequestPage(*connection_, {tenant_id_})->deleted_before,
            now_ - 30 * kDaySeconds);
  EXPECT_FALSE(ReadRequestPage(*connection_, {tenant_id_, {now_ - kDaySeconds}})
                   ->deleted_before);
  EXPECT_EQ(ReadUsage(*connection_, tenant_id_, {})->requests, 2);
}

TEST_F(ArchiveTest, LockOfADumpPostponesOnlyTheDrop) {
  AddRequest(50 * kDaySeconds);
  FinishMaintenance();
  AddRequest(kDaySeconds);
  // That request is backdated to before the cursor.
  ASSERT_OK(
      connection_->Execute("UPDATE archive_state SET next_created_time = 0"));
  ASSERT_OK(
      WriteRetentionPolicy(*connection_, {.dispute_period = Duration::zero()}));
  {
    ASSERT_OK_AND_ASSIGN(auto dump, OpenLedger(options_.url));
    // The error is that the transaction stays open.
    dump.ExecuteScript("BEGIN; LOCK archived_requests IN ACCESS SHARE MODE")
        .IgnoreError();
    FinishMaintenance();
    EXPECT_EQ(CountArchivedRows(), 2);
  }
  EXPECT_TRUE(RunUntil([&] {
    FinishMaintenance();
    return CountArchivedRows() == 1;
  }));
}

TEST_F(ArchiveTest, PageReadsFewRowsOfALargePartition) {
  const int64_t midnight = (now_ / kDaySeconds - 2) * kDaySeconds;
  ASSERT_OK(connection_->ExecuteScript(fmt::format(R"(
    SELECT create_partition({0});
    INSERT INTO archived_requests
      SELECT 1, {0} + n / 4, 0, 0, 0, 0, 0, 0, 0, n, n % 100, 'completed'
      FROM generate_series(1, 20000) AS n;
    SELECT count(*) FROM list_newest_requests(1, NULL, 0, {1}, '', 10);
    SELECT count(*) FROM list_newest_requests(1, '7', 0, {1}, '', 10);
    SELECT seq_tup_read + idx_tup_fetch AS row_count INTO reads
      FROM pg_stat_xact_user_tables WHERE relname = format_partition_name({0}))",
                                                   midnight, now_)));

  EXPECT_THAT(QueryInteger("SELECT row_count FROM reads"),
              testing::AllOf(testing::Ge(20), testing::Le(100)));
}

TEST_F(ArchiveTest, PageReadsFewOfManyRecentRequests) {
  ASSERT_OK(connection_->ExecuteScript(R"(
    INSERT INTO requests
      SELECT n, 1, n / 4, 0, 0, 1, 0, 0, 96, 1, 'completed', NULL, NULL, NULL, ''
      FROM generate_series(1, 20000) AS n;
    SELECT count(*) FROM list_newest_requests(1, NULL, 0, 10000, '', 10);
    SELECT seq_tup_read + idx_tup_fetch AS row_count INTO reads
      FROM pg_stat_xact_user_tables WHERE relname = 'requests')"));

  EXPECT_THAT(QueryInteger("SELECT row_count FROM reads"),
              testing::AllOf(testing::Ge(10), testing::Le(50)));
}

TEST_F(ArchiveTest, PageReadsNoRequestOfADominantTenant) {
  ASSERT_OK(connection_->ExecuteScript(R"(
    INSERT INTO requests
      SELECT n, 1, n / 4, 0, 0, 1, 0, 0, 96, 1, 'completed', NULL, NULL, NULL, ''
      FROM generate_series(1, 20000) AS n;
    ANALYZE requests;
    SELECT count(*) FROM list_newest_requests(2, NULL, 0, 10000, '', 10);
    SELECT seq_tup_read + idx_tup_fetch AS row_count INTO reads
      FROM pg_stat_xact_user_tables WHERE relname = 'requests')"));

  EXPECT_LE(QueryInteger("SELECT row_count FROM reads"), 10);
}

TEST_F(ArchiveTest, RowsOfSchema11AreArchived) {
  ASSERT_OK_AND_ASSIGN(options_.url, postgres_->CreateDatabase());
  ASSERT_OK_AND_ASSIGN(auto old_connection,
                       CreateLedgerAtVersion(options_.url, 11));
  const int64_t created_time = now_ - 31 * kDaySeconds;
  const std::string id = MakeId(created_time);
  ASSERT_OK(AcceptWithoutKeyId(old_connection, id, tenant_id_, created_time));
  ReportTokens(old_connection, id, 3);

  ASSERT_OK_AND_ASSIGN(connection_, OpenLedger(options_.url));
  FinishMaintenance();
  EXPECT_EQ(CountArchivedRows(), 1);
  EXPECT_EQ(FindClaim({tenant_id_, id}).value().record.usage,
            GetExpectedUsage(3));
}

}  // namespace
}  // namespace moeserve
