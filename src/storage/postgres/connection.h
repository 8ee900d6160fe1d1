#ifndef MOESERVE_STORAGE_POSTGRES_CONNECTION_H_
#define MOESERVE_STORAGE_POSTGRES_CONNECTION_H_

#include <libpq-fe.h>

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"
#include "base/clock.h"
#include "storage/postgres/parameters.h"
#include "storage/postgres/primary_search.h"

namespace moeserve::postgres {

// Reads the columns of one result row from left to right. NULL reads as zero,
// false or an empty string.
class RowReader {
 public:
  RowReader(const PGresult* result, int row) : result_(result), row_(row) {}

  bool IsNextNull() const { return PQgetisnull(result_, row_, column_) != 0; }
  int64_t ReadInteger();  // For integer, bigint and pg_lsn.
  bool ReadBool() { return ReadInteger() != 0; }
  double ReadDouble();
  std::string ReadString();  // For text and bytea.

 private:
  const PGresult* result_;
  int row_;
  int column_ = 0;
};

class Result {
 public:
  explicit Result(PGresult* result) : result_(result, &PQclear) {}

  int GetRowCount() const { return PQntuples(result_.get()); }
  RowReader GetRow(int row) const { return {result_.get(), row}; }

 private:
  std::unique_ptr<PGresult, decltype(&PQclear)> result_;
};

// Returns true if the server rejected a statement, and false if the connection
// failed or timed out.
bool IsStatementError(const absl::Status& status);

// Returns true if a statement waited longer than its lock timeout. It then has
// changed nothing, and the connection stays usable.
bool IsLockTimeout(const absl::Status& status);
absl::Status MakeLockTimeoutError();

// Returns the settings of `url` over the defaults, or InvalidArgument.
absl::StatusOr<ConnectionSettings> ParseUrl(const std::string& url);

// A blocking connection whose deadline holds whatever the server does. Every
// statement is its own transaction, so a frozen client holds no lock. Errors
// are Unavailable; the outcome of the statement is then unknown and the
// connection must be dropped. A write succeeds only if the synchronous standbys
// have flushed it; see journal/design/replicated-results.md. Not thread-safe.
class Connection {
 public:
  enum class Target { kPrimary, kAnyServer };

  // Connects to the host of `url` that accepts writes, and gives up after
  // 2 s. Returns InvalidArgument if `url` is malformed. A stop request on
  // `stop_token` interrupts statements.
  static absl::StatusOr<Connection> Open(const std::string& url,
                                         const std::string& application_name,
                                         std::stop_token stop_token = {});
  static absl::StatusOr<Connection> Open(ConnectionSettings settings,
                                         const std::string& application_name,
                                         std::stop_token stop_token,
                                         Target target = Target::kPrimary);

  // Statements fail after `deadline`. The default is one minute after Open().
  void set_deadline(TimePoint deadline) { deadline_ = deadline; }
  TimePoint deadline() const { return deadline_; }

  // Bounds each wait for a lock in Execute(); see IsLockTimeout().
  void set_lock_timeout(std::optional<Duration> timeout) {
    lock_timeout_ = timeout;
  }

  // While the server is silent, `is_stale` runs every 50 ms with the duration
  // of that silence. The statement fails if it returns true.
  void set_staleness_check(std::function<bool(Duration)> is_stale) {
    is_stale_ = std::move(is_stale);
  }

  // Returns the server's timeline, which each promotion raises, or 0 if it
  // accepts no writes.
  absl::StatusOr<int64_t> ReadTimeline();

  // A commit whose replication wait was interrupted is visible, although a
  // failover may undo it. After this call, Execute() succeeds only once the
  // synchronous standbys have flushed every commit that its statement saw. It
  // fails if requires_standby() and the server names none.
  void RequireReplicatedReads() { has_barrier_ = true; }

  // True if the server is a member of a replicated ledger.
  bool requires_standby() const { return requires_standby_; }

  // With requires_standby() and RequireReplicatedReads(), each successful
  // Execute() passes an LSN that directly precedes its commit record.
  void set_commit_observer(std::function<void(int64_t lsn)> on_commit) {
    on_commit_ = std::move(on_commit);
  }

  // Makes Execute() run `statement` first, in the same transaction.
  void AddPrecondition(std::string statement) {
    preconditions_.push_back(std::move(statement));
  }

  // Returns the parameters that reach this server only, with the password.
  ConnectionSettings GetSettings() const;

  // True while another host has not answered. The destructor waits for that.
  bool HasRunningAttempt() const { return search_->HasRunningAttempt(); }

  // Prepares `statement` on first use, so it must not contain values.
  absl::StatusOr<Result> Execute(const std::string& statement,
                                 const Parameters& parameters = {});

  // As Execute() before RequireReplicatedReads(), which saves a commit. For a
  // read whose result matters only through a later write.
  absl::StatusOr<Result> ExecuteLocalRead(const std::string& statement,
                                          const Parameters& parameters);

  // Runs several statements as one transaction.
  absl::Status ExecuteScript(const std::string& statements);

 private:
  Connection(std::unique_ptr<PrimarySearch> search, ConnectionHandle connection,
             std::stop_token stop_token);

  absl::Status GetLastError() const;
  // Returns the name of the prepared statement.
  absl::StatusOr<std::string> PrepareStatement(const std::string& statement,
                                               std::span<const Oid> types);
  absl::Status WaitForSocket(int16_t events);
  absl::Status WaitUntilResultIsReady();
  // Returns one for each statement. A pipeline ends after `transaction_count`.
  absl::StatusOr<std::vector<Result>> ReadResults(int transaction_count = 1);
  absl::StatusOr<std::vector<Result>> RunScript(const std::string& statements);

  std::unique_ptr<PrimarySearch> search_;  // Other hosts may not have answered.
  // The server's first warning. On the heap because libpq keeps its address.
  std::unique_ptr<absl::Status> warning_ = std::make_unique<absl::Status>();
  ConnectionHandle connection_;
  std::vector<std::string> preconditions_;
  std::optional<Duration> lock_timeout_;
  bool has_barrier_ = false;
  bool requires_standby_ = false;
  std::function<void(int64_t)> on_commit_;
  std::stop_token stop_token_;
  std::function<bool(Duration)> is_stale_;
  std::map<std::string, std::string> statement_names_;
  TimePoint deadline_;
};

}  // namespace moeserve::postgres

#endif  // MOESERVE_STORAGE_POSTGRES_CONNECTION_H_
