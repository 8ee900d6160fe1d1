#ifndef MOESERVE_BENCH_REPORT_H_
#define MOESERVE_BENCH_REPORT_H_

#include "bench/run_result.h"

namespace moeserve::bench {

// Returns the report that `moeserve bench --json` prints.
json::object BuildReport(const RunResult& result);

// Returns the part of a report that describes one set of requests.
json::object DescribeRequests(const RequestTotals& totals, double seconds);

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_REPORT_H_
