#include "ledger_member/rules/sizing_rule.h"

#include <algorithm>

#include "absl/strings/str_cat.h"

namespace moeserve::ledger_member {
namespace {

// These suffice for 5,000 requests/s; see journal/design/ledger-throughput.md.
constexpr uint64_t kMaxSharedBufferBytes = uint64_t{4} << 30;
constexpr uint64_t kMaxCheckpointWalBytes = uint64_t{16} << 30;

std::string FormatMegabytes(uint64_t byte_count) {
  return absl::StrCat(byte_count >> 20, "MB");
}

}  // namespace

std::map<std::string, std::string> ComputeSizeParameters(uint64_t memory_bytes,
                                                         uint64_t disk_bytes) {
  const uint64_t wal_bytes = std::min(disk_bytes / 4, kMaxCheckpointWalBytes);
  return {
      // A gateway and a controller may share the host.
      {"shared_buffers",
       FormatMegabytes(std::min(memory_bytes / 6, kMaxSharedBufferBytes))},
      {"max_wal_size", FormatMegabytes(wal_bytes)},
      // A larger database takes longer to clone, and the clone must then replay
      // the WAL of that time while the primary retains more.
      {"max_slot_wal_keep_size",
       FormatMegabytes(std::max(disk_bytes / 8, wal_bytes))}};
}

}  // namespace moeserve::ledger_member
