#ifndef MOESERVE_CONTROLLER_PLACEMENT_ROLLOUT_H_
#define MOESERVE_CONTROLLER_PLACEMENT_ROLLOUT_H_

#include <map>
#include <string>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "base/clock.h"
#include "controller/placement/expert_tracker.h"
#include "controller/placement/placement.h"
#include "protocol/cluster/cluster.pb.h"

namespace moeserve {

// Moves the published placement to a target, layer by layer. A layer switches
// when its new replicas hold the blocks that are in use. Performs no I/O.
//
// A block is neither prewarmed nor released within an idle timeout of its last
// load on that host, so directives never make a host load a block repeatedly.
// Unless the move is urgent, a block is prewarmed only just after a call. An
// older one would have to inherit its idle time, and could then expire and be
// loaded again within an idle timeout.
class Rollout {
 public:
  using Directives = std::map<std::string, wire::HostDirective>;  // By host.

  // `tracker` must outlive the rollout.
  Rollout(const BlockLayout& layout, const ExpertTracker& tracker);

  // `is_urgent` means that a host is leaving, so its copies are about to go.
  void SetTarget(const Placement& target, TimePoint now,
                 bool is_urgent = false);
  // Publishes `placement` without a transition.
  void Adopt(const Placement& placement, TimePoint now);

  // While set, blocks of listed replicas are released like those of unlisted
  // copies: a few seconds after their last call, not an idle timeout.
  void set_releases_early(bool releases_early) {
    releases_early_ = releases_early;
  }

  // Switches the layers that are ready, and those that the hosts in
  // `live_hosts` cannot serve otherwise.
  Directives Advance(const absl::flat_hash_set<std::string>& live_hosts,
                     TimePoint now);

  const Placement& published() const { return published_; }
  const Placement& target() const { return target_; }
  bool is_urgent() const { return is_urgent_; }
  bool is_in_progress() const { return published_ != target_; }

 private:
  // Returns the blocks that `replica` lacks among those called since `time`.
  ExpertMask GetMissingBlocks(int layer, const Replica& replica, TimePoint time,
                              TimePoint now) const;
  TimePoint GetActivityHorizon(const Replica& replica, TimePoint now) const;
  void SwitchLayer(int layer,
                   const absl::flat_hash_set<std::string>& live_hosts,
                   TimePoint now);
  void AddPrewarms(int layer, TimePoint now, Directives& directives) const;
  void AddRetentions(int layer, TimePoint now, Directives& directives) const;
  void AddReleases(int layer, TimePoint now, Directives& directives) const;

  BlockLayout layout_;
  const ExpertTracker& tracker_;
  bool releases_early_ = false;
  bool is_urgent_ = false;
  Placement published_;
  Placement target_;
  std::vector<TimePoint> change_times_;  // Of each layer's target or replicas.
};

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_PLACEMENT_ROLLOUT_H_
