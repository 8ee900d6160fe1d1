#include <fmt/format.h>

#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/open_transaction_testing.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/schema.h"
#include "storage/ledger/tenant_store.h"

namespace moeserve {
namespace {

constexpr char kOpenSnapshot[] =
    "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT FROM requests";

class MaintenanceTest : public LedgerTest {
 protected:
  void SetUp() override {
    LedgerTest::SetUp();
    connection_ = OpenLedger(options_.url).value();
  }

  void RunScript(const std::string& statements) {
    ASSERT_OK(connection_->ExecuteScript(statements));
  }

  // Commits one part of the step, and returns true if work remains.
  bool CommitStep(std::string_view step) {
    return QueryInteger(fmt::format(
               "SELECT run_maintenance_step('{}', '12 s', '15 min', '30 days', "
               "'1 hour', now())",
               step)) != 0;
  }

  // Adds deltas of one expert call from two hours ago.
  void AddDeltas(int row_count) {
    RunScript(
        fmt::format("INSERT INTO usage_deltas SELECT {}, {}, 1, 0, 0, 0, 1 "
                    "FROM generate_series(1, {})",
                    tenant_id_, old_period_.end_time.value() - 1, row_count));
  }

  void AddCappedTenants(int tenant_count) {
    RunScript(fmt::format(R"(
      INSERT INTO tenants (name, max_streams, expert_calls_per_second, weight,
                           is_suspended, monthly_expert_calls)
        SELECT 't' || n, -1, -1, 1, false, 10 FROM generate_series(1, {}) AS n)",
                          tenant_count));
  }

  int64_t CountTenantsAtCap() const {
    return QueryInteger("SELECT count(*) FROM tenants WHERE is_cap_reached");
  }

  PeriodUsage ReadOldUsage() {
    return ReadUsage(*connection_, tenant_id_, old_period_).value();
  }

  // Returns the index entries and rows of `table`, dead ones included, that
  // `statement` reads. A sequential scan counts as a million.
  int64_t CountReads(std::string_view table, std::string_view statement) {
    EXPECT_OK(OpenLedger(options_.url)
                  .value()
                  .ExecuteScript(fmt::format(R"(
      CREATE OR REPLACE VIEW read_count AS
        SELECT 1000000 * pg_stat_get_xact_numscans('{0}'::regclass)
               + sum(pg_stat_get_xact_tuples_returned(indexrelid))::bigint AS count
        FROM pg_index WHERE indrelid = '{0}'::regclass;
      DROP TABLE IF EXISTS reads;
      {1};
      SELECT * INTO reads FROM read_count)",
                                             table, statement)));
    return QueryInteger("SELECT count FROM reads");
  }

  const Period old_period_{.end_time = std::time(nullptr) - 7200};
  std::optional<postgres::Connection> connection_;
};

TEST_F(MaintenanceTest, UsageBacklogShrinksWithEachCommitAndStaysInItsPeriod) {
  AddDeltas(25000);
  AddDeltas(25000);

  for (const int remaining_count : {30000, 10000, 0}) {
    EXPECT_FALSE(ReadOldUsage().is_final);
    EXPECT_EQ(CommitStep("usage"), remaining_count > 0);
    EXPECT_EQ(QueryInteger("SELECT count(*) FROM usage_deltas"),
              remaining_count);
    EXPECT_EQ(ReadOldUsage().expert_calls, 50000);
  }

  EXPECT_TRUE(ReadOldUsage().is_final);
}

TEST_F(MaintenanceTest, TransactionOfThePreviousReleaseIsBoundedToo) {
  AddDeltas(30000);
  RunScript(
      "INSERT INTO payload_changes SELECT 1, 1 FROM generate_series(1, 30000)");

  EXPECT_EQ(QueryInteger(
                "SELECT maintain_ledger('12 s', '15 min', '30 days', '1 h')"),
            1);

  EXPECT_EQ(QueryInteger("SELECT count(*) FROM usage_deltas"), 10000);
  EXPECT_EQ(QueryInteger("SELECT byte_count FROM payload_totals"), 20000);
}

TEST_F(MaintenanceTest, DeltaThatCommitsAfterLaterOnesIsRolledUp) {
  OpenTransaction slow_writer(
      options_.url,
      fmt::format("INSERT INTO usage_deltas VALUES ({}, 0, 1, 0, 0, 0, 7)",
                  tenant_id_));
  AddDeltas(1);
  CommitStep("usage");

  slow_writer.Commit();

  EXPECT_EQ(ReadUsage(*connection_, tenant_id_, {})->expert_calls, 8);
  CommitStep("usage");
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM usage_deltas"), 0);
  EXPECT_EQ(ReadUsage(*connection_, tenant_id_, {})->expert_calls, 8);
}

