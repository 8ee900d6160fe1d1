#include "storage/ledger/spool_record.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <map>
#include <optional>

#include "model/checksum.h"

namespace moeserve {
namespace {

// Spool format 1. Integers are little-endian, and text is padded with NUL.
struct SpoolRecordLayout {
  uint64_t checksum;  // XXH3 of the other fields.
  int64_t lease_id;
  int64_t failed_claim_id;
  int32_t epoch;
  int32_t token_count;
  // Unless the id reaches it, SpoolRecord::token_hash is in the last 8 bytes.
  std::array<char, 64> request_id;
  uint8_t status;  // A RequestStatus.
  std::array<char, 31> error_code;
};
static_assert(sizeof(SpoolRecordLayout) == kSpoolRecordSize);

constexpr size_t kTokenHashOffset = 56;

// Keeps the ledger's integer arithmetic on a count from overflowing.
constexpr int kMaxSpooledTokenCount = 1 << 24;

uint64_t ComputeRecordChecksum(const SpoolRecordLayout& layout) {
  return ComputeChecksum(
      std::as_bytes(std::span(&layout, 1)).subspan(sizeof(layout.checksum)));
}

std::string ReadPaddedText(std::span<const char> field) {
  return {field.begin(), std::ranges::find(field, '\0')};
}

std::optional<SpoolRecord> DecodeSpoolRecord(std::string_view bytes) {
  if (bytes.size() != kSpoolRecordSize) return std::nullopt;
  SpoolRecordLayout layout;
  std::memcpy(&layout, bytes.data(), sizeof(layout));
  SpoolRecord record{.request_id = ReadPaddedText(layout.request_id),
                     .lease_id = layout.lease_id,
                     .epoch = layout.epoch,
                     .token_count = layout.token_count,
                     .status = static_cast<RequestStatus>(layout.status),
                     .error_code = ReadPaddedText(layout.error_code),
                     .failed_claim_id = layout.failed_claim_id};
  if (layout.checksum != ComputeRecordChecksum(layout) ||
      !IsValidRequestId(record.request_id) || record.token_count < 0 ||
      record.token_count > kMaxSpooledTokenCount ||
      record.status > RequestStatus::kFailed) {
    return std::nullopt;
  }
  if (record.request_id.size() < kTokenHashOffset) {
    std::memcpy(&record.token_hash, &layout.request_id[kTokenHashOffset],
                sizeof(record.token_hash));
  }
  return record;
}

}  // namespace

uint64_t ExtendTokenHash(uint64_t hash, std::span<const TokenId> tokens) {
  for (const TokenId token : tokens) {
    const std::array<uint64_t, 2> input = {hash, static_cast<uint64_t>(token)};
    hash = ComputeChecksum(std::as_bytes(std::span(input)));
  }
  return hash;
}

EncodedSpoolRecord EncodeSpoolRecord(const SpoolRecord& record) {
  SpoolRecordLayout layout{.lease_id = record.lease_id,
                           .failed_claim_id = record.failed_claim_id,
                           .epoch = record.epoch,
                           .token_count = record.token_count,
                           .status = static_cast<uint8_t>(record.status)};
  record.request_id.copy(layout.request_id.data(), layout.request_id.size());
  if (record.request_id.size() < kTokenHashOffset) {
    std::memcpy(&layout.request_id[kTokenHashOffset], &record.token_hash,
                sizeof(record.token_hash));
  }
  record.error_code.copy(layout.error_code.data(), layout.error_code.size());
  layout.checksum = ComputeRecordChecksum(layout);
  return std::bit_cast<EncodedSpoolRecord>(layout);
}

SpoolContents ParseSpool(std::string_view bytes) {
  static constexpr EncodedSpoolRecord kUnused{};
  SpoolContents contents;
  std::map<SpoolRecord::Key, SpoolRecord> newest_records;
  for (size_t offset = 0; offset < bytes.size(); offset += kSpoolRecordSize) {
    const std::string_view encoded = bytes.substr(offset, kSpoolRecordSize);
    if (encoded == std::string_view(kUnused.data(), kUnused.size())) continue;
    const std::optional<SpoolRecord> record = DecodeSpoolRecord(encoded);
    if (!record) {
      ++contents.corrupt_record_count;
      continue;
    }
    SpoolRecord& newest = newest_records[record->GetKey()];
    if (!newest.IsNewerThan(*record)) newest = *record;
  }
  for (auto& [key, record] : newest_records) {
    contents.records.push_back(std::move(record));
  }
  return contents;
}

}  // namespace moeserve
