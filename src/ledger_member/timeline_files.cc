#include "ledger_member/timeline_files.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <array>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/match.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "base/crypto.h"
#include "base/file.h"
#include "ledger_member/backup/repository.h"
#include "ledger_member/io/etcd_client.h"
#include "ledger_member/io/files.h"

namespace moeserve::ledger_member {
namespace {

// The highest number that was reserved.
constexpr const char* kTimelineKey = "timeline";
// The repositories matter if etcd has lost data, and must not prevent a
// failover.
constexpr std::chrono::seconds kReservationTimeout(3);

Invocation BuildPostgresInvocation(const MemberConfig& config,
                                   CommandLine command) {
  command[0] = config.postgres_directory / command[0];
  return {std::move(command), {{"LC_ALL", "C"}}};
}

// Returns the latest timeline that has reached the data files.
absl::StatusOr<uint32_t> ReadControlTimeline(const MemberConfig& config) {
  ASSIGN_OR_RETURN(const std::string output,
                   ReadProgramOutput(BuildPostgresInvocation(
                       config, {"pg_controldata", config.GetDataDirectory()})));
  uint32_t timeline = 0;
  for (const absl::string_view line : absl::StrSplit(output, '\n')) {
    const std::pair<std::string, std::string> field = absl::StrSplit(line, ':');
    if (field.first.ends_with("'s TimeLineID") ||
        field.first.ends_with("loc's timeline")) {
      timeline = std::max<uint32_t>(timeline, std::stoul(field.second));
    }
  }
  if (timeline > 0) return timeline;
  return absl::InternalError("pg_controldata printed no timeline: " + output);
}

absl::StatusOr<bool> HasPageHeader(const fs::path& segment_path) {
  ASSIGN_OR_RETURN(const File segment, File::Open(segment_path, O_RDONLY));
  uint16_t magic = 0;
  const absl::Status status =
      segment.ReadAt(0, std::as_writable_bytes(std::span(&magic, 1)));
  if (!status.ok() && !absl::IsDataLoss(status)) return status;
  return magic != 0;
}

absl::Status WriteHistoryFile(const fs::path& wal_directory, uint32_t timeline,
                              const std::string& content) {
  return WriteFileAtomically(wal_directory / FormatHistoryFileName(timeline),
                             content, 0600);
}

}  // namespace

absl::StatusOr<bool> HasWalRecord(const MemberConfig& config, uint32_t timeline,
                                  Lsn lsn) {
  // pg_waldump reads the segment size from any file of its directory, and fails
  // on one that is only preallocated.
  std::vector<fs::path> paths;
  for (const std::string& name : ListFileNames(config.GetWalDirectory())) {
    if (!IsSegmentName(name) || GetTimeline(name) != timeline) continue;
    const fs::path path = config.GetWalDirectory() / name;
    ASSIGN_OR_RETURN(const bool has_header, HasPageHeader(path));
    if (has_header) paths.push_back(path);
  }
  if (paths.empty()) return false;
  const fs::path directory =
      fs::temp_directory_path() / ("moeserve-" + GenerateRandomHex(16));
  fs::create_directory(directory);
  const absl::Cleanup remove_directory = [&] { fs::remove_all(directory); };
  for (const fs::path& path : paths) {
    fs::create_symlink(path, directory / path.filename());
  }
  ASSIGN_OR_RETURN(const ProgramResult result,
                   CaptureProgram(BuildPostgresInvocation(
                       config, {"pg_waldump", "--path=" + directory.string(),
                                absl::StrCat("--timeline=", timeline),
                                "--start=" + FormatLsn(lsn), "--limit=1"})));
  if (result.exit_code == 0) return true;
  for (const char* text : {"could not find file", "error in WAL record",
                           "could not find a valid record"}) {
    if (absl::StrContains(result.error_output, text)) return false;
  }
  return absl::InternalError("pg_waldump failed: " + result.error_output);
}

absl::Status RemoveUnreachedTimelines(const MemberConfig& config) {
  ASSIGN_OR_RETURN(const uint32_t control_timeline,
                   ReadControlTimeline(config));
  while (true) {
    ASSIGN_OR_RETURN(const History history,
                     ReadLatestHistory(config.GetWalDirectory()));
    if (history.timeline() <= control_timeline) return absl::OkStatus();
    if (!history.entries().empty()) {
      ASSIGN_OR_RETURN(const bool has_record,
                       HasWalRecord(config, history.timeline(),
                                    history.entries().back().lsn));
      if (has_record) return absl::OkStatus();
    }
    const std::string name = FormatHistoryFileName(history.timeline());
    spdlog::info("removing {}: this member has no WAL of that timeline", name);
    fs::remove(config.GetWalDirectory() / name);
  }
}

absl::Status ReserveTimeline(const MemberConfig& config, bool may_lose_data) {
  if (!config.HasBackups()) return absl::OkStatus();
  if (may_lose_data)
    RETURN_IF_ERROR(MarkAcceptedLoss(config.GetWalDirectory()));
  uint32_t archived_timeline = 0;
  const auto repositories = FetchRepositories(config, kReservationTimeout);
  if (!repositories.ok()) {
    spdlog::warn("choosing a timeline without the backup repositories: {}",
                 std::string(repositories.status().message()));
  }
  for (const Repository& repository :
       repositories.value_or(std::vector<Repository>())) {
    archived_timeline =
        std::max(archived_timeline, GetTimeline(repository.last_segment));
  }
  return SkipUsedTimelines(config, config.GetWalDirectory(), archived_timeline);
}

absl::Status SkipUsedTimelines(const MemberConfig& config,
                               const fs::path& wal_directory,
                               uint32_t archived_timeline) {
  ASSIGN_OR_RETURN(const History history, ReadLatestHistory(wal_directory));
  const uint32_t reserved_timeline =
      std::stoul("0" + ReadKey(config, kTimelineKey));
  const uint32_t used_timeline =
      std::max({history.timeline(), archived_timeline, reserved_timeline});
  WriteKey(config, kTimelineKey, std::to_string(used_timeline + 1));
  for (uint32_t timeline = history.timeline() + 1; timeline <= used_timeline;
       ++timeline) {
    RETURN_IF_ERROR(
        CreateEmptyFile(wal_directory / FormatHistoryFileName(timeline)));
  }
  return absl::OkStatus();
}

absl::Status MarkAcceptedLoss(const fs::path& wal_directory) {
  ASSIGN_OR_RETURN(const History history, ReadLatestHistory(wal_directory));
  return WriteHistoryFile(wal_directory, history.timeline(),
                          history.content() + std::string(kLossMark));
}

absl::Status MarkLastSwitchAsLoss(const fs::path& wal_directory) {
  ASSIGN_OR_RETURN(const History history, ReadLatestHistory(wal_directory));
  std::string content = history.content();
  // The content ends with a newline. If there is no other, npos + 1 is 0.
  content.insert(content.rfind('\n', content.size() - 2) + 1, kLossMark);
  return WriteHistoryFile(wal_directory, history.timeline(), content);
}

absl::Status MarkLastSwitchAsRestore(const fs::path& wal_directory,
                                     const std::string& target_time) {
  ASSIGN_OR_RETURN(const History history, ReadLatestHistory(wal_directory));
  absl::string_view content = history.content();
  if (!absl::ConsumeSuffix(&content, absl::StrCat(kFailoverReason, "\n"))) {
    return absl::OkStatus();
  }
  return WriteHistoryFile(wal_directory, history.timeline(),
                          absl::StrCat(content, "before ", target_time, "\n"));
}

}  // namespace moeserve::ledger_member
