#include "gateway/body_worker.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <utility>

#include "base/catch_exceptions.h"
#include "gateway/http_responses.h"
#include "gateway/request_errors.h"

namespace moeserve {

BodyWorker::WorkResult BodyWorker::RunWork(const BodyJob& job) {
  const Duration start_time = GetThreadCpuTime();
  absl::Status status = CatchExceptions(job.work);
  return {std::move(status), GetThreadCpuTime() - start_time};
}

void BodyWorker::Submit(BodyJob job) {
  const TimePoint now = Clock::now();
  if (scheduler_.CanRunInline(job, now)) return FinishJob(job, RunWork(job));
  if (!scheduler_.HasCapacity(job.tenant.id)) {
    return job.on_refusal(MakeErrorResponse(MakeParserQueueError()));
  }
  scheduler_.AddJob(std::move(job), now);
  DispatchJobs();
}

void BodyWorker::SendResponse(const HttpCall& call, size_t body_size,
                              std::function<HttpResponse()> make_response) {
  const auto response = std::make_shared<HttpResponse>();
  const auto send = std::bind_front(&HttpExchange::SendResponse, call.exchange);
  Submit({.tenant = call.tenant,
          .body_size = body_size,
          .work =
              [response, make_response = std::move(make_response)] {
                *response = make_response();
              },
          .on_done =
              [response, send] {
                send(*response);
                return Duration::zero();
              },
          .on_refusal = send});
}

void BodyWorker::DispatchJobs() {
  const TimePoint now = Clock::now();
  for (Thread& thread : threads_) {
    if (thread.running_job) continue;
    thread.running_job = scheduler_.TakeJob(thread.priority, now);
    if (thread.running_job) StartJob(thread);
  }
  for (const BodyJob& job : scheduler_.TakeExpiredJobs(now)) {
    job.on_refusal(
        MakeErrorResponse(MakeParserTimeError(job.tenant), {},
                          scheduler_.GetHoldTime(job.tenant.id, now)));
  }
  if (const std::optional<TimePoint> wake_time = scheduler_.GetWakeTime(now)) {
    wake_timer_.expires_at(*wake_time);
    wake_timer_.async_wait([this](boost::system::error_code error) {
      if (!error) DispatchJobs();
    });
  }
}

void BodyWorker::StartJob(Thread& thread) {
  const auto run_task = [this, &thread](int /*task_index*/) {
    const WorkResult result = RunWork(*thread.running_job);
    boost::asio::post(event_loop_, [this, &thread, result] {
      scheduler_.ReleaseJob(*thread.running_job);
      FinishJob(*thread.running_job, result);
      thread.running_job.reset();
      DispatchJobs();
    });
  };
  thread.pool.Submit({.task_count = 1, .run_task = run_task});
}

void BodyWorker::FinishJob(const BodyJob& job, const WorkResult& result) {
  if (!result.status.ok()) job.on_refusal(MakeJsonResponse(result.status));
  const Duration paid_time = result.status.ok()
                                 ? std::min(job.on_done(), result.cpu_time)
                                 : Duration::zero();
  scheduler_.RecordCpuTime(job.tenant, paid_time, /*is_paid=*/true,
                           Clock::now());
  ChargeCpuTime(job.tenant, result.cpu_time - paid_time);
}

}  // namespace moeserve
