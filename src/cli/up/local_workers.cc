#include "cli/up/local_workers.h"

#include <fmt/format.h>

#include <vector>

#include "absl/strings/str_replace.h"
#include "base/status_macros.h"

namespace moeserve {
namespace {

constexpr int kInitialWorkerCount = 2;
constexpr double kProcessStartSeconds = 1;
constexpr double kProcessStartTimeoutSeconds = 60;

}  // namespace

std::string GetWorkerName(int index) { return fmt::format("worker-{}", index); }

std::map<std::string, std::string> GetLocalWorkerFlags(
    const ClusterOptions& options, const DataDirectory& directory) {
  std::vector<std::string> names(options.orchestrators.count);
  for (int index = 0; index < std::ssize(names); ++index) {
    names[index] = GetWorkerName(index);
  }
  const std::string quoted_file =
      fmt::format("'{}'/\"$1\"",
                  absl::StrReplaceAll(directory.GetWorkerDirectory().string(),
                                      {{"'", "'\\''"}}));
  const double delay = options.worker_start_seconds;
  return {{"--workers", fmt::format("{}", fmt::join(names, ","))},
          {"--worker-start-command",
           fmt::format("sleep {} && touch {}", delay, quoted_file)},
          {"--worker-stop-command", "rm -f " + quoted_file},
          {"--worker-start-time", fmt::to_string(delay + kProcessStartSeconds)},
          {"--worker-command-timeout",
           fmt::to_string(delay + kProcessStartTimeoutSeconds)}};
}

absl::Status EnableInitialWorkers(
    const std::filesystem::path& worker_directory) {
  std::filesystem::remove_all(worker_directory);
  std::filesystem::create_directory(worker_directory);
  for (int index = 0; index < kInitialWorkerCount; ++index) {
    RETURN_IF_ERROR(
        WriteFileAtomically(worker_directory / GetWorkerName(index), "", 0600));
  }
  return absl::OkStatus();
}

bool IsWorkerEnabled(const std::filesystem::path& worker_directory, int index) {
  std::error_code error;
  return std::filesystem::exists(worker_directory / GetWorkerName(index),
                                 error);
}

}  // namespace moeserve
