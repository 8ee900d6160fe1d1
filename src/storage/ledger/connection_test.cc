#include "storage/postgres/connection.h"

#include <fmt/format.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <future>

#include "absl/strings/str_replace.h"
#include "base/thread_failure_testing.h"
#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

class PostgresConnectionTest : public LedgerTest {
 protected:
  // Returns the URL of the test database, with `silent_host_` listed first.
  std::string GetUrlWithSilentHost() const {
    return absl::StrReplaceAll(
        options_.url,
        {{"@", fmt::format("@127.0.0.1:{},",
                           silent_host_.local_endpoint().port())}});
  }

  boost::asio::io_context listener_context_;
  boost::asio::ip::tcp::acceptor silent_host_{
      listener_context_, {boost::asio::ip::address_v4::loopback(), 0}};
};

TEST_F(PostgresConnectionTest, DoesNotWaitForASilentHost) {
  auto connection = postgres::Connection::Open(
      GetUrlWithSilentHost() + "&connect_timeout=100000", "test");
  silent_host_.close();  // Ends the other attempt.

  ASSERT_OK(connection);
  EXPECT_TRUE(connection->ExecuteScript("SELECT 1").ok());
}

TEST_F(PostgresConnectionTest, IdleCloseDoesNotWaitForASilentHost) {
  options_.url = GetUrlWithSilentHost() + "&connect_timeout=100000";
  boost::asio::io_context event_loop;
  auto worker_options =
      GetWorkerOptions(options_.url, "test", options_.timeout);
  worker_options.idle_timeout = std::chrono::milliseconds(1);
  postgres::Worker worker(event_loop, worker_options);
  int success_count = 0;

  for (int job_count = 1; job_count <= 5 && !HasFailure(); ++job_count) {
    const TimePoint pause_end_time =
        Clock::now() + std::chrono::milliseconds(50);
    RunUntil([&] { return Clock::now() >= pause_end_time; });
    worker.Submit<bool>(
        [](auto& connection) { return connection.Execute("SELECT 1").ok(); },
        [&](const auto& result) { success_count += result.value_or(false); });

    EXPECT_TRUE(RunUntil([&] {
      event_loop.restart();
      event_loop.poll();
      return success_count == job_count;
    }));
  }
  silent_host_.close();  // Ends the other attempt.
}

TEST_F(PostgresConnectionTest, ConnectsWhileThreadsCannotBeCreated) {
  const std::string url = GetUrlWithSilentHost();
  silent_host_.close();
  const ScopedThreadCreationFailure failure;

  auto connection = postgres::Connection::Open(url, "test");

  ASSERT_OK(connection);
  EXPECT_OK(connection->ExecuteScript("SELECT 1"));
}

TEST_F(PostgresConnectionTest, ReportsTheErrorOfEveryHost) {
  const std::string url =
      GetUrlWithSilentHost() + "&options=--default_transaction_read_only%3Don";
  silent_host_.close();

  const auto connection = postgres::Connection::Open(url, "test");

  EXPECT_THAT(connection, HasError(absl::StatusCode::kUnavailable, "refused"));
  EXPECT_THAT(connection,
              HasError(absl::StatusCode::kUnavailable, "read-only"));
}

TEST_F(PostgresConnectionTest, AWarningFailsItsStatementInAnyLanguage) {
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));

  EXPECT_OK(connection.Execute("DO $$ BEGIN RAISE INFO 'Hinweis'; END $$"));
  EXPECT_THAT(connection.Execute("DO $$ BEGIN RAISE WARNING 'Abbruch'; END $$"),
              HasError(absl::StatusCode::kUnavailable, "Abbruch"));
}

