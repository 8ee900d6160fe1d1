#include "ledger_member/rules/wal_history.h"

#include <algorithm>
#include <charconv>
#include <limits>
#include <utility>

#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_split.h"

namespace moeserve::ledger_member {
namespace {

constexpr uint64_t kSegmentsPerLog = (uint64_t{1} << 32) / kWalSegmentBytes;

size_t CountLeadingHexDigits(std::string_view text) {
  return std::min(text.find_first_not_of("0123456789ABCDEF"), text.size());
}

uint64_t ParseNameField(std::string_view name, size_t index) {
  return ParseHex(name.substr(std::min(8 * index, name.size()), 8));
}

}  // namespace

uint64_t ParseHex(std::string_view text) {
  uint64_t value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value, 16);
  return value;
}

Lsn ParseLsn(std::string_view text) {
  const size_t index = text.find('/');
  if (index == std::string_view::npos) return 0;
  return ParseHex(text.substr(0, index)) << 32 |
         ParseHex(text.substr(index + 1));
}

uint32_t GetTimeline(std::string_view file_name) {
  return ParseNameField(file_name, 0);
}

uint64_t GetSegmentNumber(std::string_view segment) {
  return ParseNameField(segment, 1) * kSegmentsPerLog +
         ParseNameField(segment, 2);
}

std::string FormatLsn(Lsn lsn) {
  return absl::StrFormat("%X/%X", lsn >> 32, lsn & 0xFFFFFFFF);
}

std::string FormatHistoryFileName(uint32_t timeline) {
  return absl::StrFormat("%08X.history", timeline);
}

bool IsSegmentName(std::string_view name) {
  return name.size() == kSegmentNameSize &&
         CountLeadingHexDigits(name) == kSegmentNameSize;
}

bool IsHistoryFileName(std::string_view name) {
  return CountLeadingHexDigits(name) == 8 && name.substr(8) == ".history";
}

History::History(uint32_t timeline, std::string content)
    : timeline_(timeline), content_(std::move(content)) {
  for (const absl::string_view line : absl::StrSplit(content_, '\n')) {
    const std::vector<std::string> fields =
        absl::StrSplit(line, absl::MaxSplits('\t', 2));
    HistoryEntry entry;
    if (fields.size() < 3 || !absl::SimpleAtoi(fields[0], &entry.timeline)) {
      continue;
    }
    entry.lsn = ParseLsn(fields[1]);
    entry.reason = fields[2];
    entry.has_loss_mark =
        std::string_view(content_.data(), line.data()).ends_with(kLossMark);
    entries_.push_back(std::move(entry));
  }
  Lsn lowest_lsn = std::numeric_limits<Lsn>::max();
  for (size_t index = entries_.size(); index-- > 0;) {
    lowest_lsn = std::min(lowest_lsn, entries_[index].lsn);
    entries_[index].switch_point = lowest_lsn;
  }
}

std::optional<Lsn> History::FindLossLsn(uint32_t min_timeline) const {
  for (const HistoryEntry& entry : entries_) {
    if (entry.has_loss_mark && entry.timeline >= min_timeline &&
        entry.switch_point == entry.lsn) {
      return entry.lsn;
    }
  }
  return std::nullopt;
}

bool History::HasRestoreOrLoss(uint32_t min_timeline) const {
  return FindLossLsn(min_timeline) ||
         std::ranges::any_of(entries_, [&](const HistoryEntry& entry) {
           return entry.timeline >= min_timeline &&
                  entry.reason != kFailoverReason;
         });
}

Lsn History::GetStartLsn() const {
  return entries_.empty() ? 0 : entries_.back().switch_point;
}

bool History::ContainsPosition(uint32_t timeline, Lsn lsn) const {
  return timeline == timeline_ ||
         std::ranges::any_of(entries_, [&](const HistoryEntry& entry) {
           return entry.timeline == timeline && lsn <= entry.switch_point;
         });
}

bool History::ContainsSegment(std::string_view segment) const {
  return FormatSegment(GetSegmentNumber(segment)) == segment;
}

std::string History::FormatSegment(uint64_t number) const {
  const auto ancestor =
      std::ranges::find_if(entries_, [&](const HistoryEntry& entry) {
        return number < entry.switch_point / kWalSegmentBytes;
      });
  return absl::StrFormat(
      "%08X%08X%08X",
      ancestor == entries_.end() ? timeline_ : ancestor->timeline,
      number / kSegmentsPerLog, number % kSegmentsPerLog);
}

}  // namespace moeserve::ledger_member
