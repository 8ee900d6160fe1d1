#ifndef MOESERVE_BENCH_SCENARIOS_CORE_PARTITION_H_
#define MOESERVE_BENCH_SCENARIOS_CORE_PARTITION_H_

#include <vector>

#include "base/machine.h"

namespace moeserve::bench {

// The cores of one cluster and of its load generator.
struct CorePartition {
  friend bool operator==(const CorePartition&, const CorePartition&) = default;

  CoreSet server_cores;
  CoreSet client_cores;
};

// Divides `available_cores` into partitions of equal size, and leaves a
// remainder unused. The load generators divide `client_cores`, or take an
// eighth of each partition if that is empty. Sets overlap only if there are too
// few cores.
std::vector<CorePartition> PartitionCores(const CoreSet& available_cores,
                                          const CoreSet& client_cores,
                                          int partition_count);

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_SCENARIOS_CORE_PARTITION_H_
