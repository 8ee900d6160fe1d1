#include "expert_host/expert_host.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/heap.h"
#include "base/status_macros.h"
#include "protocol/cluster/cluster_table.h"
#include "protocol/cluster/expert_mask_fields.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

constexpr Duration kIdleCheckInterval = 250ms;
constexpr Duration kHeapReleaseDelay = 1s;
constexpr Duration kControllerDrainTimeout = 10s;
// Orchestrators may still have the previous table when the controller reports
// the drain complete.
constexpr Duration kDrainQuietTime = 50ms;
constexpr Duration kDrainQuietTimeout = 1s;

}  // namespace

absl::StatusOr<std::unique_ptr<ExpertHost>> ExpertHost::Start(
    NodeRuntime& runtime, const ExpertStore& store,
    const ExpertHostOptions& options, Executor& executor) {
  const size_t layer_byte_size =
      store.GetExpertByteSize() * store.config().expert_count;
  if (options.memory_budget != 0 && options.memory_budget < layer_byte_size) {
    return absl::InvalidArgumentError(
        fmt::format("--memory-budget must be at least {} bytes, the experts of "
                    "one layer; got {}",
                    layer_byte_size, options.memory_budget));
  }
  ASSIGN_OR_RETURN(
      WeightArena arena,
      WeightArena::Create(store.config(), store.GetExpertByteSize()));
  std::unique_ptr<ExpertHost> host(
      new ExpertHost(runtime, store, std::move(arena), options, executor));
  RETURN_IF_ERROR(host->Listen());
  return host;
}

ExpertHost::ExpertHost(NodeRuntime& runtime, const ExpertStore& store,
                       WeightArena arena, const ExpertHostOptions& options,
                       Executor& executor)
    : runtime_(runtime),
      config_(store.config()),
      options_(options),
      arena_(std::move(arena)),
      metrics_(runtime.metrics()),
      processor_(runtime.event_loop(), store, arena_, options, executor,
                 metrics_),
      requested_expert_counts_(config_.layer_count),
      poster_(runtime.event_loop()),
      idle_timer_(
          runtime.event_loop(), kIdleCheckInterval,
          [this] {
            metrics_.queued_bytes.Set(*queued_byte_count_);
            ReleaseIdleMemory();
          },
          PeriodicTimer::Phase::kAligned) {}

absl::Status ExpertHost::Listen() {
  ConnectionHandlers handlers{
      .on_frame =
          [this](Connection& connection, Frame frame) {
            return HandleFrame(connection, std::move(frame));
          },
      .on_close =
          [this](Connection& connection, const absl::Status& /*reason*/) {
            std::erase_if(reply_receivers_, [&](const auto& entry) {
              return entry.second == &connection;
            });
            processor_.DropAbandonedRows();
          }};
  ASSIGN_OR_RETURN(
      server_, RpcServer::Listen(
                   runtime_.event_loop(), runtime_.options().listen,
                   runtime_.GetExpertConnectionOptions(), std::move(handlers)));
  address_ = runtime_.GetAdvertisedAddress(server_->GetPort());
  agent_.emplace(runtime_,
                 ClusterAgent::Identity{wire::ROLE_EXPERT_HOST, address_,
                                        options_.threads.GetWorkerCount()},
                 ClusterAgent::Handlers{
                     .fill_heartbeat =
                         [this](wire::Heartbeat& heartbeat) {
                           *heartbeat.mutable_expert_host() = MakeReport();
                         },
                     .on_directive =
                         [this](const wire::HostDirective& directive) {
                           ApplyDirective(directive);
                         }});
  spdlog::info("serving experts on {} with {} threads", address_,
               options_.threads.GetWorkerCount());
  return absl::OkStatus();
}

absl::Status ExpertHost::HandleFrame(Connection& connection, Frame frame) {
  if (frame.type == MessageType::kExpertCall) {
    return HandleCall(connection, std::move(frame.payload));
  }
  if (frame.type == MessageType::kExpertControl) {
    return HandleControl(connection, frame.payload);
  }
  if (frame.type == MessageType::kForwardedCall) {
    return HandleForwardedCall(frame.payload);
  }
  if (frame.type == MessageType::kReplyReceiver) {
    ASSIGN_OR_RETURN(const auto receiver, ParseReplyReceiver(frame.payload));
    reply_receivers_[receiver.id] = &connection;
    connection.Send(frame.type, {frame.payload});
  }
  return absl::OkStatus();
}

