#ifndef MOESERVE_GATEWAY_BODY_WORKER_H_
#define MOESERVE_GATEWAY_BODY_WORKER_H_

#include <array>
#include <boost/asio/io_context.hpp>
#include <optional>

#include "base/task_pool.h"
#include "base/timer.h"
#include "gateway/body_scheduler.h"
#include "gateway/router.h"

namespace moeserve {

// Runs BodyJobs where they delay no token, in the order of a BodyScheduler.
// Each priority has a thread, so a background job delays no urgent one. Use it
// only on `event_loop`, and destroy it only when that has stopped.
class BodyWorker {
 public:
  explicit BodyWorker(boost::asio::io_context& event_loop)
      : event_loop_(event_loop), wake_timer_(event_loop) {}

  // Runs `job.work` on any thread. The callbacks run, possibly before this
  // returns, on the event loop, where `job` is destroyed.
  void Submit(BodyJob job);

  // Answers `call`, which no quota pays for, with the result of
  // `make_response`, which runs on any thread.
  void SendResponse(const HttpCall& call, size_t body_size,
                    std::function<HttpResponse()> make_response);

  // True while the tenant's jobs wait for its limit of CPU time.
  bool IsOverCpuLimit(TenantId tenant_id) {
    return scheduler_.GetHoldTime(tenant_id, Clock::now()) > Duration::zero();
  }

  // Counts work outside a job, which no quota pays for.
  void ChargeCpuTime(const Tenant& tenant, Duration cpu_time) {
    scheduler_.RecordCpuTime(tenant, cpu_time, /*is_paid=*/false, Clock::now());
  }

 private:
  struct WorkResult {
    absl::Status status;
    Duration cpu_time;
  };

  struct Thread {
    Priority priority;
    std::optional<BodyJob> running_job;
    TaskPool pool{1, "parser"};
  };

  static WorkResult RunWork(const BodyJob& job);
  void DispatchJobs();
  void StartJob(Thread& thread);
  void FinishJob(const BodyJob& job, const WorkResult& result);

  boost::asio::io_context& event_loop_;
  Timer wake_timer_;
  BodyScheduler scheduler_;
  std::array<Thread, 2> threads_{
      {{Priority::kUrgent}, {Priority::kBackground}}};
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_BODY_WORKER_H_
