#ifndef MOESERVE_STORAGE_LEDGER_LEDGER_CALLBACK_H_
#define MOESERVE_STORAGE_LEDGER_LEDGER_CALLBACK_H_

#include <functional>

#include "absl/status/statusor.h"

namespace moeserve {

// Receives the result of a call to RequestLog, RequestRecordReader or
// TenantAdmin. Their methods are used on one event loop, and none blocks or
// calls back before it returns. Callbacks run on the loop, and never after the
// callee's destruction. Unavailable means that the ledger did not answer within
// the timeout, or that a queue is full.
template <typename Value>
using LedgerCallback = std::function<void(absl::StatusOr<Value>)>;

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_LEDGER_CALLBACK_H_
