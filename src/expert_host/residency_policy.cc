#include "expert_host/residency_policy.h"

#include <algorithm>
#include <utility>

#include "protocol/cluster/cluster_table.h"
#include "protocol/expert/expert_messages.h"

namespace moeserve {
namespace {

// A block that was idle this long is no longer part of the cycle of layers.
constexpr Duration kStaleTime = std::chrono::seconds(10);

}  // namespace

ResidencyPolicy::ResidencyPolicy(const Options& options)
    : options_(options), layers_(options.layer_count) {}

ExpertMask ResidencyPolicy::GetFailedExperts(int layer, TimePoint now) const {
  const Layer& state = layers_[layer];
  return now - state.failure_time < kLoadFailureTimeout ? state.failed : 0;
}

void ResidencyPolicy::Pin(int layer, ExpertMask blocks) {
  Layer& state = layers_[layer];
  ForEachExpert(blocks, [&](int expert) { ++state.pin_counts[expert]; });
  state.pinned |= blocks;
}

void ResidencyPolicy::Unpin(int layer, ExpertMask blocks, TimePoint now) {
  Layer& state = layers_[layer];
  ForEachExpert(blocks, [&](int expert) {
    if (--state.pin_counts[expert] == 0) {
      state.pinned &= ~MakeExpertMask(expert);
    }
    state.last_use_times[expert] = now;
  });
}

void ResidencyPolicy::RecordUse(int layer, ExpertMask blocks,
                                TimePoint use_time) {
  ForEachExpert(blocks, [&](int expert) {
    TimePoint& last_use_time = layers_[layer].last_use_times[expert];
    last_use_time = std::max(last_use_time, use_time);
  });
}

std::optional<ResidencyPolicy::LoadPlan> ResidencyPolicy::StartLoads(
    const LoadRequest& request, TimePoint now) {
  Layer& state = layers_[request.layer];
  state.failed = GetFailedExperts(request.layer, now);
  LoadPlan plan{.loads = request.blocks &
                         ~(state.warm | state.loading | state.failed)};
  int excess_count =
      occupied_count_ + CountExperts(plan.loads) - options_.capacity;
  if (excess_count > 0 && request.may_evict) {
    for (const LayerExperts& block : ListEvictableBlocks(request, now)) {
      plan.evictions.push_back(block);
      excess_count -= CountExperts(block.experts);
      if (excess_count <= 0) break;
    }
  }
  if (excess_count > 0) return std::nullopt;
  for (const LayerExperts& block : plan.evictions) {
    ReleaseExperts(block.layer, block.experts);
  }
  state.loading |= plan.loads;
  occupied_count_ += CountExperts(plan.loads);
  ForEachExpert(plan.loads, [&](int expert) {
    state.last_use_times[expert] = now - request.idle_time;
    state.load_times[expert] = now;
  });
  return plan;
}

void ResidencyPolicy::FinishLoad(int layer, int expert, bool is_valid,
                                 TimePoint now) {
  Layer& state = layers_[layer];
  state.loading &= ~MakeExpertMask(expert);
  if (is_valid) {
    state.warm |= MakeExpertMask(expert);
    return;
  }
  state.failed = GetFailedExperts(layer, now) | MakeExpertMask(expert);
  state.failure_time = now;
  --occupied_count_;
}

ExpertMask ResidencyPolicy::ReleaseExperts(int layer, ExpertMask experts) {
  Layer& state = layers_[layer];
  const ExpertMask released = experts & state.warm & ~state.pinned;
  state.warm &= ~released;
  occupied_count_ -= CountExperts(released);
  return released;
}

ExpertMask ResidencyPolicy::ReleaseIdleExperts(int layer, TimePoint now) {
  ExpertMask idle_experts = 0;
  ForEachExpert(layers_[layer].warm, [&](int expert) {
    if (now - layers_[layer].last_use_times[expert] >= options_.idle_timeout) {
      idle_experts |= MakeExpertMask(expert);
    }
  });
  return ReleaseExperts(layer, idle_experts);
}

ExpertMask ResidencyPolicy::ReleaseExpertsEarly(int layer, ExpertMask experts,
                                                TimePoint now) {
  ForEachExpert(experts & layers_[layer].warm, [&](int expert) {
    if (now - layers_[layer].load_times[expert] < options_.idle_timeout)
      experts &= ~MakeExpertMask(expert);
  });
  return ReleaseExperts(layer, experts);
}

// Tokens visit the layers in a cycle, so the most recently used block is the
// one that is needed last; evicting the least recently used would always miss.
// Stale blocks go before all others.
std::vector<LayerExperts> ResidencyPolicy::ListEvictableBlocks(
    const LoadRequest& request, TimePoint now) const {
  std::vector<LayerExperts> blocks;
  for (int layer = 0; layer < options_.layer_count; ++layer) {
    const Layer& state = layers_[layer];
    const ExpertMask excluded = state.pinned | state.loading |
                                (layer == request.layer ? request.blocks : 0);
    for (int first = 0; first < options_.expert_count;
         first += request.block_size) {
      const ExpertMask block = MakeLayerMask(request.block_size) << first;
      if ((block & excluded) == 0 && (block & state.warm) != 0) {
        blocks.push_back({layer, block & state.warm});
      }
    }
  }
  std::ranges::stable_sort(blocks, {}, [&](const LayerExperts& block) {
    const Duration idle_time =
        now -
        layers_[block.layer].last_use_times[GetFirstExpert(block.experts)];
    return idle_time >= kStaleTime ? -idle_time : idle_time;
  });
  return blocks;
}

}  // namespace moeserve
