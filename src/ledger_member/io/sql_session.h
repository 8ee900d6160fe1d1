#ifndef MOESERVE_LEDGER_MEMBER_IO_SQL_SESSION_H_
#define MOESERVE_LEDGER_MEMBER_IO_SQL_SESSION_H_

#include <libpq-fe.h>

#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/clock.h"
#include "ledger_member/io/member_config.h"

namespace moeserve::ledger_member {

// Of each step of a request to PostgreSQL or Patroni.
inline constexpr std::chrono::seconds kRequestTimeout(3);

// The values as text. NULL is "", and a boolean is "t" or "f".
using Row = std::vector<std::string>;

// A superuser session whose statements time out even if the server is frozen.
// Connects on first use and after an error. Not thread-safe.
class SqlSession {
 public:
  // `options` are those of libpq.
  SqlSession(const MemberConfig& config, const Member& member,
             Settings options = {});

  // Returns the rows of the last statement.
  absl::StatusOr<std::vector<Row>> FetchRows(const std::string& statements);
  // Returns an error unless there is exactly one.
  absl::StatusOr<Row> FetchRow(const std::string& statement);
  absl::Status Execute(const std::string& statements);

  // Only the replication protocol tells it. `latest_timeline` is the last one
  // for which the server has a history file; once it has reached that, the
  // answer stays the same.
  absl::StatusOr<uint32_t> FetchReplayedTimeline(uint32_t latest_timeline);

  // Shows `marker` in pg_stat_activity. It ends with the session, so no disk
  // can carry it.
  absl::Status SetMarker(const std::string& marker);

  // Connects unless the connection is still open. Sends nothing on an open one,
  // so that a slow server cannot end it.
  absl::Status EnsureConnected();

  // When the latest connection was established.
  TimePoint connect_time() const { return connect_time_; }

 private:
  explicit SqlSession(Settings options) : options_(std::move(options)) {}

  absl::Status Connect();
  absl::StatusOr<std::vector<Row>> RunStatements(const std::string& statements);
  absl::Status WaitForSocket(int16_t events);
  absl::Status GetLastError() const;

  Settings options_;
  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_{nullptr, PQfinish};
  TimePoint connect_time_;
  uint32_t replayed_timeline_ = 0;  // As last fetched during this connection.
};

std::string QuoteLiteral(const std::string& text);
// Decodes a value of the type bytea.
std::string DecodeBytes(const std::string& text);
// Returns the options that a libpq connection string sets.
Settings ParseConnectionString(const std::string& text);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_IO_SQL_SESSION_H_
