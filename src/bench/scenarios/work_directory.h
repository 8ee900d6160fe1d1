#ifndef MOESERVE_BENCH_SCENARIOS_WORK_DIRECTORY_H_
#define MOESERVE_BENCH_SCENARIOS_WORK_DIRECTORY_H_

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <csignal>
#include <filesystem>
#include <memory>
#include <thread>

#include "absl/status/statusor.h"

namespace moeserve::bench {

// A temporary directory that is removed on destruction, and also when SIGINT or
// SIGTERM ends the process, because it holds gigabytes of weights.
class WorkDirectory {
 public:
  static absl::StatusOr<std::unique_ptr<WorkDirectory>> Create();

  explicit WorkDirectory(std::filesystem::path path);
  ~WorkDirectory();

  const std::filesystem::path& path() const { return path_; }

 private:
  void Remove() const;

  const std::filesystem::path path_;
  boost::asio::io_context event_loop_;
  boost::asio::signal_set signals_{event_loop_, SIGINT, SIGTERM};
  std::thread thread_;
};

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_SCENARIOS_WORK_DIRECTORY_H_
