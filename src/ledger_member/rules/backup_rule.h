#ifndef MOESERVE_LEDGER_MEMBER_RULES_BACKUP_RULE_H_
#define MOESERVE_LEDGER_MEMBER_RULES_BACKUP_RULE_H_

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"
#include "base/clock.h"
#include "ledger_member/rules/election_rule.h"
#include "ledger_member/rules/wal_history.h"

namespace moeserve::ledger_member {

// Decides which base backup is due, who takes it, and whether it expires older
// ones.

inline constexpr int64_t kDaySeconds = 86400;
// The key that tells the schedule's backups from manual ones.
inline constexpr const char* kScheduledAnnotation = "scheduled";

// pgBackRest's configuration.
using BackupOptions = std::map<std::string, std::string>;

struct Backup {
  std::string label;
  std::string type;
  int64_t start_time = 0;  // In seconds, rounded down, like the next.
  int64_t stop_time = 0;
  std::string first_segment;
  uint32_t timeline = 0;
  Lsn stop_lsn = 0;
};

struct Repository {
  // Returns the newest backup from which `history` can be replayed, or null.
  const Backup* FindLatestBackup(const History& history) const;

  int key = 0;
  std::string error;            // Why it cannot be read.
  std::vector<Backup> backups;  // The oldest first.
  std::string archive_id;
  std::string last_segment;
  uint64_t system_id = 0;  // Of the ledger that it belongs to, if any.
  bool has_manual_backup = false;
  bool has_timed_out = false;
};

// Returns the type of the backup that is due, or "". A gap or a restore needs
// no full one, which would expire older backups.
std::string SelectBackupType(const Repository& repository,
                             const History& history, bool has_gap,
                             int64_t unix_time);

enum class BackupSource : uint8_t { kNone, kStandby, kPrimary };

// Selects the member that takes the backups: the first standby, or the primary
// once it has had no standby for kMaxTimeWithoutStandby.
class BackupSourceSelector {
 public:
  // Longer than the creation of a ledger, a failover or a member's restart.
  static constexpr std::chrono::seconds kMaxTimeWithoutStandby{30};

  // Returns kNone unless it is the member `name`.
  BackupSource SelectSource(const std::string& name, const Reports& reports,
                            TimePoint now);

 private:
  std::optional<TimePoint> lone_primary_start_time_;
};

// The default retention is no part of `options`, where manual backups would
// apply it too.
std::vector<std::string> ListBackupArguments(const Repository& repository,
                                             const std::string& backup_type,
                                             const BackupOptions& options);

struct RepositorySelection {
  std::vector<Repository> writable;
  std::vector<std::string> errors;
};

// The empty ledger of replaced hosts must not claim an empty repository before
// a restore. So an empty one counts only if no other belongs to another ledger,
// or without tenants, may.
RepositorySelection SelectWritableRepositories(
    const std::vector<Repository>& repositories, uint64_t system_id,
    const std::function<bool()>& has_tenants);

// Lists a complete directory only once, since a day has up to 300,000 segments.
class GapFinder {
 public:
  // Returns the segments of a directory of the archive, or for "", the names in
  // its top directory.
  using ListFunction = std::function<absl::StatusOr<std::vector<std::string>>(
      const std::string& directory)>;

  // Returns a file that the replay from `backup` up to `end_segment`,
  // exclusive, lacks, or "".
  absl::StatusOr<std::string> FindMissingFile(
      int repository_key, const ListFunction& list_directory,
      const Backup& backup, const History& history,
      const std::string& end_segment, const std::string& conflicting_segment);

 private:
  std::set<std::pair<int, std::string>> complete_directories_;
};

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_RULES_BACKUP_RULE_H_
