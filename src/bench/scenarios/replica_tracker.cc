#include "bench/scenarios/replica_tracker.h"

#include <algorithm>

namespace moeserve::bench {

void ReplicaTracker::AddSnapshot(const ServerSnapshot& snapshot) {
  if (snapshot.status.is_null()) return;
  stats_.loading_server_count = 0;
  for (const json::value& block : GetJsonArray(snapshot.status, "/blocks")) {
    AddBlock(block, snapshot.time_s);
  }
  stats_.block_count = static_cast<int>(blocks_.size());
  ++snapshot_index_;
}

void ReplicaTracker::AddBlock(const json::value& status, double time_s) {
  Block& block = blocks_[BlockKey(GetJsonNumber(status, "/layer"),
                                  GetJsonNumber(status, "/first_expert"))];
  std::set<std::string> serving_hosts;
  int copy_count = 0;
  int loading_server_count = 0;
  bool has_warm_copy = false;
  for (const json::value& replica : GetJsonArray(status, "/replicas")) {
    const std::string host(GetJsonString(replica, "/host"));
    const std::string_view state = GetJsonString(replica, "/state");
    const bool is_serving = GetJsonNumber(replica, "/share") > 0;
    if (is_serving) serving_hosts.insert(host);
    if (state == "absent") continue;
    ++copy_count;
    has_warm_copy |= state == "warm";
    loading_server_count += is_serving && state == "loading";

    const auto [entry, is_first_load] =
        block.copies.try_emplace(host, Copy{time_s});
    Copy& copy = entry->second;
    stats_.copy_count += is_first_load;
    if (!is_first_load && copy.last_snapshot_index != snapshot_index_ - 1) {
      stats_.min_reload_interval_s =
          std::min(stats_.min_reload_interval_s, time_s - copy.load_time_s);
      copy.load_time_s = time_s;
    }
    copy.last_snapshot_index = snapshot_index_;
  }
  stats_.max_copy_count = std::max(stats_.max_copy_count, copy_count);
  stats_.loading_server_count += loading_server_count;
  if (has_warm_copy) stats_.premature_replica_count += loading_server_count;
  if (snapshot_index_ > 0 && serving_hosts != block.serving_hosts) {
    ++stats_.placement_change_counts[time_s];
  }
  block.serving_hosts = std::move(serving_hosts);
}

}  // namespace moeserve::bench
