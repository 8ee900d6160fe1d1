#include "storage/postgres/connection.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/cord.h"
#include "base/status_macros.h"

namespace moeserve::postgres {
namespace {

constexpr int kBinaryFormat = 1;
// Bounds the time to notice a deadline or a stop request.
constexpr int kPollTimeoutMs = 50;
constexpr Duration kSetupTimeout = std::chrono::seconds(2);
constexpr Duration kDefaultTimeout = std::chrono::minutes(1);

// SET overrides the URL, the role, the database and the server's configuration.
// A member has moeserve.requires_standby on its command line, so the loss of no
// file removes it.
constexpr const char* kDurabilitySettings =
    "SET synchronous_commit = on; SET client_min_messages = warning; "
    "SELECT current_setting('moeserve.requires_standby', true)";

// A transaction waits for the standbys only if it has written WAL. They flush
// the WAL in order, so the wait also covers every earlier commit.
constexpr const char* kReplicationBarrier =
    "SELECT pg_logical_emit_message(true, 'moeserve', '') "
    "WHERE current_setting('synchronous_standby_names') <> ''";

// Follows the commit, because a reload that empties the list ends all waits for
// a standby as a success.
constexpr const char* kStandbyListCheck =
    "SELECT WHERE current_setting('synchronous_standby_names') <> ''";

using OptionArray =
    std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)>;

constexpr const char* kStatementErrorPayload = "moeserve/statement-error";
constexpr const char* kLockTimeoutPayload = "moeserve/lock-timeout";
constexpr absl::string_view kLockNotAvailableState = "55P03";

absl::Status MakeUnavailableError(std::string message) {
  absl::RemoveExtraAsciiWhitespace(&message);
  return absl::UnavailableError("PostgreSQL: " + message);
}

// PostgreSQL reports a cancelled replication wait as a success with a warning
// that has no SQLSTATE of its own and a translated text. So every warning fails
// its statement.
void RecordWarning(void* warning, const PGresult* notice) {
  const char* severity =
      PQresultErrorField(notice, PG_DIAG_SEVERITY_NONLOCALIZED);
  if (absl::NullSafeStringView(severity) != "WARNING") return;
  static_cast<absl::Status*>(warning)->Update(
      MakeUnavailableError(PQresultErrorMessage(notice)));
}

void CopyOptions(const OptionArray& options, ConnectionSettings& settings) {
  for (const auto* option = options.get(); option->keyword != nullptr;
       ++option) {
    if (option->val != nullptr) settings[option->keyword] = option->val;
  }
}

}  // namespace

absl::StatusOr<ConnectionSettings> ParseUrl(const std::string& url) {
  // The message of libpq is dropped because it may quote the password.
  const OptionArray options(PQconninfoParse(url.c_str(), nullptr),
                            &PQconninfoFree);
  if (options == nullptr) {
    return absl::InvalidArgumentError(
        "the ledger URL must be a libpq connection string, such as "
        "postgresql://user:password@host:5432/database");
  }
  // Keepalives close the idle connections to a lost machine during the
  // failover, so that their next statement does not wait for its deadline.
  ConnectionSettings settings = {{"connect_timeout", "2"},
                                 {"gssencmode", "disable"},
                                 {"keepalives_idle", "3"},
                                 {"keepalives_interval", "1"},
                                 {"tcp_user_timeout", "6000"}};
  CopyOptions(options, settings);
  return settings;
}

int64_t RowReader::ReadInteger() {
  const std::string bytes = ReadString();
  uint64_t value = !bytes.empty() && bytes[0] < 0 ? ~uint64_t{0} : 0;
  for (const char byte : bytes) value = value << 8 | static_cast<uint8_t>(byte);
  return static_cast<int64_t>(value);
}

double RowReader::ReadDouble() { return std::bit_cast<double>(ReadInteger()); }

std::string RowReader::ReadString() {
  const int column = column_++;
  return {PQgetvalue(result_, row_, column),
          static_cast<size_t>(PQgetlength(result_, row_, column))};
}

Connection::Connection(std::unique_ptr<PrimarySearch> search,
                       ConnectionHandle connection, std::stop_token stop_token)
    : search_(std::move(search)),
      connection_(std::move(connection)),
      stop_token_(std::move(stop_token)) {}

absl::StatusOr<Connection> Connection::Open(const std::string& url,
                                            const std::string& application_name,
                                            std::stop_token stop_token) {
  ASSIGN_OR_RETURN(ConnectionSettings settings, ParseUrl(url));
  return Open(std::move(settings), application_name, std::move(stop_token));
}

