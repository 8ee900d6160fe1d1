#ifndef MOESERVE_STORAGE_LEDGER_RESUME_WINDOW_QUEUE_H_
#define MOESERVE_STORAGE_LEDGER_RESUME_WINDOW_QUEUE_H_

#include <deque>
#include <map>
#include <string>

#include "base/clock.h"
#include "storage/ledger/request_record.h"
#include "storage/postgres/worker.h"

namespace moeserve {

// The part of Ledger that restarts the resume window of requests whose resumes
// the quota has refused. However many refusals there are, it writes at most two
// statements a second, each with a bounded number of items per tenant. See
// journal/bugs/api/quota-debt-outlasts-resume-window.md.
class ResumeWindowQueue {
 public:
  // `worker` must be destroyed together with the queue.
  explicit ResumeWindowQueue(postgres::Worker& worker) : worker_(worker) {}

  // As in Ledger::RestartResumeWindow().
  void AddRequest(const RequestQuery& query, Duration retry_delay);

  // Call every 100 ms.
  void Tick(TimePoint now);

 private:
  struct Item {
    TenantId tenant_id = 0;
    std::string id;
    std::string idempotency_hash;  // Empty unless `id` is.
    double retry_delay_seconds = 0;
  };

  postgres::Worker& worker_;
  std::map<TenantId, std::deque<Item>> items_;  // None is empty.
  TimePoint write_time_;  // The earliest time of the next statement.
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_RESUME_WINDOW_QUEUE_H_
