#ifndef MOESERVE_CONTROLLER_PLACEMENT_EXPERT_TRACKER_H_
#define MOESERVE_CONTROLLER_PLACEMENT_EXPERT_TRACKER_H_

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "controller/placement/placement.h"
#include "protocol/cluster/cluster.pb.h"

namespace moeserve {

// The time of some event for each expert of a layer.
class ExpertTimes {
 public:
  ExpertTimes() { times_.fill(TimePoint::min()); }

  void Record(ExpertMask experts, TimePoint time);
  // Returns the experts whose last event was after `time`.
  ExpertMask GetExpertsAfter(TimePoint time) const;

 private:
  std::array<TimePoint, kMaxExpertCount> times_;
  TimePoint latest_time_ = TimePoint::min();
};

// Follows which experts are called, and where they are resident, from the
// reports of the expert hosts. Performs no I/O.
class ExpertTracker {
 public:
  struct HostLayer {
    ExpertMask resident = 0;
    ExpertMask loading = 0;
    std::array<uint64_t, kMaxExpertCount> call_counts{};
    uint64_t requested_expert_count = 0;
    ExpertTimes call_times;
    ExpertTimes load_times;  // When each became resident, at the latest.
  };

  struct Host {
    Duration idle_timeout{};
    std::vector<HostLayer> layers;
    // The rate of the fastest burst of loads, or zero. A failover is such a
    // burst, and the mean would include single loads that wait on latency.
    double load_bytes_per_second = 0;
    // The totals at the start of the current burst.
    double burst_start_bytes = 0;
    double burst_start_seconds = 0;
    // Calls before the first report have an unknown time.
    bool has_baseline = false;
  };

  struct Layer {
    ExpertValues call_rates{};  // Calls per second, over a few seconds.
    // Of the whole layer, over a longer time. A call counts as 1, and a read of
    // an expert's weights as kWeightStreamingRowCount.
    double work_rate = 0;
    ExpertTimes call_times;
  };

  explicit ExpertTracker(const BlockLayout& layout);

  // The host sent `report` at `now - delay`.
  void RecordReport(const std::string& address,
                    const wire::ExpertHostReport& report, TimePoint now,
                    Duration delay = {});
  void RemoveHost(const std::string& address) { hosts_.erase(address); }

  // Ages the call rates. Call it a few times per second.
  void AdvanceTime(TimePoint now);

  // Layer::call_rates are moving averages that start at zero. Returns the
  // fraction of a constant rate that they have reached, in (0, 1].
  double GetCallRateCoverage() const;

  // Returns PlacementProblem::expert_loads. Every token passes through every
  // layer, so all layers get load 1 regardless of noise, except the last, which
  // most prompt tokens skip.
  std::vector<ExpertValues> EstimateExpertLoads() const;

  bool HasResidentExperts() const;

  const Host* FindHost(const std::string& address) const;
  const std::map<std::string, Host>& hosts() const { return hosts_; }
  const std::vector<Layer>& layers() const { return layers_; }

 private:
  BlockLayout layout_;
  std::map<std::string, Host> hosts_;
  std::vector<Layer> layers_;
  TimePoint last_advance_time_;
  std::optional<TimePoint> first_report_time_;
};

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_PLACEMENT_EXPERT_TRACKER_H_
