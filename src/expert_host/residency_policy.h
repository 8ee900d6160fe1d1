#ifndef MOESERVE_EXPERT_HOST_RESIDENCY_POLICY_H_
#define MOESERVE_EXPERT_HOST_RESIDENCY_POLICY_H_

#include <array>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "model/config.h"

namespace moeserve {

struct LayerExperts {
  friend bool operator==(const LayerExperts&, const LayerExperts&) = default;

  int layer = 0;
  ExpertMask experts = 0;
};

// Decides which experts are in memory. An expert goes from absent to loading to
// warm to absent. Callers pass whole blocks, so a block's experts share one
// idle timer. Performs no I/O. Not thread-safe.
class ResidencyPolicy {
 public:
  struct Options {
    int layer_count = 0;
    int expert_count = 0;  // Per layer.
    int capacity = 0;      // Loading and warm experts, at most.
    Duration idle_timeout{};
  };

  struct LoadRequest {
    int layer = 0;
    ExpertMask blocks = 0;
    int block_size = 1;
    bool may_evict = true;
    Duration idle_time{};  // Counts toward the idle timeout of new blocks.
  };

  struct LoadPlan {
    std::vector<LayerExperts> evictions;
    ExpertMask loads = 0;
  };

  explicit ResidencyPolicy(const Options& options);

  ExpertMask GetWarmExperts(int layer) const { return layers_[layer].warm; }
  ExpertMask GetLoadingExperts(int layer) const {
    return layers_[layer].loading;
  }
  ExpertMask GetFailedExperts(int layer, TimePoint now) const;

  // A pinned expert is never released. Unpin() restarts the idle timer.
  void Pin(int layer, ExpertMask blocks);
  void Unpin(int layer, ExpertMask blocks, TimePoint now);
  // Restarts the idle timers that started before `use_time`.
  void RecordUse(int layer, ExpertMask blocks, TimePoint use_time);

  // Marks the absent experts of the request as loading. Returns nothing, and
  // changes nothing, if they do not fit.
  std::optional<LoadPlan> StartLoads(const LoadRequest& request, TimePoint now);
  void FinishLoad(int layer, int expert, bool is_valid, TimePoint now);

  // All three mark warm, unpinned experts as absent and return them.
  ExpertMask ReleaseExperts(int layer, ExpertMask experts);
  ExpertMask ReleaseIdleExperts(int layer, TimePoint now);
  // Keeps those whose load started within the idle timeout, so that none is
  // loaded twice within it.
  ExpertMask ReleaseExpertsEarly(int layer, ExpertMask experts, TimePoint now);

 private:
  struct Layer {
    ExpertMask warm = 0;
    ExpertMask loading = 0;
    ExpertMask pinned = 0;
    ExpertMask failed = 0;
    TimePoint failure_time;
    std::array<int, kMaxExpertCount> pin_counts{};
    std::array<TimePoint, kMaxExpertCount> last_use_times{};
    std::array<TimePoint, kMaxExpertCount> load_times{};
  };

  std::vector<LayerExperts> ListEvictableBlocks(const LoadRequest& request,
                                                TimePoint now) const;

  const Options options_;
  std::vector<Layer> layers_;
  int occupied_count_ = 0;  // Loading and warm experts.
};

}  // namespace moeserve

#endif  // MOESERVE_EXPERT_HOST_RESIDENCY_POLICY_H_
