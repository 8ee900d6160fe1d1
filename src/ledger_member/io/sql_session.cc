#include "ledger_member/io/sql_session.h"

#include <poll.h>
#include <unistd.h>

#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_replace.h"
#include "base/status_macros.h"
#include "ledger_member/io/tasks.h"

namespace moeserve::ledger_member {

SqlSession::SqlSession(const MemberConfig& config, const Member& member,
                       Settings options)
    : options_(std::move(options)) {
  options_.merge(config.GetTlsOptions());
  options_.insert({{"host", member.host},
                   {"port", std::to_string(member.postgres_port)},
                   {"user", "postgres"},
                   {"password", config.passwords.at("postgres")}});
}

absl::StatusOr<std::vector<Row>> SqlSession::FetchRows(
    const std::string& statements) {
  auto rows = RunStatements(statements);
  if (!rows.ok()) connection_.reset();
  return rows;
}

absl::StatusOr<Row> SqlSession::FetchRow(const std::string& statement) {
  ASSIGN_OR_RETURN(std::vector<Row> rows, FetchRows(statement));
  if (rows.size() == 1) return std::move(rows[0]);
  return absl::InternalError(
      absl::StrCat("expected 1 row of ", statement, "; got ", rows.size()));
}

absl::Status SqlSession::Execute(const std::string& statements) {
  return FetchRows(statements).status();
}

absl::StatusOr<uint32_t> SqlSession::FetchReplayedTimeline(
    uint32_t latest_timeline) {
  if (replayed_timeline_ != latest_timeline) {
    SqlSession session(options_);
    session.options_["replication"] = "database";
    ASSIGN_OR_RETURN(const Row row, session.FetchRow("IDENTIFY_SYSTEM"));
    if (!absl::SimpleAtoi(row.at(1), &replayed_timeline_)) {
      return absl::InternalError("expected a timeline; got " + row[1]);
    }
  }
  return replayed_timeline_;
}

absl::Status SqlSession::SetMarker(const std::string& marker) {
  return Execute("SET application_name = " + QuoteLiteral(marker));
}

absl::Status SqlSession::EnsureConnected() {
  pollfd request{.fd = PQsocket(connection_.get()), .events = POLLRDHUP};
  if (connection_ && TEMP_FAILURE_RETRY(poll(&request, 1, 0)) == 0) {
    return absl::OkStatus();
  }
  absl::Status status = Connect();
  if (!status.ok()) connection_.reset();
  return status;
}

absl::Status SqlSession::Connect() {
  std::vector<const char*> names;
  std::vector<const char*> values;
  for (const auto& [name, value] : options_) {
    names.push_back(name.c_str());
    values.push_back(value.c_str());
  }
  names.push_back(nullptr);
  values.push_back(nullptr);
  connection_.reset(PQconnectStartParams(names.data(), values.data(), 0));
  if (PQstatus(connection_.get()) == CONNECTION_BAD) return GetLastError();
  PQsetNoticeProcessor(
      connection_.get(), [](void*, const char*) {}, nullptr);
  for (auto state = PGRES_POLLING_WRITING; state != PGRES_POLLING_OK;
       state = PQconnectPoll(connection_.get())) {
    if (state == PGRES_POLLING_FAILED) return GetLastError();
    RETURN_IF_ERROR(
        WaitForSocket(state == PGRES_POLLING_READING ? POLLIN : POLLOUT));
  }
  PQsetnonblocking(connection_.get(), 1);
  connect_time_ = GetBootTime();
  replayed_timeline_ = 0;
  return absl::OkStatus();
}

absl::StatusOr<std::vector<Row>> SqlSession::RunStatements(
    const std::string& statements) {
  if (!connection_) RETURN_IF_ERROR(Connect());
  PGconn* connection = connection_.get();
  if (PQsendQuery(connection, statements.c_str()) == 0) return GetLastError();
  while (PQflush(connection) == 1) RETURN_IF_ERROR(WaitForSocket(POLLOUT));
  std::vector<Row> rows;
  while (true) {
    while (PQisBusy(connection) != 0) {
      RETURN_IF_ERROR(WaitForSocket(POLLIN));
      if (PQconsumeInput(connection) == 0) return GetLastError();
    }
    const std::unique_ptr<PGresult, decltype(&PQclear)> result(
        PQgetResult(connection), PQclear);
    if (!result) return rows;
    const ExecStatusType status = PQresultStatus(result.get());
    if (status != PGRES_TUPLES_OK && status != PGRES_COMMAND_OK) {
      return GetLastError();
    }
    rows.assign(PQntuples(result.get()), {});
    for (int index = 0; index < std::ssize(rows); ++index) {
      for (int column = 0; column < PQnfields(result.get()); ++column) {
        rows[index].emplace_back(PQgetvalue(result.get(), index, column));
      }
    }
  }
}

absl::Status SqlSession::WaitForSocket(int16_t events) {
  pollfd request{.fd = PQsocket(connection_.get()), .events = events};
  const int timeout_ms = std::chrono::milliseconds(kRequestTimeout).count();
  if (TEMP_FAILURE_RETRY(poll(&request, 1, timeout_ms)) > 0) {
    return absl::OkStatus();
  }
  return absl::DeadlineExceededError(absl::StrCat(
      "PostgreSQL did not answer within ", kRequestTimeout.count(), " s"));
}

absl::Status SqlSession::GetLastError() const {
  return absl::UnavailableError(PQerrorMessage(connection_.get()));
}

std::string QuoteLiteral(const std::string& text) {
  return "E'" + absl::StrReplaceAll(text, {{"'", "''"}, {"\\", "\\\\"}}) + "'";
}

std::string DecodeBytes(const std::string& text) {
  size_t size = 0;
  const std::unique_ptr<unsigned char, decltype(&PQfreemem)> bytes(
      PQunescapeBytea(reinterpret_cast<const unsigned char*>(text.c_str()),
                      &size),
      PQfreemem);
  if (!bytes) throw std::bad_alloc();
  return {reinterpret_cast<const char*>(bytes.get()), size};
}

Settings ParseConnectionString(const std::string& text) {
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> options(
      PQconninfoParse(text.c_str(), nullptr), PQconninfoFree);
  Settings settings;
  for (const PQconninfoOption* option = options.get();
       option != nullptr && option->keyword != nullptr; ++option) {
    if (option->val != nullptr) settings[option->keyword] = option->val;
  }
  return settings;
}

}  // namespace moeserve::ledger_member
