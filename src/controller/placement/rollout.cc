#include "controller/placement/rollout.h"

#include <algorithm>

#include "protocol/cluster/expert_mask_fields.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""s;
using std::chrono_literals::operator""ms;

// A layer switches after this long even if a prewarm has not finished.
constexpr Duration kPrewarmTimeout = 30s;
// Every listed replica is kept warm for the blocks that were called within this
// time, which is also the resolution of BlockSet.idle_seconds.
constexpr Duration kRecentCallAge = 500ms;
constexpr Duration kMaxPrewarmAge = 300s;
// A move that is not urgent waits until each block that was called within this
// time has been called again, and so prewarmed.
constexpr Duration kMaxAwaitedCallAge = 5s;
// An unlisted copy is released when orchestrators have had the table, and the
// copy has had no call, for this long.
constexpr Duration kReleaseDelay = 2s;

void AddBlockSet(google::protobuf::RepeatedPtrField<wire::BlockSet>& sets,
                 int layer, ExpertMask experts, Duration idle_time) {
  wire::BlockSet& set = *sets.Add();
  set.set_layer(layer);
  SetExperts(experts, set);
  set.set_idle_seconds(ToSeconds(idle_time));
}

}  // namespace

Rollout::Rollout(const BlockLayout& layout, const ExpertTracker& tracker)
    : layout_(layout),
      tracker_(tracker),
      published_(layout.layer_count),
      target_(layout.layer_count),
      change_times_(layout.layer_count) {}

void Rollout::SetTarget(const Placement& target, TimePoint now,
                        bool is_urgent) {
  is_urgent_ = is_urgent;
  for (int layer = 0; layer < layout_.layer_count; ++layer) {
    if (target[layer] != target_[layer]) change_times_[layer] = now;
  }
  target_ = target;
}

void Rollout::Adopt(const Placement& placement, TimePoint now) {
  SetTarget(placement, now);
  published_ = placement;
}

Rollout::Directives Rollout::Advance(
    const absl::flat_hash_set<std::string>& live_hosts, TimePoint now) {
  Directives directives;
  for (int layer = 0; layer < layout_.layer_count; ++layer) {
    AddPrewarms(layer, now, directives);
    AddRetentions(layer, now, directives);
    if (published_[layer] != target_[layer]) {
      SwitchLayer(layer, live_hosts, now);
    } else if (now - change_times_[layer] >= kReleaseDelay) {
      AddReleases(layer, now, directives);
    }
  }
  for (auto& [address, directive] : directives) {
    directive.set_block_size(layout_.block_size);
  }
  return directives;
}

ExpertMask Rollout::GetMissingBlocks(int layer, const Replica& replica,
                                     TimePoint time, TimePoint now) const {
  const ExpertTracker::Host* host = tracker_.FindHost(replica.host);
  if (host == nullptr) return 0;
  const ExpertTracker::HostLayer& state = host->layers[layer];
  const ExpertMask candidates = replica.experts & ~state.resident;
  if (candidates == 0) return 0;
  const ExpertMask called_blocks = layout_.GetBlocksOf(
      tracker_.layers()[layer].call_times.GetExpertsAfter(time));
  const ExpertMask evicted =
      state.load_times.GetExpertsAfter(now - host->idle_timeout);
  return candidates & called_blocks & ~evicted;
}

// Returns the time since which a call makes a block worth prewarming.
TimePoint Rollout::GetActivityHorizon(const Replica& replica,
                                      TimePoint now) const {
  const ExpertTracker::Host* host = tracker_.FindHost(replica.host);
  return now - (host == nullptr ? Duration{}
                                : std::min(host->idle_timeout / 2,
                                           is_urgent_ ? kMaxPrewarmAge
                                                      : kMaxAwaitedCallAge));
}

