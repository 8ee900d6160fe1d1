#ifndef MOESERVE_GATEWAY_BODY_WORKER_H_
#define MOESERVE_GATEWAY_BODY_WORKER_H_

#include <array>
#include <boost/asio/io_context.hpp>
#include <functional>
#include <list>

#include "absl/container/flat_hash_map.h"
#include "base/task_pool.h"
#include "storage/ledger/tenant.h"

namespace moeserve {

// Parses and tokenizes request bodies where they delay no token. Small bodies
// are handled inline. Ordinary and very large ones have a thread each, so the
// large ones delay only each other. Use it only on `event_loop`.
class BodyWorker {
 public:
  explicit BodyWorker(boost::asio::io_context& event_loop)
      : event_loop_(event_loop) {}

  // Runs `work` on any thread and then `on_done` on the event loop, where both
  // are destroyed. Returns false, and runs neither, if the queue or the
  // tenant's part of it is full.
  bool Submit(TenantId tenant_id, size_t body_size, std::function<void()> work,
              std::function<void()> on_done);

 private:
  struct Job {
    std::function<void()> work;
    std::function<void()> on_done;
  };

  struct Queue {
    size_t byte_count = 0;
    absl::flat_hash_map<TenantId, size_t> tenant_byte_counts;
    std::list<Job> jobs;
    TaskPool thread{1, "parser"};
  };

  boost::asio::io_context& event_loop_;
  std::array<Queue, 2> queues_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_BODY_WORKER_H_
