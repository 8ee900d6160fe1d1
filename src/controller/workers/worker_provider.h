#ifndef MOESERVE_CONTROLLER_WORKERS_WORKER_PROVIDER_H_
#define MOESERVE_CONTROLLER_WORKERS_WORKER_PROVIDER_H_

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "base/clock.h"

namespace moeserve {

enum class WorkerAction { kStart, kStop };

// Returns the result of a start or stop, or nothing while it is in progress.
// Destroying it cancels the operation.
using WorkerOperation = std::function<std::optional<absl::Status>()>;

// Begins to start or stop a machine, without blocking. Both actions must be
// idempotent, and may succeed before they have taken effect.
using WorkerProvider =
    std::function<WorkerOperation(WorkerAction, const std::string& machine)>;

// A worker is a machine with one orchestrator and one expert host.
struct WorkerOptions {
  // The Member.machine of each worker that `provider` can start and stop.
  std::vector<std::string> machines;
  WorkerProvider provider;
  int min_count = 2;
  // How far a rising demand is extrapolated.
  Duration start_time = std::chrono::seconds(60);
  // For an operation and its effect.
  Duration operation_timeout = std::chrono::seconds(180);
  // The time for which a worker must have been surplus before it drains.
  Duration stop_delay = std::chrono::seconds(120);
  // Streams that remain after it fail over.
  Duration drain_timeout = std::chrono::minutes(10);
};

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_WORKERS_WORKER_PROVIDER_H_