absl::StatusOr<Connection> Connection::Open(ConnectionSettings settings,
                                            const std::string& application_name,
                                            std::stop_token stop_token,
                                            Target target) {
  settings["target_session_attrs"] =
      target == Target::kPrimary ? "read-write" : "any";
  settings["client_encoding"] = "UTF8";
  settings["application_name"] = application_name;
  auto search = std::make_unique<PrimarySearch>(settings);
  absl::StatusOr<ConnectionHandle> primary = search->WaitForConnection();
  if (!primary.ok()) {
    return MakeUnavailableError(std::string(primary.status().message()));
  }
  PGconn* handle = primary->get();
  Connection connection(std::move(search), *std::move(primary),
                        std::move(stop_token));
  if (PQsetnonblocking(handle, 1) != 0) return connection.GetLastError();
  // Details of errors and notices may quote rows, which hold prompts.
  PQsetErrorVerbosity(handle, PQERRORS_TERSE);
  PQsetNoticeReceiver(handle, RecordWarning, connection.warning_.get());
  connection.set_deadline(Clock::now() + kSetupTimeout);
  ASSIGN_OR_RETURN(const std::vector<Result> results,
                   connection.RunScript(kDurabilitySettings));
  connection.requires_standby_ = results.back().GetRow(0).ReadString() == "on";
  connection.set_deadline(Clock::now() + kDefaultTimeout);
  return connection;
}

ConnectionSettings Connection::GetSettings() const {
  ConnectionSettings settings;
  CopyOptions({PQconninfo(connection_.get()), &PQconninfoFree}, settings);
  return settings;
}

absl::StatusOr<int64_t> Connection::ReadTimeline() {
  constexpr const char* kStatement = R"(
    SELECT CASE WHEN current_setting('transaction_read_only') = 'off' THEN
      ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint
    END)";
  ASSIGN_OR_RETURN(const Result result, Execute(kStatement));
  return result.GetRow(0).ReadInteger();
}

absl::StatusOr<Result> Connection::Execute(const std::string& statement,
                                           const Parameters& parameters) {
  std::vector<Oid> types;
  std::vector<const char*> values;
  std::vector<int> lengths;
  for (const auto& [type_oid, data] : parameters.values()) {
    types.push_back(type_oid);
    values.push_back(data ? data->data() : nullptr);
    lengths.push_back(data ? static_cast<int>(data->size()) : 0);
  }
  const std::vector<int> formats(types.size(), kBinaryFormat);
  ASSIGN_OR_RETURN(const std::string name, PrepareStatement(statement, types));
  std::vector<std::string> precondition_names;
  for (const std::string& precondition : preconditions_) {
    ASSIGN_OR_RETURN(precondition_names.emplace_back(),
                     PrepareStatement(precondition, {}));
  }
  if (lock_timeout_) {
    ASSIGN_OR_RETURN(
        precondition_names.emplace_back(),
        PrepareStatement(
            fmt::format("SELECT set_config('lock_timeout', '{}s', true)",
                        ToSeconds(*lock_timeout_)),
            {}));
  }
  std::string barrier_name;
  if (has_barrier_) {
    ASSIGN_OR_RETURN(barrier_name, PrepareStatement(kReplicationBarrier, {}));
  }
  const bool has_check = has_barrier_ && requires_standby_;
  std::string check_name;
  if (has_check) {
    ASSIGN_OR_RETURN(check_name, PrepareStatement(kStandbyListCheck, {}));
  }

  // The statements of a pipeline share one round trip, and those up to a
  // PQpipelineSync() share one transaction.
  PGconn* handle = connection_.get();
  const auto send_statement = [handle](const std::string& prepared_name) {
    return PQsendQueryPrepared(handle, prepared_name.c_str(), 0, nullptr,
                               nullptr, nullptr, kBinaryFormat) != 0;
  };
  const bool is_sent =
      PQenterPipelineMode(handle) != 0 &&
      std::ranges::all_of(precondition_names, send_statement) &&
      PQsendQueryPrepared(handle, name.c_str(), types.size(), values.data(),
                          lengths.data(), formats.data(), kBinaryFormat) != 0 &&
      (!has_barrier_ || send_statement(barrier_name)) &&
      PQpipelineSync(handle) != 0 &&
      (!has_check ||
       (send_statement(check_name) && PQpipelineSync(handle) != 0));
  if (!is_sent) return GetLastError();
  ASSIGN_OR_RETURN(std::vector<Result> results, ReadResults(has_check ? 2 : 1));
  if (has_check) {
    const Result& barrier = results[precondition_names.size() + 1];
    if (barrier.GetRowCount() == 0 || results.back().GetRowCount() == 0) {
      return MakeUnavailableError(
          "the commit has waited for no standby, because "
          "synchronous_standby_names is empty on a replicated ledger");
    }
    if (on_commit_) on_commit_(barrier.GetRow(0).ReadInteger());
  }
  return std::move(results[precondition_names.size()]);
}