TEST_F(MaintenanceTest, HorizonFromTheDumpOfAnotherServerHidesNoDelta) {
  RunScript(
      "INSERT INTO scan_horizons VALUES ('usage_deltas', 0, 1e9, "
      "'1000000000')");
  AddDeltas(3);

  EXPECT_EQ(ReadOldUsage().expert_calls, 3);
  CommitStep("usage");
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM usage_deltas"), 0);
  AddDeltas(1);
  EXPECT_EQ(ReadUsage(*connection_, tenant_id_, {})->expert_calls, 4);
}

TEST_F(MaintenanceTest, SumsReadNoDeadDeltaAndNoneOfOtherTenants) {
  const OpenTransaction snapshot(options_.url, kOpenSnapshot);
  AddDeltas(5000);
  CommitStep("usage");
  RunScript(
      "INSERT INTO usage_deltas SELECT 1, 0, 1, 0, 0, 0, 1 "
      "FROM generate_series(1, 5000)");
  AddDeltas(3);

  for (const char* query :
       {"SELECT sum_spending(ARRAY[id], get_month_start()) FROM tenants",
        "SELECT get_usage(id, 0, 1::bigint << 40) FROM tenants"}) {
    EXPECT_EQ(CountReads("usage_deltas", query), 3) << query;
  }
  EXPECT_LE(CountReads("usage_deltas", "SELECT roll_up_usage(10)"), 20);
}

TEST_F(MaintenanceTest, BudgetReadsFewDeadGrantsAndAllowances) {
  ASSERT_OK(UpdateTenant(*connection_,
                         {.name = "a", .monthly_expert_calls = 1'000'000}));
  const AcceptItem item{MakeRequest()};
  const OpenTransaction snapshot(options_.url, kOpenSnapshot);
  RunScript(R"(
    INSERT INTO grants (request_id, epoch, tenant_id, lease_id, claim_id)
      SELECT n, 1, id, 1, 1 FROM tenants, generate_series(1, 5000) AS n;
    INSERT INTO allowances (tenant_id, month_start, tenant_xmin, call_count)
      SELECT id, 0, xmin, 1 FROM tenants, generate_series(1, 5000);
    DELETE FROM grants; DELETE FROM allowances)");
  for (int count = 0; count < 1000; ++count)
    RunScript("SELECT pg_current_xact_id()");
  ASSERT_OK(AcceptRequests(/*lease_id=*/1, *connection_, {&item, 1}));
  RunScript(
      "SELECT draw_allowance(id, 1) FROM tenants, generate_series(1, 3000)");
  RunScript("SELECT draw_allowance(id, 1) FROM tenants");

  EXPECT_EQ(CountReads("grants",
                       "SELECT sum_spending(ARRAY[id], get_month_start()) "
                       "FROM tenants"),
            1);
  EXPECT_LE(
      CountReads("allowances", "SELECT draw_allowance(id, 1) FROM tenants"), 3);
}

TEST_F(MaintenanceTest, PlanFromEmptyTablesReadsNoGrantOfOtherTenants) {
  RunScript("VACUUM grants");

  EXPECT_EQ(CountReads("grants", R"(
    SELECT sum_spending('{2}', get_month_start());
    INSERT INTO grants (request_id, epoch, tenant_id, lease_id, claim_id)
      SELECT n, 1, 1, 1, 1 FROM generate_series(1, 1000) AS n;
    SELECT sum_spending('{2}', get_month_start()))"),
            0);
}

TEST_F(MaintenanceTest, HorizonOfATenantKeepsItsOldGrant) {
  ASSERT_OK(
      UpdateTenant(*connection_, {.name = "a", .monthly_expert_calls = 1}));
  const auto accept_request = [this] {
    const AcceptItem item{MakeRequest()};
    return AcceptRequests(/*lease_id=*/1, *connection_, {&item, 1})
        ->front()
        ->grant;
  };
  EXPECT_EQ(accept_request(), Grant{1});
  for (int count = 0; count < 1000; ++count)
    RunScript("SELECT pg_current_xact_id()");

  EXPECT_EQ(accept_request().denial, GrantDenial::kCapReserved);
  EXPECT_EQ(accept_request().denial, GrantDenial::kCapReserved);
}

