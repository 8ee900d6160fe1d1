#ifndef MOESERVE_BENCH_REQUEST_SIMULATION_PACED_ORCHESTRATOR_H_
#define MOESERVE_BENCH_REQUEST_SIMULATION_PACED_ORCHESTRATOR_H_

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "bench/request_simulation/scenario.h"
#include "bench/simulation/process.h"
#include "model/config.h"
#include "model/generation_request.h"
#include "net/rpc/rpc_server.h"
#include "protocol/session/received_grammars.h"

namespace moeserve::request_simulation {

// A fake orchestrator that sends a token of GenerateOutput() to each session at
// each interval. It refuses, delays, preempts and fails sessions at random.
class PacedOrchestrator {
 public:
  // Gets the request's seed and prompt length, and the tokens said to be
  // billed.
  using PublicationCallback = std::function<void(uint64_t, int, int)>;

  PacedOrchestrator(Environment& environment, const Scenario& scenario,
                    simulation::Process& process,
                    PublicationCallback on_publication);

  // Loses all sessions and connections.
  void Restart();

  // Counts the tenant's unfinished sessions that started before `start_time`.
  int CountSessions(TenantId tenant_id, TimePoint start_time) const;
  bool HasSessions() const;

 private:
  struct Session {
    wire::StartSession start;
    GenerationRequest request;
    std::vector<TokenId> output;
    int position = 0;
    TimePoint start_time;
    TimePoint first_token_time;
    bool is_admitted = false;
  };

  struct Link {
    Connection* connection = nullptr;
    std::map<uint64_t, Session> sessions;
    ReceivedGrammars grammars;
  };

  absl::Status HandleFrame(Connection& connection, const Frame& frame);
  void StartSession(Link& link, const wire::StartSession& start,
                    wire::SessionEvents& events);
  void AdmitSession(Session& session, wire::SessionEvents& events);
  // Returns false if the session is gone.
  bool AdvanceSession(Session& session, wire::SessionEvents& events);
  void GenerateTokens();

  Environment& environment_;
  const Scenario& scenario_;
  simulation::Process& process_;
  const PublicationCallback on_publication_;
  std::list<Link> links_;
  std::map<std::string, uint64_t> request_hashes_;  // By request id.
  std::optional<PeriodicTimer> timer_;              // Absent without sessions.
  std::unique_ptr<RpcServer> server_;
};

}  // namespace moeserve::request_simulation

#endif  // MOESERVE_BENCH_REQUEST_SIMULATION_PACED_ORCHESTRATOR_H_