void Rollout::SwitchLayer(int layer,
                          const absl::flat_hash_set<std::string>& live_hosts,
                          TimePoint now) {
  LayerReplicas& replicas = published_[layer];
  std::erase_if(replicas, [&](const Replica& replica) {
    return !live_hosts.contains(replica.host);
  });
  // A surviving spare serves until the target is ready.
  if (GetServedExperts(replicas) != layout_.GetLayerMask() &&
      !replicas.empty() && replicas.back().is_spare()) {
    replicas.back().weight = 1;
  }
  const auto is_loading = [&](const Replica& replica) {
    const ExpertTracker::Host* host = tracker_.FindHost(replica.host);
    if (host == nullptr || now - change_times_[layer] >= kPrewarmTimeout)
      return false;
    // A slow load can outlast kMaxAwaitedCallAge.
    return (!is_urgent_ &&
            (host->layers[layer].loading & replica.experts) != 0) ||
           GetMissingBlocks(layer, replica, GetActivityHorizon(replica, now),
                            now) != 0;
  };
  LayerReplicas next = target_[layer];
  // No row depends on a spare, so it waits only for its first loads, and not
  // for the next call of every rare block.
  std::erase_if(next, [&](const Replica& replica) {
    if (!replica.is_spare() || !is_loading(replica) ||
        FindReplica(replicas, replica.host) != nullptr) {
      return false;
    }
    const ExpertTracker::HostLayer& state =
        tracker_.FindHost(replica.host)->layers[layer];
    return state.resident == 0 || state.loading != 0;
  });
  if (GetServedExperts(replicas) != layout_.GetLayerMask() ||
      std::ranges::none_of(next, [&](const Replica& replica) {
        return !replica.is_spare() && is_loading(replica);
      })) {
    replicas = std::move(next);
  }
  if (replicas == target_[layer]) change_times_[layer] = now;
}

void Rollout::AddPrewarms(int layer, TimePoint now,
                          Directives& directives) const {
  const bool is_evacuating = is_urgent_ && published_[layer] != target_[layer];
  for (const Replica& replica : target_[layer]) {
    const ExpertTracker::Host* host = tracker_.FindHost(replica.host);
    if (host == nullptr) continue;
    const TimePoint horizon =
        is_evacuating ? GetActivityHorizon(replica, now) : now - kRecentCallAge;
    ExpertMask remaining = GetMissingBlocks(layer, replica, horizon, now) &
                           ~host->layers[layer].loading;
    for (Duration age = kRecentCallAge; remaining != 0; age += kRecentCallAge) {
      const ExpertMask blocks =
          remaining & GetMissingBlocks(layer, replica, now - age, now);
      if (blocks == 0) continue;
      AddBlockSet(*directives[replica.host].mutable_prewarm(), layer,
                  layout_.GetBlocksOf(blocks),
                  is_evacuating ? age : Duration{});
      remaining &= ~blocks;
    }
  }
}

// Keeps spares, and replicas of small weight, as warm as the other replicas.
void Rollout::AddRetentions(int layer, TimePoint now,
                            Directives& directives) const {
  if (target_[layer].size() < 2) return;
  const ExpertMask called_blocks =
      layout_.GetBlocksOf(tracker_.layers()[layer].call_times.GetExpertsAfter(
          now - kRecentCallAge));
  for (const Replica& replica : target_[layer]) {
    const ExpertTracker::Host* host = tracker_.FindHost(replica.host);
    if (host == nullptr) continue;
    const ExpertTracker::HostLayer& state = host->layers[layer];
    const ExpertMask blocks =
        called_blocks & replica.experts & state.resident &
        ~layout_.GetBlocksOf(
            state.call_times.GetExpertsAfter(now - kRecentCallAge));
    if (blocks == 0) continue;
    AddBlockSet(*directives[replica.host].mutable_retain(), layer, blocks,
                kRecentCallAge);
  }
}

void Rollout::AddReleases(int layer, TimePoint now,
                          Directives& directives) const {
  for (const auto& [address, host] : tracker_.hosts()) {
    const ExpertTracker::HostLayer& state = host.layers[layer];
    if (state.resident == 0) continue;
    const Replica* replica = FindReplica(published_[layer], address);
    const ExpertMask listed =
        replica == nullptr || releases_early_ ? 0 : replica->experts;
    if ((state.resident & ~listed) == 0) continue;
    const ExpertMask kept = layout_.GetBlocksOf(
        listed | state.loading |
        state.call_times.GetExpertsAfter(now - kReleaseDelay) |
        state.load_times.GetExpertsAfter(now - host.idle_timeout));
    const ExpertMask blocks = layout_.GetBlocksOf(state.resident) & ~kept;
    if (blocks != 0) {
      AddBlockSet(*directives[address].mutable_release(), layer, blocks, {});
    }
  }
}

}  // namespace moeserve
