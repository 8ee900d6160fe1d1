#ifndef MOESERVE_STORAGE_LEDGER_OPEN_TRANSACTION_TESTING_H_
#define MOESERVE_STORAGE_LEDGER_OPEN_TRANSACTION_TESTING_H_

#include <gtest/gtest.h>
#include <libpq-fe.h>

#include <memory>
#include <string>

namespace moeserve {

// Makes an update of a stream slow, without a lock wait, while another session
// holds the advisory lock hashtext(id).
inline constexpr char kAddSlowUpdateTrigger[] = R"(
  CREATE FUNCTION delay_update() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    WHILE NOT pg_try_advisory_xact_lock_shared(hashtext(NEW.id)) LOOP
      PERFORM pg_sleep(0.01);
    END LOOP;
    RETURN NEW;
  END $$;
  CREATE TRIGGER delay_update BEFORE UPDATE ON streams
    FOR EACH ROW EXECUTE FUNCTION delay_update())";
inline constexpr char kCountSlowUpdates[] =
    "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND "
    "datname = current_database()";

// Runs `statements` and holds their locks until Commit(), to force a race.
class OpenTransaction {
 public:
  static constexpr char kUndoAllClaims[] =
      "SELECT release_claims(array_agg(id), array_agg(claim_id)) FROM streams";

  OpenTransaction(const std::string& url, const std::string& statements)
      : connection_(PQconnectdb(url.c_str()), &PQfinish) {
    Execute("BEGIN; " + statements);
  }

  // Returns true if another session waits for one of the locks.
  bool HasWaiter() {
    return Execute(
               "SELECT FROM pg_locks WHERE NOT granted AND "
               "pg_backend_pid() = ANY (pg_blocking_pids(pid))") > 0;
  }

  void Commit() { Execute("COMMIT"); }

 private:
  // Returns the row count of the last statement.
  int Execute(const std::string& statements) {
    const std::unique_ptr<PGresult, decltype(&PQclear)> result(
        PQexec(connection_.get(), statements.c_str()), &PQclear);
    EXPECT_STREQ(PQerrorMessage(connection_.get()), "");
    return PQntuples(result.get());
  }

  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_;
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_OPEN_TRANSACTION_TESTING_H_