TEST_F(MaintenanceTest, CapsAreReachedAndLiftedInBatchesOfOneVersionEach) {
  AddCappedTenants(7000);
  RunScript(R"(
    INSERT INTO usage_deltas SELECT id, get_month_start(), 1, 0, 0, 0, 10
      FROM tenants ORDER BY id DESC LIMIT 4500;
    SELECT roll_up_usage())");
  for (const int reached_count : {2000, 4000, 4500}) {
    EXPECT_EQ(CommitStep("caps"), reached_count < 4500);
    EXPECT_EQ(CountTenantsAtCap(), reached_count);
  }
  // The next month begins. Only the lifting is due.
  RunScript(R"(
    UPDATE usage_rollups SET start_time = start_time - 86400;
    UPDATE tenant_maintenance SET lifted_month = lifted_month - 86400;
    TRUNCATE tenant_changes)");

  RunScript(R"(UPDATE tenant_maintenance SET caps_updated_at = now();
               SELECT update_caps())");
  EXPECT_EQ(CountTenantsAtCap(), 2500);
  EXPECT_TRUE(CommitStep("caps"));
  EXPECT_FALSE(CommitStep("caps"));

  EXPECT_EQ(CountTenantsAtCap(), 0);
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM capped_months"), 4500);
  EXPECT_LE(QueryInteger("SELECT count(DISTINCT version) FROM tenant_changes"),
            3);
}

TEST_F(MaintenanceTest, IdleTenantsCostABoundedNumberOfReads) {
  AddCappedTenants(10000);
  CommitStep("caps");

  EXPECT_LE(CountReads("tenants", R"(
    UPDATE usage_detail SET final_time = get_month_start();
    UPDATE tenant_maintenance SET caps_updated_at = '-infinity';
    SELECT update_caps(100))"),
            500);
}

TEST_F(MaintenanceTest, DeletionIsBoundedInBytes) {
  RunScript(R"(
    INSERT INTO streams SELECT n, NULL, 0, now() - interval '1 hour'
      FROM generate_series(1, 3) AS n;
    INSERT INTO payloads SELECT id, repeat('x', 30 << 20)::bytea FROM streams)");

  EXPECT_TRUE(CommitStep("content"));
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM payloads"), 1);
  EXPECT_FALSE(CommitStep("content"));
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM payloads"), 0);
}

TEST_F(MaintenanceTest, FailingStepStopsNoOther) {
  options_.timeout = std::chrono::seconds(1);
  RunScript(R"(
    DROP FUNCTION roll_up_usage;
    INSERT INTO streams VALUES ('a', NULL, 0, now() - interval '1 hour'))");

  AddGateway();

  EXPECT_TRUE(RunUntil(
      [&] { return QueryInteger("SELECT count(*) FROM streams") == 0; }));
}

TEST_F(MaintenanceTest, StepOfAnotherGatewayStopsNoOther) {
  AddDeltas(1);
  RunScript("INSERT INTO streams VALUES ('a', NULL, 0, '2020-01-01')");
  CommitStep("leases");
  const OpenTransaction other_gateway(
      options_.url,
      "SELECT run_maintenance_step('usage', '12 s', '15 min', '30 days', "
      "'1 hour', now())");

  ASSERT_OK(RunMaintenance(*connection_, options_));

  EXPECT_EQ(QueryInteger("SELECT count(*) FROM usage_deltas"), 1);
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM streams"), 0);
}

TEST_F(MaintenanceTest, PayloadLimitCountsEachRequestOfABurstAndWholeArrays) {
  const auto count_accepts = [this](const std::vector<bool>& continuations) {
    std::vector<AcceptItem> items;
    items.reserve(continuations.size());
    for (const bool continues_group : continuations)
      items.push_back({MakeRequest(), 0, {4000}, continues_group});
    const auto claims = AcceptRequests(/*lease_id=*/1, *connection_, items);
    return std::ranges::count_if(
        claims.value(), [](const auto& claim) { return !!claim->ownership; });
  };

  EXPECT_EQ(count_accepts({false, false}), 2);
  // Each counts as 1,034 bytes, so the array crosses the limit.
  EXPECT_EQ(count_accepts({false, false, true, true, false, true}), 4);
  EXPECT_EQ(count_accepts({false}), 0);
}

}  // namespace
}  // namespace moeserve
