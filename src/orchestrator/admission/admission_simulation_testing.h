#ifndef MOESERVE_ORCHESTRATOR_ADMISSION_ADMISSION_SIMULATION_TESTING_H_
#define MOESERVE_ORCHESTRATOR_ADMISSION_ADMISSION_SIMULATION_TESTING_H_

#include <cstdint>
#include <vector>

namespace moeserve {

// The requests/s of the `peak` workload that the simulated machine completes.
inline constexpr double kSimulatedCapacity = 18;

struct SimulatedTenant {
  double load = 0;  // Offered, as a fraction of kSimulatedCapacity.
  double weight = 1;
  double mean_prompt_length = 1000;
  // If not 0, every request has this max_tokens and stops early.
  int max_tokens = 0;
  double start_time_s = 0;

  // Results, without the warm-up.
  int offered_count = 0;
  int admitted_count = 0;
  // Admitted with a prefill pressure above 0.7, which leaves little margin.
  int tight_count = 0;
  double expert_call_count = 0;
  double output_token_count = 0;
};

struct OrchestratorSimulationOptions {
  uint64_t seed = 1;
  double warm_up_s = 30;
  double measured_s = 300;
  int max_stream_count = 2000;  // That the KV memory holds.
};

// Offers the bursty arrivals, lengths and shared prefixes of `peak` to an
// AdmissionPolicy. Its machine decodes every stream at a fixed gap, and
// prefills in the remaining time, earliest deadline first.
void SimulateOrchestrator(const OrchestratorSimulationOptions& options,
                          std::vector<SimulatedTenant>& tenants);

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_ADMISSION_ADMISSION_SIMULATION_TESTING_H_
