#include "expert_host/block_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "protocol/cluster/cluster_table.h"
#include "protocol/expert/expert_mask.h"

namespace moeserve {
namespace {

// A read spends most of its time on page faults and its checksum, so more would
// take the cores from the calls that the host is serving.
constexpr int kMaxBackgroundReadCount = 2;
// A collapse to huge pages delays other loads, which usually follow at once.
constexpr Duration kCollapseDelay = std::chrono::seconds(1);

ResidencyPolicy::Options MakeResidencyOptions(
    const ExpertStore& store, const ExpertHostOptions& options) {
  const ModelConfig& config = store.config();
  size_t capacity = config.layer_count * config.expert_count;
  if (options.memory_budget > 0) {
    capacity =
        std::min(capacity, options.memory_budget / store.GetExpertByteSize());
  }
  return {config.layer_count, config.expert_count, static_cast<int>(capacity),
          options.idle_timeout};
}

Duration GetReadInterval(const ExpertStore& store, double bandwidth) {
  return FromSeconds(bandwidth > 0 ? store.GetExpertByteSize() / bandwidth : 0);
}

}  // namespace

BlockCache::BlockCache(boost::asio::io_context& event_loop,
                       const ExpertStore& store, WeightArena& arena,
                       const ExpertHostOptions& options, HostMetrics& metrics,
                       std::function<void(int)> on_load_finished)
    : store_(store),
      arena_(arena),
      metrics_(metrics),
      on_load_finished_(std::move(on_load_finished)),
      residency_(MakeResidencyOptions(store, options)),
      load_queue_(GetReadInterval(store, options.faults.load_bandwidth)),
      load_seconds_(metrics.load_seconds),
      resident_byte_seconds_(metrics.resident_byte_seconds),
      bandwidth_timer_(event_loop),
      poster_(event_loop),
      read_executor_(
          options.load_executor != nullptr
              ? *options.load_executor
              : read_pool_.emplace(options.load_thread_count, "load")) {
  if (read_pool_) collapse_pool_.emplace(/*thread_count=*/1, "collapse");
}

bool BlockCache::StartLoads(const ResidencyPolicy::LoadRequest& request,
                            Priority priority) {
  const TimePoint now = Clock::now();
  const auto plan = residency_.StartLoads(request, now);
  if (!plan) return false;
  if (plan->loads == 0) return true;
  for (const LayerExperts& block : plan->evictions) {
    ReleaseMemory(block.layer, block.experts);
  }
  arena_.Commit(request.layer, plan->loads);
  for (int first = 0; first < kMaxExpertCount; first += request.block_size) {
    const ExpertMask block =
        plan->loads & (MakeLayerMask(request.block_size) << first);
    if (block == 0) continue;
    spdlog::debug("loading layer={} experts={:016x}", request.layer, block);
    load_queue_.AddBlock(request.layer, block, now, priority);
    metrics_.block_loads.Increment();
  }
  // Deferred, so that the caller can prioritize experts first.
  poster_.Post([this] { SubmitReads(); });
  return true;
}

void BlockCache::ReleaseBlocks(int layer, ExpertMask blocks) {
  ReleaseMemory(layer,
                residency_.ReleaseExpertsEarly(layer, blocks, Clock::now()));
}

void BlockCache::ReleaseIdleBlocks() {
  const TimePoint now = Clock::now();
  load_seconds_.UpdateCounter(now);
  resident_byte_seconds_.UpdateCounter(now);
  for (int layer = 0; layer < store_.config().layer_count; ++layer) {
    ReleaseMemory(layer, residency_.ReleaseIdleExperts(layer, now));
  }
  if (!is_collapsing_) SubmitCollapses(now);
}

void BlockCache::SubmitReads() {
  const TimePoint now = Clock::now();
  load_seconds_.SetValue(active_read_count_ > 0 || !load_queue_.empty(), now);
  while (active_read_count_ < read_executor_.worker_count()) {
    const Priority lowest_priority =
        active_read_count_ < kMaxBackgroundReadCount ? Priority::kBackground
                                                     : Priority::kUrgent;
    const std::optional<LoadQueue::Load> load =
        load_queue_.TakeNextLoad(now, lowest_priority);
    if (!load) {
      if (const auto time = load_queue_.GetNextLoadTime(lowest_priority)) {
        bandwidth_timer_.expires_at(*time);
        bandwidth_timer_.async_wait(poster_.GuardHandler([this](auto error) {
          if (!error) SubmitReads();
        }));
      }
      return;
    }
    ++active_read_count_;
    read_executor_.Submit(
        {1, [this, load = *load](int /*task_index*/) {
           const absl::Status status =
               store_.ReadExpert(load.layer, load.expert,
                                 arena_.GetWeights(load.layer, load.expert));
           poster_.Post([=, this] { FinishRead(load, status); });
         }});
  }
}

void BlockCache::FinishRead(LoadQueue::Load load, const absl::Status& status) {
  --active_read_count_;
  residency_.FinishLoad(load.layer, load.expert, status.ok(), Clock::now());
  if (status.ok()) {
    metrics_.loaded_bytes.Increment(store_.GetExpertByteSize());
    AddResidentExperts(1);
    if (collapse_pool_)
      collapse_times_[{load.layer, load.expert}] =
          Clock::now() + kCollapseDelay;
  } else {
    spdlog::error("cannot load an expert: {}", std::string(status.message()));
    metrics_.load_failures.Increment();
    arena_.Release(load.layer, MakeExpertMask(load.expert));
  }
  SubmitReads();
  on_load_finished_(load.layer);
}

void BlockCache::SubmitCollapses(TimePoint now) {
  std::vector<std::pair<int, int>> experts;
  for (const auto& [expert, time] : collapse_times_) {
    if (time <= now) experts.push_back(expert);
  }
  if (experts.empty()) return;
  for (const auto& expert : experts) collapse_times_.erase(expert);
  is_collapsing_ = true;
  collapse_pool_->Submit(
      {1, [this, experts = std::move(experts)](int /*task_index*/) {
         for (const auto& [layer, expert] : experts)
           arena_.CollapseHugePages(layer, expert);
         poster_.Post([this] { is_collapsing_ = false; });
       }});
}

void BlockCache::ReleaseMemory(int layer, ExpertMask experts) {
  if (experts == 0) return;
  spdlog::debug("releasing layer={} experts={:016x}", layer, experts);
  arena_.Release(layer, experts);
  AddResidentExperts(-CountExperts(experts));
}

void BlockCache::AddResidentExperts(int expert_count) {
  metrics_.resident_bytes.Increment(static_cast<double>(expert_count) *
                                    store_.GetExpertByteSize());
  resident_byte_seconds_.SetValue(metrics_.resident_bytes.Value(),
                                  Clock::now());
}

}  // namespace moeserve
