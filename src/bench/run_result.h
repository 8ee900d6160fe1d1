#ifndef MOESERVE_BENCH_RUN_RESULT_H_
#define MOESERVE_BENCH_RUN_RESULT_H_

#include <string>
#include <vector>

#include "base/json/json_fields.h"
#include "bench/run_totals.h"

namespace moeserve::bench {

// Equal in all shards of a run.
struct RunSettings {
  std::string workload;
  uint64_t seed = 0;
  double rate = 0;  // Requests/s of a generated open-loop trace.
  std::vector<RateStep> rate_steps;  // Sorted by time.
  int concurrency = 0;               // Clients of a closed loop.
  int tenant_count = 0;
  Window window;
  // If positive, the load ends this long after the window, and running streams
  // are judged on the tokens that they have received.
  double overrun_s = 0;
  double gap_limit_ms = 50;
  double start_time = 0;  // Unix seconds.
  int shard_count = 1;
};
BOOST_DESCRIBE_STRUCT(RunSettings, (),
                      (workload, seed, rate, rate_steps, concurrency,
                       tenant_count, window, overrun_s, gap_limit_ms,
                       start_time, shard_count))

// The result of a run, or of some of its shards.
struct RunResult {
  RunSettings settings;
  std::vector<int> shard_indexes = {0};
  double server_cores = 0;  // 0 if unknown.
  bool was_stopped_early = false;
  RunTotals totals;
  double client_cpu_seconds = 0;
  std::vector<std::string> violations;    // The first few.
  std::vector<std::string> errors;        // The first few distinct ones.
  std::vector<std::string> check_errors;  // Why bills could not be checked.
  std::vector<Stall> stalls;              // Those of the first requests.
  std::vector<StreamSample> unverified_streams;  // For the merge to verify.
  // The tenants' /v1/usage totals. Empty if they were not read.
  std::vector<Usage> usage_before;
  std::vector<Usage> usage_after;
  // Expert calls that the hosts executed during the whole run.
  int64_t executed_call_count = 0;
  json::object server;  // From SummarizeServer().
};
BOOST_DESCRIBE_STRUCT(RunResult, (),
                      (settings, shard_indexes, server_cores, was_stopped_early,
                       totals, client_cpu_seconds, violations, errors,
                       check_errors, stalls, unverified_streams, usage_before,
                       usage_after, executed_call_count, server))

// Describes the violation of `record`, if any, unless `result` lists enough.
void ListViolation(const RequestRecord& record, RunResult& result);

// Adds the stalls of `record`, unless `result` lists enough.
void ListStalls(const RequestRecord& record, RunResult& result);

std::string FormatRunResult(const RunResult& result);
absl::StatusOr<RunResult> ParseRunResult(std::string_view text);

// Requires each shard of one run exactly once.
absl::StatusOr<RunResult> MergeRunResults(std::vector<RunResult> shards);

// Describes each tenant whose /v1/usage grew by something else than the sum of
// its requests' usage. Finds none until all shards are merged.
std::vector<std::string> CheckUsageTotals(const RunResult& result);

// The conditions on a run, beyond those on each request.
struct RunConditions {
  bool AreServiceLevelsMet() const {
    return has_enough_good_requests && is_p99_gap_within_limit &&
           are_all_tenants_served;
  }
  bool AreAllMet() const {
    return AreServiceLevelsMet() && is_long_enough && are_checks_complete &&
           violation_count == 0;
  }

  bool has_enough_good_requests = false;
  bool is_p99_gap_within_limit = false;
  bool are_all_tenants_served = false;
  bool is_long_enough = false;  // And no measured request is unfinished.
  bool are_checks_complete = false;
  int64_t violation_count = 0;
  double worst_tenant_good_fraction = 1;
};

RunConditions EvaluateConditions(const RunResult& result);

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_RUN_RESULT_H_