absl::Status ExpertHost::HandleForwardedCall(const SharedBuffer& payload) {
  ASSIGN_OR_RETURN(const auto receiver, ParseReplyReceiver(payload));
  const auto entry = reply_receivers_.find(receiver.id);
  if (entry == reply_receivers_.end()) return absl::OkStatus();
  return HandleCall(
      *entry->second,
      payload.Slice(sizeof receiver, payload.size() - sizeof receiver));
}

absl::Status ExpertHost::HandleCall(Connection& connection,
                                    SharedBuffer payload) {
  metrics_.call_messages.Increment();
  metrics_.received_bytes.Increment(payload.size());
  ASSIGN_OR_RETURN(ExpertCall parsed,
                   ParseExpertCall(std::move(payload), config_));
  auto call = std::make_shared<ReceivedCall>(
      std::move(parsed), connection.shared_from_this(), queued_byte_count_);
  total_network_time_ += call->header.network_time * kNetworkTimeUnit;
  requested_expert_counts_[call->header.layer] += CountExperts(call->experts);
  last_call_time_ = call->start_time;
  is_heap_in_use_ = true;
  if (const double fraction = options_.faults.delay_fraction;
      fraction > 0 && std::bernoulli_distribution(fraction)(fault_random_)) {
    DelayCall(std::move(call));
  } else {
    processor_.ProcessCall(std::move(call));
  }
  return absl::OkStatus();
}

void ExpertHost::DelayCall(std::shared_ptr<ReceivedCall> call) {
  const auto delayed = delayed_calls_.insert(
      delayed_calls_.end(),
      {std::move(call), Timer(runtime_.event_loop(), options_.faults.delay)});
  delayed->timer.async_wait(poster_.GuardHandler([this,
                                                  delayed](auto /*error*/) {
    delayed->call->start_time = Clock::now();  // As if the network delayed it.
    processor_.ProcessCall(std::move(delayed->call));
    delayed_calls_.erase(delayed);
  }));
}

absl::Status ExpertHost::HandleControl(Connection& connection,
                                       const SharedBuffer& payload) {
  ASSIGN_OR_RETURN(const ExpertControl control,
                   ParseExpertControl(payload, config_));
  if (control.kind == ExpertControl::Kind::kPing) {
    connection.Send(
        MessageType::kExpertControl,
        {SerializeRecord(ExpertControl{ExpertControl::Kind::kPong})});
  } else if (control.kind == ExpertControl::Kind::kPrefetch) {
    PrewarmBlocks(control.layer, control.GetExperts(), control.block_size, {},
                  Priority::kUrgent);
  }
  return absl::OkStatus();
}

void ExpertHost::ApplyDirective(const wire::HostDirective& directive) {
  const auto is_valid = [&](const wire::BlockSet& blocks) {
    if (blocks.layer() >= 0 && blocks.layer() < config_.layer_count &&
        directive.block_size() >= 1 &&
        directive.block_size() <= kMaxExpertCount) {
      return true;
    }
    spdlog::warn("ignoring a directive with layer={} block_size={}",
                 blocks.layer(), directive.block_size());
    return false;
  };
  for (const wire::BlockSet& blocks : directive.release()) {
    if (!is_valid(blocks)) continue;
    processor_.cache().ReleaseBlocks(blocks.layer(), GetExperts(blocks));
  }
  const auto get_idle_time = [&](const wire::BlockSet& blocks) {
    const double idle_seconds = std::max(0.0, blocks.idle_seconds());
    return idle_seconds < ToSeconds(options_.idle_timeout)
               ? FromSeconds(idle_seconds)
               : options_.idle_timeout;
  };
  for (const wire::BlockSet& blocks : directive.retain()) {
    if (!is_valid(blocks)) continue;
    processor_.cache().RetainBlocks(blocks.layer(), GetExperts(blocks),
                                    get_idle_time(blocks));
  }
  for (const wire::BlockSet& blocks : directive.prewarm()) {
    const Duration idle_time = get_idle_time(blocks);
    if (!is_valid(blocks) || idle_time == options_.idle_timeout) continue;
    PrewarmBlocks(blocks.layer(), GetExperts(blocks), directive.block_size(),
                  idle_time, Priority::kBackground);
  }
}

