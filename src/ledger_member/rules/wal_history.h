#ifndef MOESERVE_LEDGER_MEMBER_RULES_WAL_HISTORY_H_
#define MOESERVE_LEDGER_MEMBER_RULES_WAL_HISTORY_H_

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "ledger_member/rules/election_rule.h"

namespace moeserve::ledger_member {

// The names of WAL files, and which of them make up a timeline.

inline constexpr Lsn kWalSegmentBytes = 16 << 20;
inline constexpr size_t kSegmentNameSize = 24;
// In a history file. Also of an accepted loss.
inline constexpr const char* kFailoverReason = "no recovery target specified";
// In a history file, before the entry of a timeline that ended with a loss.
// PostgreSQL writes at most two newlines in a row.
inline constexpr std::string_view kLossMark = "\n\n\n";

// These return 0 for malformed text.
uint64_t ParseHex(std::string_view text);
Lsn ParseLsn(std::string_view text);
uint32_t GetTimeline(std::string_view file_name);
uint64_t GetSegmentNumber(std::string_view segment);

std::string FormatLsn(Lsn lsn);
std::string FormatHistoryFileName(uint32_t timeline);
bool IsSegmentName(std::string_view name);
bool IsHistoryFileName(std::string_view name);

struct HistoryEntry {
  uint32_t timeline = 0;
  Lsn lsn = 0;  // Where it ended, as listed.
  // A recovery that stops before its target timeline begins still lists that
  // timeline, and then a later entry has a lower LSN. This is the lowest.
  Lsn switch_point = 0;
  std::string reason;
  bool has_loss_mark = false;
};

class History {
 public:
  // `content` is that of the history file. Timeline 1 has none.
  explicit History(uint32_t timeline, std::string content = "");

  // Returns the first switch point from `min_timeline` on that was an accepted
  // loss.
  std::optional<Lsn> FindLossLsn(uint32_t min_timeline) const;
  // Returns whether a timeline from `min_timeline` on ended otherwise than by a
  // failover.
  bool HasRestoreOrLoss(uint32_t min_timeline) const;
  Lsn GetStartLsn() const;
  bool ContainsPosition(uint32_t timeline, Lsn lsn) const;
  // The segment in which a timeline ends belongs to the next one, which has a
  // copy of it.
  bool ContainsSegment(std::string_view segment) const;
  std::string FormatSegment(uint64_t number) const;

  uint32_t timeline() const { return timeline_; }
  const std::string& content() const { return content_; }
  // One for each ancestor, the oldest first.
  const std::vector<HistoryEntry>& entries() const { return entries_; }

 private:
  uint32_t timeline_;
  std::string content_;
  std::vector<HistoryEntry> entries_;
};

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_RULES_WAL_HISTORY_H_
