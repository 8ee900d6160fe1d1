// The methods of ClusterExpertClient that run from its timer.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "orchestrator/expert_client/cluster_expert_client.h"

namespace moeserve {
namespace {

// The resolution of all timeouts except hedges, which set the timer themselves.
constexpr Duration kMaxTimerInterval = LivenessMonitor::kStallTimeout / 3;
// A delay of the whole default gap limit.
constexpr Duration kMinStallDuration = std::chrono::milliseconds(50);
// If 1% of calls stall, a token would meet a stalled first hedge too often.
constexpr int kMaxHedgeCount = 2;
// Rows that pile up during a load then pass through all layers, and drain in
// this multiple of its time at a utilization of 75%.
constexpr int kBacklogTimePerWaitTime = 3;
// A prefetch is a message for each replica of each layer.
constexpr Duration kMinPrefetchInterval = std::chrono::seconds(1);
// A disk is slow if another loads an expert this much faster.
constexpr int kMinDiskSpeedRatio = 4;

}  // namespace

void ClusterExpertClient::ScheduleTimer(TimePoint time, TimePoint now) {
  if (is_timer_running_ && timer_->expiry() <= time) return;
  if (!std::exchange(is_timer_running_, true)) last_timer_time_ = now;
  timer_->expires_at(std::min(time, now + kMaxTimerInterval));
  timer_->async_wait([this, timer = std::weak_ptr(timer_)](auto error) {
    if (!error && !timer.expired()) HandleTimer();
  });
}

void ClusterExpertClient::HandleTimer() {
  const TimePoint now = Clock::now();
  const Duration elapsed = now - last_timer_time_;
  // A longer interval means that this process was paused or its loop was busy,
  // which is no evidence against a host.
  const Duration counted_time = std::min(elapsed, 2 * kMaxTimerInterval);
  hosts_.CheckHosts(counted_time);
  // After a pause, replies may be waiting in the socket; the time of the pause
  // counts against the calls only from the next expiry.
  const TimePoint evaluation_time =
      elapsed > counted_time ? last_timer_time_ : now;
  TimePoint next_hedge_time = TimePoint::max();
  CheckBatches(now);
  for (auto& [call_id, call] : calls_) {
    CountStall(call, evaluation_time);
    CountTimeout(call, counted_time);
    if (!call.owns_rows || FindBatch(call.batch_id) == nullptr) continue;
    CheckCall(call, evaluation_time);
    if (call.hedge_time > now)
      next_hedge_time = std::min(next_hedge_time, call.hedge_time);
  }
  is_timer_running_ = false;
  if (!batches_.empty() || !calls_.empty()) ScheduleTimer(next_hedge_time, now);
}

void ClusterExpertClient::CountStall(Call& call, TimePoint now) {
  const Duration excess_time = now - call.send_time - kMinStallDuration;
  if (excess_time < Duration::zero() || call.is_stalled ||
      call.priority != Priority::kUrgent || call.is_waiting_for_load ||
      now < load_backlog_deadline_)
    return;
  const auto latency =
      hedge_policies_.urgent.GetExpectedLatency(call.requests.size());
  call.is_stalled = latency && excess_time >= *latency;
  if (!call.is_stalled) return;
  metrics_.stalled_calls.Increment();
  stalled_row_count_ += call.unanswered_row_count;
}

void ClusterExpertClient::CountTimeout(Call& call, Duration elapsed) {
  HostState& host = *call.host;
  if (call.timeout_counter != nullptr || host.liveness.IsSuspected()) return;
  call.unanswered_time += elapsed;
  if (call.unanswered_time < options_.GetCallTimeout()) return;
  call.timeout_counter = call.is_waiting_for_load ? &host.timed_out_load_count
                                                  : &host.timed_out_call_count;
  const std::string error =
      fmt::format("{} did not {} layer {} within {:.0f} ms", host.address,
                  call.is_waiting_for_load ? "load" : "compute", call.layer,
                  ToMilliseconds(options_.GetCallTimeout()));
  if (++*call.timeout_counter == 1) spdlog::warn("expert host {}", error);
  if (PendingBatch* batch = FindBatch(call.batch_id)) batch->last_error = error;
}

// Returns whether the call depends on a host with a timed-out call, and can go
// to hosts without one.
bool ClusterExpertClient::ShouldLeaveHost(const Call& call,
                                          TimePoint now) const {
  const ExpertMask available = call.host->GetAvailableExperts(call.layer);
  if (available == kAllExperts) return false;
  ExpertMask experts = GetRequestedExperts(call.requests);
  if (IsSubset(experts, available)) return false;
  for (const CallTarget& target : router_.RouteRetry(call.layer, experts, now))
    experts &= ~(target.experts & target.host->GetAvailableExperts(call.layer));
  return experts == 0;
}

void ClusterExpertClient::CheckCall(Call& call, TimePoint now) {
  if (now >= call.hedge_time)
    FindBatch(call.batch_id)->progress.RecordLateHost(call.host->address);
  if (call.host->liveness.IsSuspected() || ShouldLeaveHost(call, now))
    return MoveCall(call, now);
  if (call.is_waiting_for_load) {
    CheckWaitingCall(call, now);
  } else if (now >= call.hedge_time && now >= load_backlog_deadline_) {
    HedgeCall(call, now);
  }
}

void ClusterExpertClient::CheckWaitingCall(const Call& call, TimePoint now) {
  const ExpertMask cold_experts =
      GetRequestedExperts(call.requests) &
      ~call.host->residency[call.layer].warm_experts;
  const Duration wait_time = now - call.send_time;
  const bool is_slow = wait_time >= options_.slow_load_threshold;
  if (is_slow || router_.IsMostOfLayer(cold_experts))
    PrefetchAllLayers(cold_experts, now);
  if (is_slow) {
    load_backlog_deadline_ = std::max(
        load_backlog_deadline_, now + kBacklogTimePerWaitTime * wait_time);
  }
  if (const std::optional<Duration> time_per_expert =
          call.host->load_time_meter.RecordWait(now,
                                                options_.GetCallTimeout())) {
    ProbeOtherDisk(call, *time_per_expert, now);
  }
}

// Moving the rows without this evidence would repeat loads that are slow on
// every host.
void ClusterExpertClient::ProbeOtherDisk(const Call& call,
                                         Duration time_per_expert,
                                         TimePoint now) {
  const std::optional<CallTarget> target = router_.RouteLoadProbe(
      call.layer, GetRequestedExperts(call.requests), *call.host, now);
  if (!target) return;
  const auto row =
      std::ranges::find_if(call.requests, [&](const RowRequest& request) {
        return (request.experts & target->experts) != 0;
      });
  Call& probe =
      SendCall(call.batch_id, *target, {{row->row_index, target->experts}},
               CallKind::kLoadProbe);
  probe.compared_host = call.host;
  probe.probe_deadline = now + time_per_expert / kMinDiskSpeedRatio;
}

// The call stays outstanding, because its host may still answer first.
void ClusterExpertClient::MoveCall(Call& call, TimePoint now) {
  FindBatch(call.batch_id)->last_error =
      fmt::format("{} does not respond", call.host->address);
  if (router_.RouteRetry(call.layer, GetRequestedExperts(call.requests), now)
          .empty()) {
    return;
  }
  call.owns_rows = false;
  RetryRows(call.batch_id, call.requests, CallKind::kRetry);
}

void ClusterExpertClient::HedgeCall(Call& call, TimePoint now) {
  HedgePolicy& hedge_policy = hedge_policies_[call.priority];
  RowRequests missing =
      FindBatch(call.batch_id)->progress.SelectMissing(call.requests);
  if (++call.late_count == 1) {
    metrics_.late_calls.Increment();
    HostConnections::ProbeHost(*call.host, /*has_late_call=*/true);
  }
  call.hedge_time = call.late_count < kMaxHedgeCount
                        ? now + hedge_policy.GetHedgeDelay(call.requests.size())
                        : TimePoint::max();

  std::vector<const HostState*> tried_hosts = {call.host};
  std::ranges::copy(call.hedge_hosts, std::back_inserter(tried_hosts));
  CallTargets targets = router_.RouteHedge(call.layer, tried_hosts, now);
  // A hedge is one message, to the first replica that has most of the experts.
  const ExpertMask experts = GetRequestedExperts(missing);
  const auto target =
      std::ranges::max_element(targets, {}, [&](const CallTarget& candidate) {
        return CountExperts(candidate.experts & experts);
      });
  if (target == targets.end() || (target->experts & experts) == 0 ||
      !hedge_policy.AcquireHedge(missing.size())) {
    return;
  }
  call.hedge_hosts.push_back(target->host);
  SendRows(call.batch_id, std::move(missing), {*target}, CallKind::kHedge);
}

void ClusterExpertClient::PrefetchAllLayers(ExpertMask waiting_experts,
                                            TimePoint now) {
  if (!options_.enable_cold_prefetch || now < next_prefetch_time_) return;
  next_prefetch_time_ = now + kMinPrefetchInterval;
  for (int layer = 0; layer < config_.layer_count; ++layer) {
    for (const CallTarget& target :
         router_.RoutePrefetch(layer, waiting_experts, now)) {
      HostConnections::SendControl(
          *target.host,
          {.kind = ExpertControl::Kind::kPrefetch,
           .block_size = static_cast<uint8_t>(router_.block_size()),
           .layer = static_cast<uint16_t>(layer),
           .low_experts = GetLowHalf(target.experts),
           .high_experts = GetHighHalf(target.experts)});
    }
  }
}

void ClusterExpertClient::CheckBatches(TimePoint now) {
  for (auto entry = batches_.begin(); entry != batches_.end();) {
    auto& [batch_id, batch] = *entry;
    if (now < batch.start_time + options_.deadline) {
      if (!batch.deferred_rows.empty() && now >= batch.retry_time) {
        RetryRows(
            batch_id, std::exchange(batch.deferred_rows, {}),
            batch.last_error.empty() ? CallKind::kFirst : CallKind::kRetry);
      }
      ++entry;
      continue;
    }
    metrics_.failed_batches.Increment();
    batch.handlers.on_failure(absl::UnavailableError(
        fmt::format("no expert host served layer {} within {} s{}{}",
                    batch.layer, ToSeconds(options_.deadline),
                    batch.last_error.empty() ? "" : ": ", batch.last_error)));
    entry = batches_.erase(entry);
  }
}

}  // namespace moeserve