void ExpertHost::PrewarmBlocks(int layer, ExpertMask experts, int block_size,
                               Duration idle_time, Priority priority) {
  processor_.cache().StartLoads(
      {.layer = layer,
       .blocks = ExpandToBlocks(experts, block_size, config_.expert_count),
       .block_size = block_size,
       .may_evict = false,
       .idle_time = idle_time},
      priority);
}

wire::ExpertHostReport ExpertHost::MakeReport() {
  processor_.scheduler().UpdateMetrics();
  wire::ExpertHostReport report;
  report.set_expert_calls_total(metrics_.expert_calls.Value());
  report.set_expert_invocations_total(metrics_.expert_invocations.Value());
  report.set_call_messages_total(metrics_.call_messages.Value());
  report.set_received_bytes_total(metrics_.received_bytes.Value());
  report.set_sent_bytes_total(metrics_.sent_bytes.Value());
  report.set_block_loads_total(metrics_.block_loads.Value());
  report.set_loaded_bytes_total(metrics_.loaded_bytes.Value());
  report.set_load_seconds_total(metrics_.load_seconds.Value());
  report.set_busy_seconds_total(metrics_.busy_seconds.Value());
  report.set_resident_byte_seconds_total(
      metrics_.resident_byte_seconds.Value());
  report.set_resident_bytes(metrics_.resident_bytes.Value());
  report.set_queued_bytes(*queued_byte_count_);
  report.set_network_seconds_total(ToSeconds(total_network_time_));
  report.set_memory_budget_bytes(options_.memory_budget);
  report.set_idle_timeout_seconds(ToSeconds(options_.idle_timeout));
  const ResidencyPolicy& residency = processor_.cache().residency();
  for (int layer = 0; layer < config_.layer_count; ++layer) {
    wire::LayerReport& layer_report = *report.add_layers();
    layer_report.set_layer(layer);
    SetResidentExperts(residency.GetWarmExperts(layer), layer_report);
    SetLoadingExperts(residency.GetLoadingExperts(layer), layer_report);
    layer_report.set_requested_experts_total(requested_expert_counts_[layer]);
    const auto& counts = processor_.scheduler().GetExpertCallCounts(layer);
    if (std::ranges::max(counts) == 0) continue;
    layer_report.mutable_expert_call_counts()->Add(
        counts.begin(), counts.begin() + config_.expert_count);
  }
  return report;
}

void ExpertHost::ReleaseIdleMemory() {
  processor_.cache().ReleaseIdleBlocks();
  if (is_heap_in_use_ && *queued_byte_count_ == 0 &&
      Clock::now() - last_call_time_ >= kHeapReleaseDelay) {
    is_heap_in_use_ = false;
    processor_.scheduler().StopThreads();
    ReleaseFreedHeapMemory();
  }
}

void ExpertHost::StartDrain(std::function<void()> on_drained) {
  agent_->StartDrain(kControllerDrainTimeout,
                     [this, on_drained = std::move(on_drained)] {
                       WaitUntilCallsStop(on_drained);
                     });
}

void ExpertHost::WaitUntilCallsStop(std::function<void()> on_drained) {
  const TimePoint deadline = Clock::now() + kDrainQuietTimeout;
  drain_timer_.emplace(runtime_.event_loop(), kDrainQuietTime,
                       [this, deadline, on_drained = std::move(on_drained)] {
                         const TimePoint now = Clock::now();
                         const bool is_quiet =
                             *queued_byte_count_ == 0 &&
                             now - last_call_time_ >= kDrainQuietTime;
                         if (!is_quiet && now < deadline) return;
                         drain_timer_.reset();
                         on_drained();
                       });
}

}  // namespace moeserve
