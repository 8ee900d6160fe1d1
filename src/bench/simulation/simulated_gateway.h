#ifndef MOESERVE_BENCH_SIMULATION_SIMULATED_GATEWAY_H_
#define MOESERVE_BENCH_SIMULATION_SIMULATED_GATEWAY_H_

#include <list>
#include <optional>
#include <vector>

#include "bench/request_record.h"
#include "bench/simulation/process.h"
#include "gateway/session_client/generation.h"
#include "protocol/cluster/cluster_agent.h"

namespace moeserve::simulation {

struct AdmissionRecord {
  std::optional<double> first_admission_time_s;
  int max_failover_count = 0;  // Without a token between them.
};

struct SimulatedPrompt {
  bench::RequestRecord* record;
  AdmissionRecord* admission;
};

// The routing part of a gateway, with the clients. It has no HTTP server, quota
// or ledger.
class SimulatedGateway {
 public:
  // The times of records are relative to `start_time`.
  SimulatedGateway(Process& process, const ModelConfig& config,
                   TimePoint start_time);

  // Sends the prompts of one request at its arrival time, and fills their
  // records, which must outlive the gateway. Checks each token against the
  // simulated model.
  void ScheduleRequest(std::vector<SimulatedPrompt> prompts,
                       double tenant_weight);

  // All clients disconnect at `time`.
  void ScheduleCutOff(TimePoint time);

  int unfinished_request_count() const { return unfinished_request_count_; }

 private:
  class Client final : private Generation::Observer {
   public:
    Client(SimulatedGateway& gateway, const SimulatedPrompt& prompt)
        : gateway_(gateway),
          record_(*prompt.record),
          admission_(*prompt.admission) {}

    // `entry` is this client in the gateway's list.
    void Start(std::list<Client>::iterator entry, double tenant_weight,
               const PromptGroup& group);
    void CutOff();  // Destroys the client.

   private:
    void HandleAdmission(int cached_token_count) override;
    void HandleToken(SampledToken token, bool is_last) override;
    void HandleGenerationFailure(const absl::Status& error) override;
    void HandleFailover() override;
    void Finish(bench::Outcome outcome);  // Destroys the client.

    SimulatedGateway& gateway_;
    bench::RequestRecord& record_;
    AdmissionRecord& admission_;
    int failover_count_ = 0;  // Since the last token.
    std::list<Client>::iterator entry_;
    GenerationRequest request_;
    std::optional<Generation> generation_;
  };

  double GetElapsedSeconds() const {
    return ToSeconds(Clock::now() - start_time_);
  }

  Process& process_;
  const TimePoint start_time_;
  const GenerationOptions generation_options_;
  OrchestratorPool pool_;
  ClusterAgent agent_;
  std::list<Client> clients_;
  int unfinished_request_count_ = 0;
};

}  // namespace moeserve::simulation

#endif  // MOESERVE_BENCH_SIMULATION_SIMULATED_GATEWAY_H_
