#include "ledger_member/backup/wal_push.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>

#include "absl/strings/str_cat.h"
#include "base/catch_exceptions.h"
#include "base/file.h"
#include "ledger_member/io/files.h"
#include "ledger_member/io/tasks.h"

namespace moeserve::ledger_member {
namespace {

// For a slow repository, before the others receive later files.
constexpr std::chrono::seconds kHeadStart(2);
constexpr std::chrono::seconds kMaxReadAheadDuration(60);
constexpr std::chrono::milliseconds kReadAheadPollInterval(500);

using PushResults = std::vector<std::shared_future<bool>>;

bool TryPush(const PushFunction& push, int key, const std::string& name) {
  const absl::Status status = CatchExceptions([&] { return push(key, name); });
  if (!status.ok()) {
    spdlog::error("repo{} did not receive {}: {}", key, name,
                  std::string(status.message()));
  }
  return status.ok();
}

bool IsAnyPending(const PushResults& results) {
  return std::ranges::any_of(results, [](const auto& result) {
    return result.wait_for(Duration::zero()) != std::future_status::ready;
  });
}

bool HaveAllSucceeded(const PushResults& results) {
  return !IsAnyPending(results) &&
         std::ranges::all_of(results,
                             [](const auto& result) { return result.get(); });
}

// Returns once none is left and no push of `name` is pending, once all of
// those have succeeded, or after an error.
void PushLaterFiles(const PushFunction& push, int key,
                    const std::filesystem::path& wal_directory,
                    const std::string& name, const PushResults& results) {
  // It names the last file that was pushed ahead. No clone or backup copies
  // this directory.
  const std::filesystem::path progress_file = GetArchiveStatusFile(
      wal_directory, absl::StrCat("repo", key), "progress");
  std::string last_name = ReadFile(progress_file).value_or("");
  const TimePoint deadline = GetBootTime() + kMaxReadAheadDuration;
  while (true) {
    std::vector<std::string> names = ListReadyFiles(wal_directory);
    std::erase_if(names, [&](const std::string& later_name) {
      return later_name <= last_name || later_name == name;
    });
    for (const std::string& later_name : names) {
      if (GetBootTime() > deadline || HaveAllSucceeded(results) ||
          !TryPush(push, key, later_name) ||
          !ReplaceFileUnsynced(progress_file, later_name).ok()) {
        return;
      }
      last_name = later_name;
    }
    if (names.empty()) {
      if (!IsAnyPending(results)) return;
      SleepFor(kReadAheadPollInterval);
    }
  }
}

}  // namespace

bool PushToRepositories(const PushFunction& push, const std::vector<int>& keys,
                        const std::filesystem::path& wal_directory,
                        const std::string& name) {
  PushResults results;
  for (const int key : keys) {
    results.emplace_back(
        std::async(std::launch::async, TryPush, push, key, name));
  }
  const auto head_start_end = std::chrono::steady_clock::now() + kHeadStart;
  for (const auto& result : results) result.wait_until(head_start_end);
  std::vector<std::future<void>> read_aheads;
  read_aheads.reserve(keys.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    read_aheads.push_back(std::async(std::launch::async, [&, index, results] {
      if (results[index].get()) {
        PushLaterFiles(push, keys[index], wal_directory, name, results);
      }
    }));
  }
  for (std::future<void>& read_ahead : read_aheads) read_ahead.get();
  return HaveAllSucceeded(results);
}

}  // namespace moeserve::ledger_member
