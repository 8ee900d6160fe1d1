#ifndef MOESERVE_BENCH_RUN_H_
#define MOESERVE_BENCH_RUN_H_

#include <cmath>
#include <functional>
#include <string>
#include <vector>

#include "bench/load_generator.h"
#include "bench/process_stats.h"
#include "bench/run_result.h"
#include "bench/server_stats.h"
#include "bench/workload.h"

namespace moeserve::bench {

enum class RunMode {
  // Arrivals continue until every measured request has ended, so that those see
  // the full load. Then all requests finish, and all checks run.
  kComplete,
  // Like kComplete, but a run that misses the service levels stops as soon as
  // that is certain, and is not verified.
  kConfirmation,
  // Like kConfirmation, but disconnects just after the window, and is never
  // verified.
  kProbe,
};

struct RunOptions {
  // Identifies the run in its result. `start_time` is the earliest start if it
  // is set; the window and the gap limit also apply.
  RunSettings settings;
  int shard_index = 0;
  RunMode mode = RunMode::kComplete;
  ClientOptions client;  // Without the tokenizer, which the run loads.
  Routing routing = Routing::kRoundRobin;
  CoreSet client_cores;     // Empty keeps the affinity of the calling thread.
  double server_cores = 0;  // 0 reads the affinity of the server processes.
  double verify_fraction = 1;
  // If positive, the result keeps up to this many streams, unverified.
  int deferred_stream_count = 0;
  // For reading the bills. A dead gateway's requests settle within 30 s.
  Duration check_timeout = std::chrono::seconds(45);
  bool allows_late_bills = false;  // See FetchMissingUsage().
  // Makes a failure to read them part of the result, instead of an error.
  bool should_report_check_errors = false;
  // Requests that still run at this time after the window are disconnected.
  double disconnect_time_s = INFINITY;
  // If set, is called when the load is ready, which starts once it returns.
  std::function<absl::Status()> wait_for_start;
  // If set, receives a snapshot at this interval throughout the window.
  std::function<void(const ServerSnapshot&)> on_snapshot;
  double snapshot_interval_s = 1;
};

struct RunOutput {
  RunResult result;
  std::vector<RequestRecord> records;
};

// Sends `load`, checks the responses and summarizes them. Violations are part
// of the result; an error means that the run could not be made or checked.
absl::StatusOr<RunOutput> RunLoad(const Deployment& deployment, Load load,
                                  const RunOptions& options);

// Generates the open or closed loop that `options.settings` describes, and runs
// it.
absl::StatusOr<RunOutput> RunWorkload(const Deployment& deployment,
                                      const WorkloadOptions& workload_options,
                                      RunOptions options);

// Returns this shard's part of the open-loop trace of RunWorkload().
Trace GenerateRunTrace(const WorkloadOptions& workload_options,
                       const RunOptions& options);

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_RUN_H_
