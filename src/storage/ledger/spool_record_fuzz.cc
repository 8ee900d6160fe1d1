#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <string>

#include "model/checksum.h"
#include "storage/ledger/spool_record.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using moeserve::kSpoolRecordSize;
  std::string bytes(reinterpret_cast<const char*>(data), size);
  moeserve::ParseSpool(bytes);

  // With valid checksums, the input reaches the checks of the fields.
  for (size_t offset = 0; offset + kSpoolRecordSize <= size;
       offset += kSpoolRecordSize) {
    const uint64_t checksum =
        moeserve::ComputeChecksum(std::string_view(bytes)
                                      .substr(offset, kSpoolRecordSize)
                                      .substr(sizeof(uint64_t)));
    std::memcpy(&bytes[offset], &checksum, sizeof(checksum));
  }
  const auto records = moeserve::ParseSpool(bytes).records;
  std::string compacted;
  for (const auto& record : records) {
    compacted.append(moeserve::EncodeSpoolRecord(record).data(),
                     kSpoolRecordSize);
  }
  if (moeserve::ParseSpool(compacted).records != records) std::abort();
  return 0;
}
