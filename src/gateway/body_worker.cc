#include "gateway/body_worker.h"

#include <boost/asio/post.hpp>
#include <utility>

namespace moeserve {
namespace {

constexpr size_t kMaxInlineBodySize = size_t{1} << 10;
constexpr size_t kMaxOrdinaryBodySize = size_t{64} << 10;
constexpr size_t kMaxQueuedBytes = size_t{32} << 20;
constexpr size_t kMaxQueuedBytesPerTenant = size_t{4} << 20;

}  // namespace

bool BodyWorker::Submit(TenantId tenant_id, size_t body_size,
                        std::function<void()> work,
                        std::function<void()> on_done) {
  if (body_size <= kMaxInlineBodySize) {
    work();
    on_done();
    return true;
  }
  Queue& queue = queues_[body_size > kMaxOrdinaryBodySize];
  if (queue.byte_count >= kMaxQueuedBytes ||
      queue.tenant_byte_counts[tenant_id] >= kMaxQueuedBytesPerTenant) {
    return false;
  }
  queue.byte_count += body_size;
  queue.tenant_byte_counts[tenant_id] += body_size;
  const auto job = queue.jobs.insert(queue.jobs.end(),
                                     {std::move(work), std::move(on_done)});
  const auto finish_job = [&queue, job, tenant_id, body_size] {
    queue.byte_count -= body_size;
    queue.tenant_byte_counts[tenant_id] -= body_size;
    job->on_done();
    queue.jobs.erase(job);
  };
  queue.thread.Submit({.task_count = 1,
                       .run_task = [job](int /*task_index*/) { job->work(); },
                       .on_complete =
                           [this, finish_job](Duration) {
                             boost::asio::post(event_loop_, finish_job);
                           }});
  return true;
}

}  // namespace moeserve
