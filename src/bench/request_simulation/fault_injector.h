#ifndef MOESERVE_BENCH_REQUEST_SIMULATION_FAULT_INJECTOR_H_
#define MOESERVE_BENCH_REQUEST_SIMULATION_FAULT_INJECTOR_H_

#include <deque>

#include "bench/request_simulation/history.h"
#include "bench/request_simulation/paced_orchestrator.h"

namespace moeserve::request_simulation {

// Executes the scenario's faults and changes of tenants.
class FaultInjector {
 public:
  // The references must outlive the injector.
  FaultInjector(Environment& environment, const Scenario& scenario,
                History& history, in_memory::Store& store,
                LedgerNetwork& ledger_network, PacedOrchestrator& orchestrator,
                std::deque<GatewayNode>& gateways)
      : environment_(environment),
        scenario_(scenario),
        history_(history),
        store_(store),
        ledger_network_(ledger_network),
        orchestrator_(orchestrator),
        gateways_(gateways) {}

  void ScheduleFaults();

  // Returns true once all have ended, and the gateways can know that.
  bool IsIdle() const { return Clock::now() >= end_time_; }

 private:
  void Schedule(Duration delay, Duration duration, simulation::Action action);
  void StartFault(const Fault& fault);
  void ChangeCap(TenantId tenant_id, int64_t monthly_expert_calls);
  void ChangeTenant(const TenantChange& change);

  Environment& environment_;
  const Scenario& scenario_;
  History& history_;
  in_memory::Store& store_;
  LedgerNetwork& ledger_network_;
  PacedOrchestrator& orchestrator_;
  std::deque<GatewayNode>& gateways_;
  TimePoint end_time_;
};

}  // namespace moeserve::request_simulation

#endif  // MOESERVE_BENCH_REQUEST_SIMULATION_FAULT_INJECTOR_H_
