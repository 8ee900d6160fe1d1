#include "ledger_member/backup/backup_status.h"

#include "ledger_member/io/files.h"
#include "ledger_member/io/server_processes.h"

namespace moeserve::ledger_member {
namespace {

constexpr const char* kBackupStatusFile = "backup-status.json";
// The other members check while this one takes a backup.
constexpr int kMaxCheckAgeSeconds = 120;

}  // namespace

absl::Status WriteBackupStatus(const MemberConfig& config, int64_t backup_time,
                               bool has_gap) {
  return ReplaceFileUnsynced(
      config.state_directory / kBackupStatusFile,
      json::serialize(json::object{{"check_time", GetUnixTime()},
                                   {"backup_time", backup_time},
                                   {"has_gap", has_gap}}));
}

json::object ReadBackupStatus(const MemberConfig& config) {
  // A power loss may leave it empty.
  const json::value status =
      ReadJsonFile(config.state_directory / kBackupStatusFile)
          .value_or(json::value());
  const auto get_age_seconds = [&](const char* path) {
    return std::max<int64_t>(GetUnixTime() - GetJsonNumber(status, path), 0);
  };
  const json::value* has_gap = FindJson(status, "/has_gap");
  const std::vector<std::string> names =
      ListReadyFiles(config.GetWalDirectory());
  int64_t delay_seconds = 0;
  // A stopped server updates no status file.
  if (!names.empty() && !ListServerProcesses(config).empty()) {
    delay_seconds = GetFileAgeSeconds(
        GetArchiveStatusFile(config.GetWalDirectory(), names[0], "ready"));
  }
  return {
      {"age_seconds", get_age_seconds("/backup_time")},
      {"archive_delay_seconds", delay_seconds},
      {"has_gap", has_gap != nullptr && *has_gap == true &&
                      get_age_seconds("/check_time") < kMaxCheckAgeSeconds}};
}

}  // namespace moeserve::ledger_member
