#ifndef MOESERVE_STORAGE_POSTGRES_PRIMARY_SEARCH_H_
#define MOESERVE_STORAGE_POSTGRES_PRIMARY_SEARCH_H_

#include <libpq-fe.h>

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "absl/status/statusor.h"

namespace moeserve::postgres {

using ConnectionHandle = std::unique_ptr<PGconn, decltype(&PQfinish)>;

// libpq's connection parameters, by keyword.
using ConnectionSettings = std::map<std::string, std::string>;

// Returns the settings of each host. A list of another length, such as one port
// for all hosts, is left to libpq.
std::vector<ConnectionSettings> SplitByHost(ConnectionSettings settings);

// Connects to all hosts of a connection string at once. libpq alone tries them
// in order, so a lost host would delay every connection by `connect_timeout`.
// A host whose thread cannot be created is tried by the constructor itself.
// The destructor waits for the attempts that are still running.
class PrimarySearch {
 public:
  explicit PrimarySearch(const ConnectionSettings& settings);

  // Returns the first connection that succeeds, or Unavailable with the errors
  // of all hosts. Call it once.
  absl::StatusOr<ConnectionHandle> WaitForConnection();

  bool HasRunningAttempt();

 private:
  void ConnectToHost(const ConnectionSettings& settings);

  std::mutex mutex_;
  std::condition_variable attempt_finished_;
  ConnectionHandle connection_{nullptr, &PQfinish};
  bool has_succeeded_ = false;
  size_t host_count_ = 0;
  size_t finished_attempt_count_ = 0;
  std::vector<std::string> errors_;
  std::vector<std::jthread> threads_;
};

}  // namespace moeserve::postgres

#endif  // MOESERVE_STORAGE_POSTGRES_PRIMARY_SEARCH_H_
