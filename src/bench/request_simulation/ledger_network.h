#ifndef MOESERVE_BENCH_REQUEST_SIMULATION_LEDGER_NETWORK_H_
#define MOESERVE_BENCH_REQUEST_SIMULATION_LEDGER_NETWORK_H_

#include <functional>
#include <optional>
#include <vector>

#include "bench/request_simulation/scenario.h"
#include "bench/simulation/process.h"
#include "storage/ledger/in_memory/transport.h"

namespace moeserve::request_simulation {

inline constexpr Duration kLedgerTimeout = 2s;

struct LedgerOutage {
  enum class Mode {
    kRefuse,
    kHang,        // Transactions run at the end, unless they have timed out.
    kLoseReplies  // They run, and time out.
  };

  Mode mode = Mode::kHang;
  TimePoint end_time;
  std::optional<int> gateway_index;           // Absent for all.
  std::optional<in_memory::Channel> channel;  // Absent for all.
};

// Carries the transactions of all gateways, with delays and outages.
class LedgerNetwork {
 public:
  // `on_commit` runs after each transaction.
  LedgerNetwork(Environment& environment, const Scenario& scenario,
                std::function<void()> on_commit)
      : environment_(environment),
        scenario_(scenario),
        on_commit_(std::move(on_commit)) {}

  void StartOutage(const LedgerOutage& outage) { outages_.push_back(outage); }

  // A transaction that hangs is discarded once `lifetime` has expired, as the
  // replay of a spool terminates the connections of its gateway.
  in_memory::Transport MakeTransport(int gateway_index,
                                     simulation::Process& process,
                                     std::weak_ptr<void> lifetime);

 private:
  struct Call {
    int gateway_index;
    simulation::Process* process;
    std::weak_ptr<void> lifetime;
    in_memory::Channel channel;
    std::function<void()> transaction;
    std::function<void(bool)> on_reply;
    TimePoint deadline;
  };

  Duration DrawDelay();
  const LedgerOutage* FindOutage(const Call& call) const;
  void HandleArrival(Call call);

  Environment& environment_;
  const Scenario& scenario_;
  const std::function<void()> on_commit_;
  std::vector<LedgerOutage> outages_;
};

}  // namespace moeserve::request_simulation

#endif  // MOESERVE_BENCH_REQUEST_SIMULATION_LEDGER_NETWORK_H_
