#ifndef MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_EXPERT_CLIENT_H_
#define MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_EXPERT_CLIENT_H_

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "base/buffer.h"
#include "base/clock.h"
#include "base/priority.h"
#include "model/expert_row.h"

namespace moeserve {

inline constexpr int kMaxExpertBatchRowCount = 8192;

// Where the time of a call went. The rest of its latency is queueing.
struct ExpertCallTiming {
  // The latency of the answering call, less its time on the host.
  Duration network_time{};
  // Lost to block loads, and before the answering call was sent: no host was
  // usable, or the first one refused, stalled or failed.
  Duration load_time{};
  Duration retry_time{};    // The part of `load_time` before that call.
  Duration compute_time{};  // As in ExpertReplyHeader.
  int expert_count = 0;     // Distinct experts of the batch.
  int host_thread_count = 1;
  bool is_local = false;  // The host shares this machine's cores.
};

// The rows of one cohort at one layer, and their results.
struct ExpertBatch {
  int layer = 0;
  Priority priority = Priority::kUrgent;
  int row_count = 0;    // In [1, kMaxExpertBatchRowCount].
  SharedBuffer inputs;  // `row_count` ExpertInput records; never modified.
  // Filled by the client. The entry of a completed row never changes, so other
  // threads may read it while the remaining rows are in flight.
  std::vector<ExpertResult> results;
  std::vector<SharedBuffer> result_buffers;  // Own the memory of `results`.
  ExpertCallTiming timing;  // Of the reply that last completed rows.
  std::string late_host;    // The first whose call was late, if any.
};

// Calls experts on expert hosts. Use it only on its event loop.
class ExpertClient {
 public:
  // Handlers run on the event loop, never inside CallExperts().
  struct Handlers {
    // Reports each row exactly once, when its result is complete.
    std::function<void(std::span<const int> row_indices)> on_rows_complete;
    // The remaining rows missed the expert deadline. No handler runs
    // afterwards.
    std::function<void(const absl::Status&)> on_failure;
  };

  virtual ~ExpertClient() = default;

  // Routes, hedges and retries until every row has its result.
  virtual void CallExperts(std::shared_ptr<ExpertBatch> batch,
                           Handlers handlers) = 0;

  // Returns the shortest ping of a new connection to another machine, or zero.
  virtual Duration GetIdleRoundTripTime() const { return {}; }
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXPERT_CLIENT_EXPERT_CLIENT_H_
