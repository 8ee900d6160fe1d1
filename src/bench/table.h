#ifndef MOESERVE_BENCH_TABLE_H_
#define MOESERVE_BENCH_TABLE_H_

#include <string>

#include "base/json/json_fields.h"

namespace moeserve::bench {

// Formats a report for a terminal: one line for each scalar or small object,
// and columns for an array of objects. Shows only the first `tenants`, and
// omits `time_series` and `reports`.
std::string FormatTable(const json::object& report);

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_TABLE_H_
