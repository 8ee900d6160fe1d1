#ifndef MOESERVE_LEDGER_MEMBER_TIMELINE_FILES_H_
#define MOESERVE_LEDGER_MEMBER_TIMELINE_FILES_H_

#include <string>

#include "ledger_member/io/member_config.h"
#include "ledger_member/rules/wal_history.h"

namespace moeserve::ledger_member {

// Edits PostgreSQL's timeline history files.

// Returns whether a WAL record of `timeline` starts at or after `lsn`.
absl::StatusOr<bool> HasWalRecord(const MemberConfig& config, uint32_t timeline,
                                  Lsn lsn);

// Removes the history files of later timelines of which this member has no WAL.
// Requires that PostgreSQL is stopped.
//
// A standby fetches them even if it has diverged. At its next start, PostgreSQL
// would then exit, or replay the diverged WAL and report its end as a position
// on the later timeline.
absl::Status RemoveUnreachedTimelines(const MemberConfig& config);

// Precedes each promotion, and keeps it from reusing the number of a timeline
// that may be in a backup repository. PostgreSQL takes the first number for
// which it has no history file. It lacks those of timelines that were abandoned
// by a restore, an accepted loss, or a primary that nobody followed.
absl::Status ReserveTimeline(const MemberConfig& config, bool may_lose_data);

// Reserves the next number, and writes an empty history file for each one to be
// skipped. Standbys fetch those too.
absl::Status SkipUsedTimelines(const MemberConfig& config,
                               const fs::path& wal_directory,
                               uint32_t archived_timeline);

// Tells a restore that confirmed commits may follow the next switch point.
// PostgreSQL copies the parent's history file into the new one, byte for byte.
absl::Status MarkAcceptedLoss(const fs::path& wal_directory);

// These two are for a restore, and require that the latest history file is not
// archived yet.

// Like MarkAcceptedLoss(). A restore reads the parent's history file from the
// archive.
absl::Status MarkLastSwitchAsLoss(const fs::path& wal_directory);
// A time during a failover is replayed without a target, so PostgreSQL gives
// the reason of a failover.
absl::Status MarkLastSwitchAsRestore(const fs::path& wal_directory,
                                     const std::string& target_time);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_TIMELINE_FILES_H_
