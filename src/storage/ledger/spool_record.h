#ifndef MOESERVE_STORAGE_LEDGER_SPOOL_RECORD_H_
#define MOESERVE_STORAGE_LEDGER_SPOOL_RECORD_H_

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "storage/ledger/request_record.h"

namespace moeserve {

// What one ownership is known to have delivered. It holds no token ids, because
// a resume regenerates them, and a next turn brings them.
struct SpoolRecord {
  using Key = std::tuple<std::string, int, int64_t, int64_t>;

  bool operator==(const SpoolRecord&) const = default;

  // Identifies the ownership or claim.
  Key GetKey() const { return {request_id, epoch, lease_id, failed_claim_id}; }
  // Requires equal keys.
  bool IsNewerThan(const SpoolRecord& other) const {
    return std::tie(token_count, status) >
           std::tie(other.token_count, other.status);
  }

  std::string request_id;
  int64_t lease_id = 0;
  int epoch = 0;  // Before 0.8.0, 0 for a resume without an ownership.
  int token_count = 0;
  RequestStatus status = RequestStatus::kRunning;  // kRunning until settled.
  std::string error_code;                          // Stored up to 31 bytes.
  // If not 0, the record instead asks to undo this accept or takeover, whose
  // client got an error.
  int64_t failed_claim_id = 0;
  uint64_t token_hash = 0;  // From ExtendTokenHash(), or 0 if it is unknown.
};

// Returns the hash of an output that continues with `tokens`. That of an empty
// output is 0.
uint64_t ExtendTokenHash(uint64_t hash, std::span<const TokenId> tokens);

// A spool file is an array of encoded records, each with its own checksum. An
// unused one is all zeros.
inline constexpr size_t kSpoolRecordSize = 128;
using EncodedSpoolRecord = std::array<char, kSpoolRecordSize>;

struct SpoolContents {
  std::vector<SpoolRecord>
      records;  // The newest one of each ownership or claim.
  int corrupt_record_count = 0;
};

EncodedSpoolRecord EncodeSpoolRecord(const SpoolRecord& record);
SpoolContents ParseSpool(std::string_view bytes);

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_SPOOL_RECORD_H_
