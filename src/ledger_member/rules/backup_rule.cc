#include "ledger_member/rules/backup_rule.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "base/status_macros.h"

namespace moeserve::ledger_member {
namespace {

constexpr const char* kFullBackupCount = "2";
constexpr size_t kSegmentsPerDirectory = 256;

// The schedule expires nothing in such a repository. It adds only incremental
// backups, which no retention option counts, so the operator's own commands
// expire nothing earlier either.
bool IsManagedManually(const Repository& repository) {
  return repository.key != 1 && repository.has_manual_backup;
}

}  // namespace

const Backup* Repository::FindLatestBackup(const History& history) const {
  const Backup* latest = nullptr;
  for (const Backup& backup : backups) {
    if (history.ContainsPosition(backup.timeline, backup.stop_lsn)) {
      latest = &backup;
    }
  }
  return latest;
}

std::string SelectBackupType(const Repository& repository,
                             const History& history, bool has_gap,
                             int64_t unix_time) {
  const bool is_manual = IsManagedManually(repository);
  const char* daily_type = is_manual ? "incr" : "diff";
  bool has_weekly_backup = false;
  bool has_daily_backup = false;
  for (const Backup& backup : repository.backups) {
    const int64_t age_seconds = unix_time - backup.start_time;
    has_weekly_backup |= backup.type == "full" && age_seconds < 7 * kDaySeconds;
    has_daily_backup |=
        age_seconds < kDaySeconds && (is_manual || backup.type != "incr") &&
        history.ContainsPosition(backup.timeline, backup.stop_lsn);
  }
  if (!is_manual && !has_weekly_backup) return "full";
  if (has_daily_backup && !has_gap &&
      !history.HasRestoreOrLoss(
          repository.FindLatestBackup(history)->timeline)) {
    return "";
  }
  return daily_type;
}

BackupSource BackupSourceSelector::SelectSource(const std::string& name,
                                                const Reports& reports,
                                                TimePoint now) {
  const auto standby =
      std::ranges::find(reports, State::kStandby, &Report::state);
  const auto primary =
      std::ranges::find(reports, State::kPrimary, &Report::state);
  if (standby != reports.end() || primary == reports.end() ||
      primary->name != name) {
    lone_primary_start_time_.reset();
    return standby != reports.end() && standby->name == name
               ? BackupSource::kStandby
               : BackupSource::kNone;
  }
  lone_primary_start_time_ = lone_primary_start_time_.value_or(now);
  return now - *lone_primary_start_time_ >= kMaxTimeWithoutStandby
             ? BackupSource::kPrimary
             : BackupSource::kNone;
}

std::vector<std::string> ListBackupArguments(const Repository& repository,
                                             const std::string& backup_type,
                                             const BackupOptions& options) {
  const std::string name =
      absl::StrCat("repo", repository.key, "-retention-full");
  return {"backup", absl::StrCat("--repo=", repository.key),
          "--type=" + backup_type,
          absl::StrCat("--annotation=", kScheduledAnnotation, "=y"),
          IsManagedManually(repository)
              ? "--no-expire-auto"
              : absl::StrCat("--", name, "=",
                             options.contains(name) ? options.at(name)
                                                    : kFullBackupCount)};
}

RepositorySelection SelectWritableRepositories(
    const std::vector<Repository>& repositories, uint64_t system_id,
    const std::function<bool()>& has_tenants) {
  RepositorySelection selection;
  std::vector<Repository> own_repositories;
  bool has_unreadable = false;
  for (const Repository& repository : repositories) {
    if (repository.system_id == system_id) {
      own_repositories.push_back(repository);
    } else if (repository.system_id != 0) {
      selection.errors.push_back(
          absl::StrCat("repo", repository.key, " belongs to another ledger"));
      continue;
    }
    has_unreadable |= !repository.error.empty();
    if (repository.error.empty()) selection.writable.push_back(repository);
  }
  const bool has_foreign = !selection.errors.empty();
  const bool is_unknown = has_unreadable && own_repositories.empty();
  if (selection.writable.size() != own_repositories.size() &&
      (has_foreign || (is_unknown && !has_tenants()))) {
    selection.errors.emplace_back(
        "empty repositories get no backup, because another repository may hold "
        "a ledger to restore");
    selection.writable = std::move(own_repositories);
  }
  return selection;
}

absl::StatusOr<std::string> GapFinder::FindMissingFile(
    int repository_key, const ListFunction& list_directory,
    const Backup& backup, const History& history,
    const std::string& end_segment, const std::string& conflicting_segment) {
  std::vector<std::string> names;
  if (history.timeline() != backup.timeline) {
    std::string history_file = FormatHistoryFileName(history.timeline());
    ASSIGN_OR_RETURN(names, list_directory(""));
    if (std::ranges::count(names, history_file) == 0) return history_file;
  }
  std::string listed_directory;
  for (uint64_t number = GetSegmentNumber(backup.first_segment);
       number < GetSegmentNumber(end_segment); ++number) {
    std::string segment = history.FormatSegment(number);
    if (segment == conflicting_segment) return segment;
    const std::string directory = segment.substr(0, 16);
    if (complete_directories_.contains({repository_key, directory})) continue;
    if (listed_directory != directory) {
      listed_directory = directory;
      ASSIGN_OR_RETURN(names, list_directory(directory));
    }
    if (std::ranges::count(names, segment) == 0) return segment;
    if (names.size() == kSegmentsPerDirectory) {
      complete_directories_.emplace(repository_key, directory);
    }
  }
  return "";
}

}  // namespace moeserve::ledger_member
