#ifndef MOESERVE_BENCH_SIMULATION_SIMULATED_GATEWAY_H_
#define MOESERVE_BENCH_SIMULATION_SIMULATED_GATEWAY_H_

#include <list>
#include <optional>

#include "bench/request_record.h"
#include "bench/simulation/process.h"
#include "gateway/session_client/generation.h"
#include "protocol/cluster/cluster_agent.h"

namespace moeserve::simulation {

// The routing part of a gateway, with the clients. It has no HTTP server, quota
// or ledger.
class SimulatedGateway {
 public:
  // The times of records are relative to `start_time`.
  SimulatedGateway(Process& process, const ModelConfig& config,
                   TimePoint start_time);

  // Sends `record.request` at its arrival time, and fills `record`, which must
  // outlive the gateway. Checks each token against the simulated model.
  void ScheduleRequest(bench::RequestRecord& record, double tenant_weight);

  int unfinished_request_count() const { return unfinished_request_count_; }

 private:
  class Client final : private Generation::Observer {
   public:
    Client(SimulatedGateway& gateway, bench::RequestRecord& record)
        : gateway_(gateway), record_(record) {}

    // `entry` is this client in the gateway's list.
    void Start(std::list<Client>::iterator entry, double tenant_weight);

   private:
    void HandleAdmission(int cached_token_count) override;
    void HandleToken(SampledToken token, bool is_last) override;
    void HandleGenerationFailure(const absl::Status& error) override;
    void HandleFailover() override { ++record_.resume_count; }
    void Finish(bench::Outcome outcome);  // Destroys the client.

    SimulatedGateway& gateway_;
    bench::RequestRecord& record_;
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