absl::StatusOr<Result> Connection::ExecuteLocalRead(
    const std::string& statement, const Parameters& parameters) {
  const bool had_barrier = std::exchange(has_barrier_, false);
  absl::StatusOr<Result> result = Execute(statement, parameters);
  has_barrier_ = had_barrier;
  return result;
}

absl::StatusOr<std::string> Connection::PrepareStatement(
    const std::string& statement, std::span<const Oid> types) {
  const auto [entry, is_new] = statement_names_.try_emplace(
      statement, std::to_string(statement_names_.size()));
  const std::string& name = entry->second;
  if (!is_new) return name;
  if (PQsendPrepare(connection_.get(), name.c_str(), statement.c_str(),
                    types.size(), types.data()) == 0) {
    return GetLastError();
  }
  RETURN_IF_ERROR(ReadResults().status());
  return name;
}

absl::Status Connection::ExecuteScript(const std::string& statements) {
  return RunScript(statements).status();
}

absl::StatusOr<std::vector<Result>> Connection::RunScript(
    const std::string& statements) {
  if (PQsendQuery(connection_.get(), statements.c_str()) == 0) {
    return GetLastError();
  }
  return ReadResults();
}

bool IsStatementError(const absl::Status& status) {
  return status.GetPayload(kStatementErrorPayload).has_value();
}

bool IsLockTimeout(const absl::Status& status) {
  return status.GetPayload(kLockTimeoutPayload).has_value();
}

absl::Status MakeLockTimeoutError() {
  absl::Status error = MakeUnavailableError("another session holds a lock");
  error.SetPayload(kLockTimeoutPayload, absl::Cord());
  return error;
}

absl::Status Connection::GetLastError() const {
  return MakeUnavailableError(PQerrorMessage(connection_.get()));
}

absl::Status Connection::WaitForSocket(int16_t events) {
  pollfd socket{.fd = PQsocket(connection_.get()), .events = events};
  const TimePoint start_time = Clock::now();
  while (poll(&socket, 1, kPollTimeoutMs) <= 0) {
    if (Clock::now() >= deadline_ || stop_token_.stop_requested()) {
      return MakeUnavailableError("no reply before the deadline");
    }
    if (is_stale_ && is_stale_(Clock::now() - start_time))
      return MakeUnavailableError("another host has become the primary");
  }
  if (PQconsumeInput(connection_.get()) == 0) return GetLastError();
  return absl::OkStatus();
}

absl::Status Connection::WaitUntilResultIsReady() {
  for (int result; (result = PQflush(connection_.get())) != 0;) {
    if (result < 0) return GetLastError();
    RETURN_IF_ERROR(WaitForSocket(POLLIN | POLLOUT));
  }
  while (PQisBusy(connection_.get()) != 0) {
    RETURN_IF_ERROR(WaitForSocket(POLLIN));
  }
  return absl::OkStatus();
}

// Rows arrive before the commit, so only the end of all results is a success.
absl::StatusOr<std::vector<Result>> Connection::ReadResults(
    int transaction_count) {
  std::vector<Result> results;
  bool has_lock_timeout = false;
  while (true) {
    RETURN_IF_ERROR(WaitUntilResultIsReady());
    PGresult* handle = PQgetResult(connection_.get());
    if (handle == nullptr) {
      if (PQstatus(connection_.get()) != CONNECTION_OK) return GetLastError();
      if (PQpipelineStatus(connection_.get()) == PQ_PIPELINE_OFF) break;
      continue;  // The end of one statement of the pipeline.
    }
    Result result(handle);
    const ExecStatusType status = PQresultStatus(handle);
    if (status == PGRES_COMMAND_OK || status == PGRES_TUPLES_OK) {
      results.push_back(std::move(result));
    } else if (lock_timeout_ &&
               PQpipelineStatus(connection_.get()) != PQ_PIPELINE_OFF &&
               (status == PGRES_PIPELINE_ABORTED ||
                absl::NullSafeStringView(PQresultErrorField(
                    handle, PG_DIAG_SQLSTATE)) == kLockNotAvailableState)) {
      has_lock_timeout = true;  // The rest of the pipeline must be read.
    } else if (status != PGRES_PIPELINE_SYNC ||
               (--transaction_count == 0 &&
                PQexitPipelineMode(connection_.get()) == 0)) {
      absl::Status error = GetLastError();
      if (absl::NullSafeStringView(PQresultErrorField(
              handle, PG_DIAG_SEVERITY_NONLOCALIZED)) == "ERROR") {
        error.SetPayload(kStatementErrorPayload, absl::Cord());
      }
      return error;
    }
  }
  RETURN_IF_ERROR(*warning_);
  if (PQtransactionStatus(connection_.get()) != PQTRANS_IDLE) {
    return GetLastError();
  }
  if (has_lock_timeout) return MakeLockTimeoutError();
  return results;
}

}  // namespace moeserve::postgres
