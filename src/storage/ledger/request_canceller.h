#ifndef MOESERVE_STORAGE_LEDGER_REQUEST_CANCELLER_H_
#define MOESERVE_STORAGE_LEDGER_REQUEST_CANCELLER_H_

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "storage/ledger/cancel_policy.h"
#include "storage/ledger/request_write_batcher.h"

namespace moeserve {

// The part of Ledger that requests cancels and polls until their requests have
// ended. All cancels of a request share one poll, so repeats fill no queue.
class RequestCanceller {
 public:
  // `worker` must be destroyed together with the canceller. After `timeout`, a
  // cancel returns the record of its running request.
  RequestCanceller(postgres::Worker& worker, Duration timeout)
      : timeout_(timeout), cancels_(worker, CancelRequests) {}

  // As in RequestLog.
  void Cancel(const RequestReference& reference,
              const LedgerCallback<RequestRecord>& callback);

  // Call every 100 ms.
  void Tick();

 private:
  struct Waiter {
    TimePoint deadline;
    LedgerCallback<RequestRecord> callback;
  };

  void ContinueCancel(const RequestReference& reference, CancelPolicy policy,
                      const absl::StatusOr<RequestRecord>& record);

  const Duration timeout_;
  RequestWriteBatcher<CancelItem> cancels_;
  // By request id. None is empty.
  absl::flat_hash_map<std::string, std::deque<Waiter>> waiters_;
  std::vector<std::function<void()>> retries_;  // Run at the next tick.
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_REQUEST_CANCELLER_H_
