#ifndef MOESERVE_BENCH_RECORD_TESTING_H_
#define MOESERVE_BENCH_RECORD_TESTING_H_

#include "bench/request_record.h"

namespace moeserve::bench {

// Returns a completed request whose tokens are evenly spaced.
RequestRecord BuildRecord(double arrival_s, double first_token_s, double gap_s,
                          int token_count = 10);

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_RECORD_TESTING_H_
