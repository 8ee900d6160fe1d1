#include "orchestrator/admission/admission_simulation_testing.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <random>

#include "model/generation_request.h"
#include "orchestrator/admission/admission_policy.h"

namespace moeserve {
namespace {

// Fitted to the admission decisions of `standard` on 7 cores.
constexpr double kSimulatedGapSeconds = 0.047;
constexpr double kSimulatedStreamShare = 0.45 / 175;
constexpr double kSimulatedQueueLimitSeconds = 0.76;

double GetSimulatedPrefillSeconds(double begin, double end) {
  return (end - begin) * (1 + (begin + end) / 3200) / 36000;
}

class SimulatedMachine {
 public:
  explicit SimulatedMachine(const OrchestratorSimulationOptions& options)
      : options_(options), random_(options.seed) {}

  // Returns a gamma interval with a coefficient of variation of 1.5.
  double DrawInterval(const SimulatedTenant& tenant) {
    return std::gamma_distribution<double>(
        1 / 2.25, 2.25 / (tenant.load * kSimulatedCapacity))(random_);
  }

  void AdvanceTo(double time_s) {
    while (now_s_ < time_s) {
      const double step_s = std::min(time_s - now_s_, 0.01);
      now_s_ += step_s;
      Prefill(step_s * GetPrefillShare());
      while (!streams_.empty() && streams_.begin()->first <= now_s_) {
        const Job job = streams_.extract(streams_.begin()).mapped();
        policy_.CorrectWork(job.request, job.work);
      }
    }
  }

  void OfferRequest(int tenant_index, SimulatedTenant& tenant) {
    const int output_length = DrawLength(200, 1000);
    const int max_tokens = std::max(output_length, tenant.max_tokens);
    const int length = DrawLength(tenant.mean_prompt_length, 4096 - max_tokens);
    const int prefix_length = 0.4 * (length - 1);
    int& cached_length = cached_lengths_[tenant_index];
    const int start = std::min(prefix_length, cached_length);
    const auto count_calls = [&](int token_count) -> double {
      return CountExpertCalls(24, length, start, token_count);
    };
    const Job job{{tenant_index, tenant.weight, count_calls(max_tokens)},
                  count_calls(output_length),
                  GetSimulatedPrefillSeconds(start, length),
                  output_length * kSimulatedGapSeconds};
    const double deadline_s =
        now_s_ + kSimulatedQueueLimitSeconds + std::max(0, length - 1000) / 1e3;
    const auto entry = queue_.emplace(deadline_s, job);
    const ResourcePressure pressure = GetPressure(deadline_s, job);
    const bool is_admitted =
        policy_
            .AdmitRequest(job.request, pressure, TimePoint(FromSeconds(now_s_)))
            .ok();
    if (is_admitted) {
      cached_length = std::max(cached_length, prefix_length);
    } else {
      queue_.erase(entry);
    }
    if (now_s_ < options_.warm_up_s) return;
    ++tenant.offered_count;
    if (!is_admitted) return;
    ++tenant.admitted_count;
    tenant.tight_count += pressure.prefill > 0.7 ? 1 : 0;
    tenant.expert_call_count += job.work;
    tenant.output_token_count += output_length;
  }

 private:
  struct Job {
    AdmissionPolicy::Request request;
    double work;
    double prefill_s;  // Remaining.
    double decode_s;
  };

  int DrawLength(double mean, int max) {
    const double length = std::lognormal_distribution<double>(
        std::log(mean) - 0.32, 0.8)(random_);
    return std::clamp<double>(length, 1, max);
  }

  double GetPrefillShare() const {
    return std::max(0.02, 1 - streams_.size() * kSimulatedStreamShare);
  }

  void Prefill(double available_s) {
    while (!queue_.empty()) {
      Job& job = queue_.begin()->second;
      job.prefill_s -= available_s;
      if (job.prefill_s > 0) return;
      available_s = -job.prefill_s;
      streams_.emplace(now_s_ + job.decode_s, job);
      queue_.erase(queue_.begin());
    }
  }

  // Requires that `job` is queued.
  ResourcePressure GetPressure(double deadline_s, const Job& job) const {
    const double stream_count = streams_.size() + queue_.size();
    ResourcePressure pressure{
        .decode = stream_count * kSimulatedStreamShare / 0.9,
        .kv_memory = stream_count / options_.max_stream_count};
    if (queue_.size() == 1) return pressure;
    double delay_s = 0;
    for (const auto& [queued_deadline_s, queued_job] : queue_) {
      delay_s += queued_job.prefill_s / GetPrefillShare();
      if (queued_deadline_s < deadline_s) continue;
      pressure.prefill =
          std::max(pressure.prefill, delay_s / (queued_deadline_s - now_s_));
    }
    pressure.backlog = (delay_s - job.prefill_s / GetPrefillShare()) /
                       kSimulatedQueueLimitSeconds;
    return pressure;
  }

  const OrchestratorSimulationOptions options_;
  std::mt19937_64 random_;
  AdmissionPolicy policy_;
  double now_s_ = 0;
  std::multimap<double, Job> queue_;    // By deadline.
  std::multimap<double, Job> streams_;  // By end time.
  std::map<int, int> cached_lengths_;   // By tenant.
};

}  // namespace

void SimulateOrchestrator(const OrchestratorSimulationOptions& options,
                          std::vector<SimulatedTenant>& tenants) {
  SimulatedMachine machine(options);
  std::multimap<double, int> arrivals;
  for (int index = 0; index < tenants.size(); ++index) {
    // Starting earlier makes the first arrivals stationary.
    double time_s = -100 / (tenants[index].load * kSimulatedCapacity);
    while (time_s < 0) time_s += machine.DrawInterval(tenants[index]);
    arrivals.emplace(tenants[index].start_time_s + time_s, index);
  }
  while (arrivals.begin()->first < options.warm_up_s + options.measured_s) {
    const auto [time_s, index] = *arrivals.begin();
    arrivals.erase(arrivals.begin());
    machine.AdvanceTo(time_s);
    machine.OfferRequest(index, tenants[index]);
    arrivals.emplace(time_s + machine.DrawInterval(tenants[index]), index);
  }
}

}  // namespace moeserve
