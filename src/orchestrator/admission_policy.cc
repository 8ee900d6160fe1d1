#include "orchestrator/admission_policy.h"

#include <algorithm>
#include <cmath>

namespace moeserve {
namespace {

constexpr auto kDecayInterval = std::chrono::milliseconds(100);
constexpr double kOverloadTimeConstantSeconds = 5;
constexpr double kLeadTimeConstantSeconds = 60;
constexpr double kReplayTimeConstantSeconds = 30;
// A tenant's state is deleted once both of its values are below this.
constexpr double kNegligibleValue = 1e-3;
// The overload level rises from 0 to 1 between these refused fractions of work.
constexpr double kMinOverloadRefusedFraction = 0.02;
constexpr double kFullOverloadRefusedFraction = 0.06;
// Five full contexts, so that a small tenant's burst is little of it.
constexpr double kMaxLeadCallCount = 2e6;
// Predictions err, so a queue must not stay near its limit. Under overload the
// limit falls by this fraction of the mean pressure.
constexpr double kSustainedPrefillMargin = 0.7;
// The part of each limit that a tenant at its maximum lead cannot use.
constexpr double kPrefillHeadroom = 0.5;
constexpr double kStreamHeadroom = 0.1;
// The backlog limit of such a tenant; it is inversely proportional to the lead.
constexpr double kMinBacklogLimit = 0.35;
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
  const double overload_level = GetOverloadLevel();
  const double penalty =
      overload_level *
      std::min(1.0, (GetLead(request) + request.work) / GetMaxLead(request));
  const double stream_limit = 1 - kStreamHeadroom * penalty;
  const double prefill_limit =
      (1 - kSustainedPrefillMargin * overload_level * mean_prefill_pressure_) *
      (1 - kPrefillHeadroom * penalty);

  const char* exhausted_resource = nullptr;
  if (pressure.kv_memory > stream_limit) {
    exhausted_resource = "KV memory is full";
  } else if (pressure.decode > stream_limit) {
    exhausted_resource = "decode capacity is exhausted";
  } else if (pressure.prefill > prefill_limit ||
             pressure.backlog * penalty > kMinBacklogLimit) {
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

double AdmissionPolicy::GetOverloadLevel() const {
  // The 1 keeps the fraction defined, and lets it decay while nothing arrives.
  const double refused_fraction = refused_work_ / (offered_work_ + 1);
  return std::clamp(
      (refused_fraction - kMinOverloadRefusedFraction) /
          (kFullOverloadRefusedFraction - kMinOverloadRefusedFraction),
      0.0, 1.0);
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
  const double relative_weight =
      request.weight * refused_work_per_weight_ / (refused_work_ + 1);
  return kMaxLeadCallCount * std::max(1.0, relative_weight);
}

absl::Status AdmissionPolicy::RecordDecision(const Request& request,
                                             const char* exhausted_resource) {
  if (exhausted_resource == nullptr) {
    offered_work_ += request.work;
    AddWork(request, request.work);
    return absl::OkStatus();
  }
  if (!request.has_alternative) {
    offered_work_ += request.work;
    refused_work_ += request.work;
    refused_work_per_weight_ += request.work / request.weight;
  }
  return absl::ResourceExhaustedError(exhausted_resource);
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
  const double overload_factor =
      std::exp(-seconds / kOverloadTimeConstantSeconds);
  offered_work_ *= overload_factor;
  refused_work_ *= overload_factor;
  refused_work_per_weight_ *= overload_factor;
  mean_prefill_pressure_ = std::lerp(last_prefill_pressure_,
                                     mean_prefill_pressure_, overload_factor);

  const double lead_factor = std::exp(-seconds / kLeadTimeConstantSeconds);
  const double replay_factor = std::exp(-seconds / kReplayTimeConstantSeconds);
  for (auto& [tenant, state] : tenants_) {
    state.finish_time = (state.finish_time - virtual_time_) * lead_factor;
    state.replay_seconds *= replay_factor;
  }
  virtual_time_ = 0;
  absl::erase_if(tenants_, [](const auto& entry) {
    return std::max(entry.second.finish_time, entry.second.replay_seconds) <
           kNegligibleValue;
  });
}

}  // namespace moeserve
