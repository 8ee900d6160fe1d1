#include "storage/postgres/primary_search.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "base/catch_exceptions.h"

namespace moeserve::postgres {

std::vector<ConnectionSettings> SplitByHost(ConnectionSettings settings) {
  std::map<std::string, std::vector<std::string>> lists;
  for (const char* keyword : {"host", "hostaddr", "port"}) {
    lists[keyword] = absl::StrSplit(settings[keyword], ',');
  }
  std::vector<ConnectionSettings> hosts(
      std::max(lists["host"].size(), lists["hostaddr"].size()), settings);
  for (const auto& [keyword, values] : lists) {
    if (values.size() != hosts.size()) continue;
    for (size_t index = 0; index < hosts.size(); ++index) {
      hosts[index][keyword] = values[index];
    }
  }
  return hosts;
}

PrimarySearch::PrimarySearch(const ConnectionSettings& settings) {
  for (const ConnectionSettings& host : SplitByHost(settings)) {
    ++host_count_;
    const auto connect = [this, host] { ConnectToHost(host); };
    if (!CatchExceptions([&] { threads_.emplace_back(connect); }).ok()) {
      connect();
    }
  }
}

absl::StatusOr<ConnectionHandle> PrimarySearch::WaitForConnection() {
  std::unique_lock lock(mutex_);
  attempt_finished_.wait(
      lock, [this] { return has_succeeded_ || errors_.size() == host_count_; });
  if (has_succeeded_) return std::move(connection_);
  return absl::UnavailableError(absl::StrJoin(errors_, " "));
}

bool PrimarySearch::HasRunningAttempt() {
  const std::lock_guard lock(mutex_);
  return finished_attempt_count_ < host_count_;
}

void PrimarySearch::ConnectToHost(const ConnectionSettings& settings) {
  std::vector<const char*> keywords;
  std::vector<const char*> values;
  for (const auto& [keyword, value] : settings) {
    keywords.push_back(keyword.c_str());
    values.push_back(value.c_str());
  }
  keywords.push_back(nullptr);
  values.push_back(nullptr);
  ConnectionHandle connection(
      PQconnectdbParams(keywords.data(), values.data(), /*expand_dbname=*/0),
      &PQfinish);

  const std::lock_guard lock(mutex_);
  ++finished_attempt_count_;
  if (PQstatus(connection.get()) != CONNECTION_OK) {
    errors_.emplace_back(PQerrorMessage(connection.get()));
  } else if (!std::exchange(has_succeeded_, true)) {
    connection_ = std::move(connection);
  }
  attempt_finished_.notify_one();
}

}  // namespace moeserve::postgres