// Commits wait for a standby that does not exist. The parameter is a setting
// that both the role and the URL have.
class AbsentStandbyTest : public LedgerTest,
                          public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    ASSERT_OK_AND_ASSIGN(url_, postgres_->CreateDatabase());
    ASSERT_OK_AND_ASSIGN(admin_, postgres::Connection::Open(url_, "admin"));
    url_ += "&options=--" + absl::StrReplaceAll(GetParam(), {{"=", "%3D"}});
    ASSERT_OK(admin_->ExecuteScript("SET synchronous_commit = local"));
    ASSERT_OK(admin_->ExecuteScript(
        "CREATE TABLE items (); ALTER ROLE postgres SET " + GetParam()));
    SetStandbyNames("absent");
    // The checkpointer applies the setting asynchronously.
    ASSERT_TRUE(RunUntil([&] {
      RunWithCancelledWaits([&] {
        return RunScript(
            "SET synchronous_commit = on;"
            "SELECT pg_logical_emit_message(true, '', '')");
      }).IgnoreError();
      return cancel_count_ > 0;
    }));
  }

  void TearDown() override {
    ASSERT_OK(admin_);
    admin_->set_deadline(TimePoint::max());
    EXPECT_OK(admin_->ExecuteScript("ALTER ROLE postgres RESET ALL"));
    SetStandbyNames("");
  }

  void SetStandbyNames(const std::string& names) {
    ASSERT_OK(admin_->ExecuteScript(fmt::format(
        "ALTER SYSTEM SET synchronous_standby_names = '{}'", names)));
    ASSERT_OK(admin_->ExecuteScript("SELECT pg_reload_conf()"));
  }

  absl::Status RunScript(const std::string& script) const {
    ASSIGN_OR_RETURN(auto connection, postgres::Connection::Open(url_, "test"));
    return connection.ExecuteScript(script);
  }

  absl::Status RunWithCancelledWaits(const std::function<absl::Status()>& job) {
    std::future<absl::Status> status = std::async(std::launch::async, job);
    while (status.wait_for(std::chrono::milliseconds(5)) !=
           std::future_status::ready) {
      const auto cancelled = admin_->Execute(
          "SELECT pg_cancel_backend(pid) FROM pg_stat_activity "
          "WHERE wait_event = 'SyncRep' AND datname = current_database()");
      if (!cancelled.ok()) return cancelled.status();
      cancel_count_ += cancelled->GetRowCount();
    }
    return status.get();
  }

  static auto IsCancelledWait() {
    return HasError(absl::StatusCode::kUnavailable, "synchronous replication");
  }

  std::string url_;
  absl::StatusOr<postgres::Connection> admin_;
  int cancel_count_ = 0;
};

TEST_P(AbsentStandbyTest, ACancelledWaitFailsTheWriteAndLaterReads) {
  ASSERT_OK_AND_ASSIGN(auto writer, postgres::Connection::Open(url_, "test"));
  ASSERT_OK_AND_ASSIGN(auto reader, postgres::Connection::Open(url_, "test"));

  EXPECT_THAT(RunWithCancelledWaits([&] {
                return writer.Execute("INSERT INTO items SELECT").status();
              }),
              IsCancelledWait());

  ASSERT_OK_AND_ASSIGN(const auto local_rows, reader.Execute("TABLE items"));
  EXPECT_EQ(local_rows.GetRowCount(), 1);
  reader.RequireReplicatedReads();
  EXPECT_THAT(RunWithCancelledWaits(
                  [&] { return reader.Execute("TABLE items").status(); }),
              IsCancelledWait());
}

TEST_P(AbsentStandbyTest, ACancelledWaitFailsTheMigrations) {
  EXPECT_THAT(RunWithCancelledWaits([&] { return OpenLedger(url_).status(); }),
              IsCancelledWait());
}

TEST_P(AbsentStandbyTest, AStatementTimeoutConfirmsNoWrite) {
  ASSERT_OK_AND_ASSIGN(auto writer, postgres::Connection::Open(url_, "test"));
  ASSERT_OK(writer.ExecuteScript("SET statement_timeout = '50ms'"));
  writer.set_deadline(Clock::now() + std::chrono::milliseconds(300));

  EXPECT_THAT(writer.Execute("INSERT INTO items SELECT"),
              HasError(absl::StatusCode::kUnavailable, ""));
}

TEST_P(AbsentStandbyTest, AMemberWithAnEmptyStandbyListConfirmsNoCommit) {
  url_ += "%20--moeserve.requires_standby%3Don";
  const auto insert_row = [&]() -> absl::Status {
    ASSIGN_OR_RETURN(auto writer, postgres::Connection::Open(url_, "test"));
    writer.RequireReplicatedReads();
    return writer.Execute("INSERT INTO items SELECT").status();
  };
  std::future<absl::Status> waiting_commit =
      std::async(std::launch::async, insert_row);
  EXPECT_TRUE(RunUntil([&] {
    return admin_
               ->Execute(
                   "SELECT FROM pg_stat_activity WHERE wait_event = "
                   "'SyncRep' AND datname = current_database()")
               ->GetRowCount() > 0;
  }));

  SetStandbyNames("");

  const auto refusal =
      HasError(absl::StatusCode::kUnavailable, "has waited for no standby");
  EXPECT_THAT(waiting_commit.get(), refusal);
  EXPECT_THAT(insert_row(), refusal);
}

INSTANTIATE_TEST_SUITE_P(Settings, AbsentStandbyTest,
                         testing::Values("client_min_messages=notice",
                                         "client_min_messages=error",
                                         "synchronous_commit=local"));

}  // namespace
}  // namespace moeserve
