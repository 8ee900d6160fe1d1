#ifndef MOESERVE_GATEWAY_BODY_SCHEDULER_H_
#define MOESERVE_GATEWAY_BODY_SCHEDULER_H_

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/priority.h"
#include "gateway/tenant_shares.h"
#include "net/http/exchange.h"

namespace moeserve {

// The parsing or formatting of one HTTP body.
struct BodyJob {
  Tenant tenant;
  size_t body_size = 0;
  bool precedes_first_token = false;
  bool is_slow = false;  // Whatever its size, it must leave the event loop.
  std::function<void()> work;
  // Returns how much of the time of `work` the tenant's quota pays for.
  std::function<Duration()> on_done;
  // Runs instead of both, or instead of `on_done` if `work` throws.
  std::function<void(const HttpResponse&)> on_refusal;
};

// Returns the CPU time that storing cached prompt tokens counts as.
Duration EstimateCachedTokenTime(const Tenant& tenant, int token_count);

// A weighted fair queue of jobs over tenants, by CPU time. The time of jobs
// that no quota pays for is a debt, which its tenant repays at a fixed fraction
// of a core. A small debt makes the tenant's jobs background work, and a large
// one holds them. Performs no I/O. See journal/design/gateway-fairness.md.
class BodyScheduler {
 public:
  // Returns true if `job` costs less than its transfer to a thread would.
  bool CanRunInline(const BodyJob& job, TimePoint now);

  bool HasCapacity(TenantId tenant_id) const;
  void AddJob(BodyJob job, TimePoint now);

  // Removes the job that the thread for `priority` runs next.
  std::optional<BodyJob> TakeJob(Priority priority, TimePoint now);

  // Frees the capacity of a job from TakeJob().
  void ReleaseJob(const BodyJob& job);

  // Removes the jobs that have been held for too long.
  std::vector<BodyJob> TakeExpiredJobs(TimePoint now);

  // Returns when a held job next becomes runnable or expires.
  std::optional<TimePoint> GetWakeTime(TimePoint now);

  void RecordCpuTime(const Tenant& tenant, Duration cpu_time, bool is_paid,
                     TimePoint now);

  // Returns for how much longer the tenant's jobs are held.
  Duration GetHoldTime(TenantId tenant_id, TimePoint now);

 private:
  struct Account {
    double virtual_time = 0;  // CPU seconds per unit of weight.
    TimePoint repayment_time;
  };

  struct QueuedJob {
    BodyJob job;
    TimePoint expiry_time;
  };

  Priority GetPriority(const BodyJob& job, TimePoint now);
  BodyJob PopJob(TenantId tenant_id);

  absl::flat_hash_map<TenantId, Account> accounts_;
  std::map<TenantId, std::deque<QueuedJob>> queues_;      // None is empty.
  TenantShares queued_bytes_{/*free_multiple=*/1.0 / 7};  // An eighth, alone.
  double virtual_time_ = 0;  // The highest at which a job has started.
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_BODY_SCHEDULER_H_
