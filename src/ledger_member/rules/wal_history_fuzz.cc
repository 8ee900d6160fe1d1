#include <cstdint>

#include "ledger_member/rules/wal_history.h"

namespace moeserve::ledger_member {

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string text(reinterpret_cast<const char*>(data), size);
  const History history(GetTimeline(text), text);
  history.HasRestoreOrLoss(1);
  history.ContainsPosition(1, ParseLsn(text));
  history.ContainsSegment(text);
  IsHistoryFileName(text);
  return 0;
}

}  // namespace moeserve::ledger_member
