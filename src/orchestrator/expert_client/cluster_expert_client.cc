#include "orchestrator/expert_client/cluster_expert_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "base/status_macros.h"

namespace moeserve {
namespace {

// About the time in which a host executes one batch of the largest size.
constexpr Duration kOverloadRetryDelay = std::chrono::milliseconds(50);

HedgePolicy MakeHedgePolicy(const ExpertClientOptions& options) {
  return HedgePolicy(options.enable_hedging ? options.hedge_budget : 0);
}

uint8_t EncodeNetworkTime(const HostState& host) {
  if (host.is_local) return 0;
  return std::min<int64_t>(1 + host.network_time / kNetworkTimeUnit,
                           std::numeric_limits<uint8_t>::max());
}

}  // namespace

ClusterExpertClient::ClusterExpertClient(NodeRuntime& runtime,
                                         const ModelConfig& config,
                                         const ExpertClientOptions& options)
    : config_(config),
      options_(options),
      metrics_(runtime.metrics()),
      router_(config, options),
      hedge_policies_{MakeHedgePolicy(options), MakeHedgePolicy(options)},
      timer_(std::make_shared<Timer>(runtime.event_loop())),
      hosts_(runtime, config, options,
             {std::bind_front(&ReplicaRouter::UpdateTable, &router_),
              std::bind_front(&ClusterExpertClient::HandleReply, this),
              std::bind_front(&ClusterExpertClient::HandleDisconnect, this)}) {}

bool ClusterExpertClient::HasResponsiveHost() const {
  return hosts_.HasResponsiveHost() &&
         std::ranges::none_of(batches_, [](const auto& entry) {
           return entry.second.blocked_call_count > 1;
         });
}

void ClusterExpertClient::FillReport(wire::OrchestratorReport& report) const {
  report.set_call_messages_total(metrics_.call_messages.Value());
  report.set_same_machine_calls_total(metrics_.same_machine_calls.Value());
  report.set_hedges_total(metrics_.hedges.Value());
  report.set_retries_total(metrics_.retries.Value());
  report.set_late_calls_total(metrics_.late_calls.Value());
  report.set_stalled_calls_total(metrics_.stalled_calls.Value());
  report.set_stalled_tokens_total(stalled_row_count_);
  for (std::string& address : hosts_.ProbeUnreachableHosts()) {
    report.add_reachable_hosts(std::move(address));
  }
}

void ClusterExpertClient::CallExperts(std::shared_ptr<ExpertBatch> batch,
                                      Handlers handlers) {
  const TimePoint now = Clock::now();
  const uint64_t batch_id = next_id_++;
  const int layer = batch->layer;
  const Priority priority = batch->priority;
  PendingBatch pending{
      layer, priority,
      BatchProgress(std::move(batch), ExpertRowLayout(config_)),
      std::move(handlers), now};
  RowRequests requests = pending.progress.ListAllRows();
  const ExpertMask experts = GetRequestedExperts(requests);
  pending.progress.timing().expert_count = CountExperts(experts);
  batches_.emplace(batch_id, std::move(pending));
  const CallTargets targets =
      router_.RouteBatch(layer, experts, requests.size(), priority, now);
  SendRows(batch_id, std::move(requests), targets, CallKind::kFirst);
  ScheduleTimer(TimePoint::max(), now);
}

ClusterExpertClient::PendingBatch* ClusterExpertClient::FindBatch(
    uint64_t batch_id) {
  const auto entry = batches_.find(batch_id);
  return entry == batches_.end() ? nullptr : &entry->second;
}

void ClusterExpertClient::SendRows(uint64_t batch_id, RowRequests requests,
                                   const CallTargets& targets, CallKind kind) {
  absl::InlinedVector<ExpertMask, 4> target_experts(targets.size());
  std::ranges::transform(targets, target_experts.begin(), &CallTarget::experts);
  RowCover cover = CoverRows(std::move(requests), target_experts);
  const size_t max_row_count = GetMaxCallRowCount(ExpertRowLayout(config_));
  for (size_t index = 0; index < targets.size(); ++index) {
    RowRequests& rows = cover.by_target[index];
    if (HostConnections::GetConnection(*targets[index].host) == nullptr) {
      cover.uncovered.insert(cover.uncovered.end(), rows.begin(), rows.end());
      continue;
    }
    for (; rows.size() > max_row_count;
         rows.resize(rows.size() - max_row_count)) {
      SendCall(batch_id, targets[index],
               {rows.end() - max_row_count, rows.end()}, kind);
    }
    if (!rows.empty())
      SendCall(batch_id, targets[index], std::move(rows), kind);
  }
  if (kind != CallKind::kHedge) {
    DeferRows(*FindBatch(batch_id), cover.uncovered, Duration::zero());
  }
}

ClusterExpertClient::Call& ClusterExpertClient::SendCall(
    uint64_t batch_id, const CallTarget& target, RowRequests requests,
    CallKind kind) {
  // An earlier call's write may have closed the connection; its on_close
  // handler is then still to come, and retries this call too.
  Connection* connection = HostConnections::GetConnection(*target.host);
  const PendingBatch& batch = *FindBatch(batch_id);
  const int row_count = requests.size();
  const ExpertCallHeader header{
      next_id_++,
      static_cast<uint16_t>(row_count),
      static_cast<uint16_t>(batch.layer),
      static_cast<uint8_t>(kind == CallKind::kLoadProbe ? 1
                                                        : router_.block_size()),
      target.cold_policy,
      batch.priority,
      EncodeNetworkTime(*target.host)};
  const TimePoint now = Clock::now();
  if (connection != nullptr) {
    const uint64_t old_count = connection->GetDatagramFrameCount();
    connection->Send(
        MessageType::kExpertCall,
        {SerializeRecord(header), batch.progress.GetCallInputs(requests)},
        batch.priority);
    metrics_.datagram_calls.Increment(connection->GetDatagramFrameCount() -
                                      old_count);
  }
  HedgePolicy& hedge_policy = hedge_policies_[batch.priority];
  const TimePoint hedge_time = now + hedge_policy.GetHedgeDelay(row_count);
  ScheduleTimer(hedge_time, now);
  ++target.host->outstanding_call_count;
  metrics_.call_messages.Increment();
  if (target.host->is_same_machine) metrics_.same_machine_calls.Increment();
  if (kind == CallKind::kFirst) hedge_policy.RecordCall(row_count);
  if (kind == CallKind::kRetry) metrics_.retries.Increment();
  if (kind == CallKind::kHedge) metrics_.hedges.Increment();
  return calls_[header.call_id] = Call{
             .batch_id = batch_id,
             .layer = batch.layer,
             .priority = batch.priority,
             .host = target.host,
             .requests = std::move(requests),
             .unanswered_row_count = row_count,
             .owns_rows = kind == CallKind::kFirst || kind == CallKind::kRetry,
             .send_time = now,
             .hedge_time = hedge_time};
}

void ClusterExpertClient::DeferRows(PendingBatch& batch,
                                    const RowRequests& requests,
                                    Duration delay) {
  if (requests.empty()) return;
  batch.deferred_rows.insert(batch.deferred_rows.end(), requests.begin(),
                             requests.end());
  batch.retry_time = Clock::now() + delay;
}

void ClusterExpertClient::RetryRows(uint64_t batch_id,
                                    const RowRequests& requests,
                                    CallKind kind) {
  const PendingBatch& batch = *FindBatch(batch_id);
  RowRequests missing = batch.progress.SelectMissing(requests);
  const CallTargets targets = router_.RouteRetry(
      batch.layer, GetRequestedExperts(missing), Clock::now());
  SendRows(batch_id, std::move(missing), targets, kind);
}

absl::Status ClusterExpertClient::HandleReply(HostState& host,
                                              const ExpertReply& reply) {
  const ExpertReplyHeader& header = *reply.header;
  const auto entry = calls_.find(header.call_id);
  if (entry == calls_.end() || entry->second.host != &host) {
    return absl::DataLossError(
        fmt::format("reply must answer an outstanding call; got call_id {}",
                    header.call_id));
  }
  Call& call = entry->second;
  if (reply.residency.failed_experts != 0 &&
      host.residency[call.layer].failed_experts == 0) {
    spdlog::error("expert host {} cannot load weights of layer {}",
                  host.address, call.layer);
  }
  if (call.is_waiting_for_load) {
    host.load_time_meter.RecordLoadedExperts(
        CountExperts(reply.residency.warm_experts &
                     ~host.residency[call.layer].warm_experts));
  }
  host.residency[call.layer] = {reply.residency.warm_experts,
                                reply.residency.failed_experts, Clock::now()};
  if (header.outcome == RowOutcome::kWaitingForLoad) {
    metrics_.load_waits.Increment();
    call.is_waiting_for_load = options_.enable_load_awareness;
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(
      const RowRequests answered,
      TakeAnsweredRows(reply, ExpertRowLayout(config_), call.requests));
  if (header.outcome == RowOutcome::kComputed) {
    RecordTiming(call, header);
    if (call.compared_host != nullptr && Clock::now() <= call.probe_deadline) {
      spdlog::warn("expert host {} loads weights much more slowly than {}",
                   call.compared_host->address, host.address);
      call.compared_host->slow_disk_end_time = Clock::now() + options_.deadline;
    }
  }
  const uint64_t batch_id = call.batch_id;
  const bool owns_rows = call.owns_rows;
  call.unanswered_row_count -= answered.size();
  call.unanswered_time = {};
  if (call.unanswered_row_count == 0) {
    if (header.outcome == RowOutcome::kComputed &&
        answered.size() == call.requests.size() && !call.is_waiting_for_load) {
      RecordLatency(call);
    }
    --host.outstanding_call_count;
    if (call.timeout_counter != nullptr) --*call.timeout_counter;
    calls_.erase(entry);
  }
  if (FindBatch(batch_id) == nullptr) return absl::OkStatus();
  if (header.outcome == RowOutcome::kComputed) {
    CompleteRows(batch_id, answered, reply);
  } else if (owns_rows) {
    HandleRefusal(batch_id, host, answered, header.outcome);
  }
  return absl::OkStatus();
}

void ClusterExpertClient::RecordTiming(const Call& call,
                                       const ExpertReplyHeader& header) {
  using std::chrono::microseconds;
  PendingBatch* batch = FindBatch(call.batch_id);
  if (batch == nullptr) return;
  ExpertCallTiming& timing = batch->progress.timing();
  timing.network_time = std::max<Duration>(
      Clock::now() - call.send_time - microseconds(header.host_microseconds),
      Duration::zero());
  timing.retry_time = call.send_time - batch->start_time;
  timing.load_time = timing.retry_time + microseconds(header.load_microseconds);
  timing.compute_time = microseconds(header.compute_microseconds);
  timing.host_thread_count = call.host->thread_count;
  timing.is_local = call.host->is_local;
  if (call.priority == Priority::kUrgent)
    call.host->network_time = timing.network_time;
}

void ClusterExpertClient::RecordLatency(const Call& call) {
  const TimePoint now = Clock::now();
  const Duration latency =
      std::max<Duration>(now - call.send_time, std::chrono::microseconds(1));
  const int row_count = call.requests.size();
  metrics_.call_seconds.Observe(ToSeconds(latency));
  HedgePolicy& hedge_policy = hedge_policies_[call.priority];
  const auto expected = hedge_policy.GetExpectedLatency(row_count);
  if (expected) {
    call.host->slowdowns[call.priority].RecordLatency(latency, *expected, now);
  }
  hedge_policy.RecordLatency(row_count, latency);
}

void ClusterExpertClient::CompleteRows(uint64_t batch_id,
                                       const RowRequests& requests,
                                       const ExpertReply& reply) {
  PendingBatch& batch = *FindBatch(batch_id);
  const std::vector<int> row_indices =
      batch.progress.StoreResults(requests, reply);
  if (!row_indices.empty()) batch.handlers.on_rows_complete(row_indices);
  if (batch.progress.IsComplete()) batches_.erase(batch_id);
}

void ClusterExpertClient::HandleRefusal(uint64_t batch_id,
                                        const HostState& host,
                                        const RowRequests& requests,
                                        RowOutcome outcome) {
  PendingBatch& batch = *FindBatch(batch_id);
  if (outcome == RowOutcome::kRefusedOverloaded) {
    batch.last_error = fmt::format("the queue of {} is full", host.address);
    return DeferRows(batch, requests, kOverloadRetryDelay);
  }
  if (outcome == RowOutcome::kLoadFailed) {
    batch.last_error = fmt::format(
        "{} has corrupt or unreadable weights for expert {}", host.address,
        GetFirstExpert(host.residency[batch.layer].failed_experts));
    return RetryRows(batch_id, requests, CallKind::kRetry);
  }
  RowRequests missing = batch.progress.SelectMissing(requests);
  const CallTargets targets = router_.RouteColdRows(
      batch.layer, GetRequestedExperts(missing), Clock::now());
  SendRows(batch_id, std::move(missing), targets, CallKind::kRetry);
}

void ClusterExpertClient::HandleDisconnect(HostState& host,
                                           const absl::Status& reason) {
  host.outstanding_call_count = 0;
  host.timed_out_load_count = 0;
  host.timed_out_call_count = 0;
  for (auto entry = calls_.begin(); entry != calls_.end();) {
    Call& call = entry->second;
    if (call.host != &host) {
      std::erase(call.hedge_hosts, &host);
      if (call.compared_host == &host) call.compared_host = nullptr;
      ++entry;
      continue;
    }
    PendingBatch* batch = FindBatch(call.batch_id);
    if (batch != nullptr && absl::IsDeadlineExceeded(reason))
      ++batch->blocked_call_count;
    if (batch != nullptr && call.owns_rows) {
      batch->last_error = fmt::format("lost {}: {}", host.address,
                                      std::string(reason.message()));
      RetryRows(call.batch_id, call.requests, CallKind::kRetry);
    }
    entry = calls_.erase(entry);
  }
}

}  // namespace moeserve
