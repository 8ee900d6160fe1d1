#ifndef MOESERVE_BENCH_SCENARIOS_REPLICA_TRACKER_H_
#define MOESERVE_BENCH_SCENARIOS_REPLICA_TRACKER_H_

#include <cmath>
#include <map>
#include <string>
#include <utility>

#include "bench/server_stats.h"

namespace moeserve::bench {

// What a series of snapshots shows of the blocks' replicas.
struct ReplicaStats {
  int max_copy_count = 0;  // Of one block, warm or loading.
  // The shortest time between two loads of one block on one host.
  double min_reload_interval_s = INFINITY;
  // Observations of a replica that takes calls while it loads, although its
  // block has a warm one.
  int premature_replica_count = 0;
  // Changes to the set of hosts that take a block's calls, by snapshot time.
  std::map<double, int> placement_change_counts;
  // Replicas that take calls and are loading, in the latest snapshot.
  int loading_server_count = 0;
  int block_count = 0;
  int copy_count = 0;  // Distinct pairs of a block and a host that has held it.
};

class ReplicaTracker {
 public:
  // Snapshots must be in time order.
  void AddSnapshot(const ServerSnapshot& snapshot);

  const ReplicaStats& stats() const { return stats_; }

 private:
  using BlockKey = std::pair<int, int>;  // Layer and first expert.

  struct Copy {
    double load_time_s = 0;
    int last_snapshot_index = 0;  // In which it was present.
  };

  struct Block {
    std::map<std::string, Copy> copies;  // By host.
    std::set<std::string> serving_hosts;
  };

  void AddBlock(const json::value& status, double time_s);

  std::map<BlockKey, Block> blocks_;
  int snapshot_index_ = 0;
  ReplicaStats stats_;
};

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_SCENARIOS_REPLICA_TRACKER_H_
