#include "orchestrator/admission/admission_policy.h"

#include <algorithm>
#include <cmath>

namespace moeserve {
namespace {

constexpr auto kDecayInterval = std::chrono::milliseconds(100);
constexpr double kPressureTimeConstantSeconds = 5;
constexpr double kLeadTimeConstantSeconds = 60;
constexpr double kDemandTimeConstantSeconds = 20;
constexpr double kReplayTimeConstantSeconds = 30;
// A tenant's state is deleted once all of its values are below this.
constexpr double kNegligibleValue = 1e-3;
// Five full contexts, so that a small tenant's burst is little of it.
constexpr double kMaxLeadCallCount = 2e6;
// Predictions err, so a queue must not stay near its limit. Under overload the
// limit falls by this fraction of the mean pressure.
constexpr double kSustainedPrefillMargin = 0.7;
// The part of each limit that a tenant at its maximum lead cannot use.
constexpr double kPrefillHeadroom = 0.5;
constexpr double kStreamHeadroom = 0.1;
// The backlog limit of such a tenant; it is inversely proportional to the lead.
constexpr double kMinBacklogLimit = 0.3;
// Many small tenants can cause an overload without building up leads. Their
// excess counts as this much of the maximum lead.
constexpr double kExcessLeadFraction = 0.7;
// While the excess is refused, the streams drain faster than other requests add
// to them, so those may pass the decode limit by this much after a slowdown.
constexpr double kDecodeOvercommitment = 0.15;
// The prefill time of recent replays beyond which a tenant's replays wait for a
// prefill delay below kMaxExcessReplayDelay.
constexpr double kReplayAllowanceSeconds = 5;
constexpr Duration kMaxExcessReplayDelay = std::chrono::milliseconds(300);

constexpr const char* kPrefillQueueIsFull = "the prefill queue is full";

}  // namespace

absl::Status AdmissionPolicy::AdmitRequest(const Request& request,
                                           const ResourcePressure& pressure,
                                           TimePoint now) {
  DecayState(now);
  last_prefill_pressure_ = std::min(1.0, pressure.prefill);
  overload_meter_.set_gateway_refused_fraction(
      request.gateway_refused_fraction);
  const double overload_level = overload_meter_.GetLevel();
  const double penalty =
      overload_level *
      std::min(1.0, (GetLead(request) + request.work) / GetMaxLead(request));
  const double demand = GetDemand(request);
  const double excess = overload_meter_.GetExcess(demand);
  const double backlog_penalty =
      std::lerp(penalty, 1,
                kExcessLeadFraction * excess *
                    std::max(0.0, 1 - demand / kMaxLeadCallCount));
  const double decode_pressure =
      pressure.decode +
      excess * std::max(0.0, pressure.sustained_decode - pressure.decode);
  const double stream_limit = 1 - kStreamHeadroom * penalty;
  const double decode_limit =
      stream_limit + kDecodeOvercommitment * (GetOverloadSeverity() - excess);
  const double prefill_limit =
      (1 - kSustainedPrefillMargin * overload_level * mean_prefill_pressure_) *
      (1 - kPrefillHeadroom * penalty);

  const char* exhausted_resource = nullptr;
  if (pressure.kv_memory > stream_limit) {
    exhausted_resource = "KV memory is full";
  } else if (decode_pressure > decode_limit) {
    exhausted_resource = "decode capacity is exhausted";
  } else if (pressure.prefill > prefill_limit ||
             pressure.backlog * backlog_penalty > kMinBacklogLimit) {
    exhausted_resource = kPrefillQueueIsFull;
  }
  return RecordDecision(request, exhausted_resource);
}

absl::Status AdmissionPolicy::AdmitReplay(const Request& request,
                                          Duration prefill_time,
                                          Duration prefill_delay,
                                          TimePoint now) {
  DecayState(now);
  double& replay_seconds = tenants_[request.tenant].replay_seconds;
  if (replay_seconds > kReplayAllowanceSeconds &&
      prefill_delay > kMaxExcessReplayDelay) {
    return RecordDecision(request, kPrefillQueueIsFull);
  }
  replay_seconds += ToSeconds(prefill_time);
  return RecordDecision(request, nullptr);
}

void AdmissionPolicy::CorrectWork(const Request& request, double actual_work) {
  AddWork(request, actual_work - request.work);
}

double AdmissionPolicy::GetLead(const Request& request) const {
  const auto entry = tenants_.find(request.tenant);
  if (entry == tenants_.end()) return 0;
  return std::max(0.0, entry->second.finish_time - virtual_time_) *
         request.weight;
}

// One request of a competitor with a lower weight advances the virtual time by
// several of this tenant's, so its lead needs a range that much larger.
double AdmissionPolicy::GetMaxLead(const Request& request) const {
  return kMaxLeadCallCount *
         std::max(1.0, overload_meter_.GetRelativeWeight(request.weight));
}

double AdmissionPolicy::GetDemand(const Request& request) const {
  const auto entry = tenants_.find(request.tenant);
  return request.work + (entry == tenants_.end() ? 0 : entry->second.demand);
}

absl::Status AdmissionPolicy::RecordDecision(const Request& request,
                                             const char* exhausted_resource) {
  const bool is_refused = exhausted_resource != nullptr;
  if (!is_refused || !request.has_alternative) {
    const double demand = tenants_[request.tenant].demand += request.work;
    overload_meter_.RecordOffer({request.work, request.weight, demand},
                                is_refused);
  }
  if (is_refused) return absl::ResourceExhaustedError(exhausted_resource);
  AddWork(request, request.work);
  return absl::OkStatus();
}

void AdmissionPolicy::AddWork(const Request& request, double work) {
  const double finish_time =
      virtual_time_ + (GetLead(request) + work) / request.weight;
  tenants_[request.tenant].finish_time = finish_time;
  virtual_time_ = std::max(virtual_time_,
                           finish_time - GetMaxLead(request) / request.weight);
}

void AdmissionPolicy::DecayState(TimePoint now) {
  if (now - last_decay_time_ < kDecayInterval) return;
  const double seconds = ToSeconds(now - last_decay_time_);
  last_decay_time_ = now;
  overload_meter_.AdvanceTime(now);
  mean_prefill_pressure_ =
      std::lerp(last_prefill_pressure_, mean_prefill_pressure_,
                std::exp(-seconds / kPressureTimeConstantSeconds));

  const double lead_factor = std::exp(-seconds / kLeadTimeConstantSeconds);
  const double replay_factor = std::exp(-seconds / kReplayTimeConstantSeconds);
  const double demand_factor = std::exp(-seconds / kDemandTimeConstantSeconds);
  for (auto& [tenant, state] : tenants_) {
    state.finish_time = (state.finish_time - virtual_time_) * lead_factor;
    state.replay_seconds *= replay_factor;
    state.demand *= demand_factor;
  }
  virtual_time_ = 0;
  absl::erase_if(tenants_, [](const auto& entry) {
    return std::max({entry.second.finish_time, entry.second.replay_seconds,
                     entry.second.demand}) < kNegligibleValue;
  });
}

}  // namespace moeserve
