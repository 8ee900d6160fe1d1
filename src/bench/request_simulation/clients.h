#ifndef MOESERVE_BENCH_REQUEST_SIMULATION_CLIENTS_H_
#define MOESERVE_BENCH_REQUEST_SIMULATION_CLIENTS_H_

#include <deque>
#include <string>

#include "bench/request_simulation/response_checker.h"

namespace moeserve::request_simulation {

// Sends the scenario's requests, with random repeats, resumes, cancels and
// connection faults. It must outlive the gateways' exchanges.
class Clients {
 public:
  // The references must outlive the clients.
  Clients(Environment& environment, const Scenario& scenario, History& history,
          const in_memory::Store& store, std::deque<GatewayNode>& gateways)
      : environment_(environment),
        scenario_(scenario),
        history_(history),
        store_(store),
        gateways_(gateways) {}

  void ScheduleRequests();

  // Resumes each failed request, without faults, until its outcome is final.
  void ResumeFailedRequests();

  // Returns true if no attempt is scheduled or waits for its response.
  bool IsIdle() const { return pending_count_ == 0; }

 private:
  void ScheduleAction(Duration delay, std::function<void()> action);
  // Returns the id that a response or a listing has shown, or "".
  std::string FindRequestId(RequestHistory& request, int prompt_index);
  void SendPost(RequestHistory& request);
  void SendResume(RequestHistory& request, int prompt_index);
  void SendCancel(RequestHistory& request);
  void SendRepeatOrResume(RequestHistory& request);
  void Send(Attempt attempt, HttpRequest http_request);
  void DrawConnectionFault(ClientConnection& connection, bool is_stream);
  void HandleEnd(const Attempt& attempt);

  Environment& environment_;
  const Scenario& scenario_;
  History& history_;
  const in_memory::Store& store_;
  std::deque<GatewayNode>& gateways_;
  std::deque<ResponseChecker> checkers_;
  std::deque<ClientConnection> connections_;
  int pending_count_ = 0;
  bool is_final_phase_ = false;
};

}  // namespace moeserve::request_simulation

#endif  // MOESERVE_BENCH_REQUEST_SIMULATION_CLIENTS_H_
