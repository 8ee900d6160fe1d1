#ifndef MOESERVE_BENCH_SIMULATION_SIMULATED_NETWORK_H_
#define MOESERVE_BENCH_SIMULATION_SIMULATED_NETWORK_H_

#include <map>
#include <memory>
#include <string>

#include "bench/simulation/event_queue.h"
#include "net/rpc/network.h"

namespace moeserve::simulation {

// The path between two machines. The defaults describe VMs whose traffic goes
// through a user-space tunnel.
struct NetworkOptions {
  // The log-normal one-way delay, without CPU time and transmission.
  Duration median_delay = std::chrono::microseconds(700);
  double delay_sigma = 0.5;
  double bytes_per_second = 200e6;  // Of one connection, in each direction.
  // CPU time outside the process, at each end.
  double cpu_seconds_per_message = 40e-6;
  double cpu_seconds_per_byte = 2.7e-9;
  // The part of that time on one thread of the machine, as in a tunnel.
  double serial_fraction = 0;
  // The event loop's time at each end, beyond that for a local message.
  double event_loop_seconds_per_message = 0;
  // The fraction of messages that wait for a retransmission timeout, and delay
  // the later messages of their connection.
  double retransmission_fraction = 2e-6;
  Duration retransmission_timeout = std::chrono::milliseconds(200);
  // The cluster sets it to GetExpertMessageScale().
  double expert_message_scale = 1;
};

// Connects the processes of an EventQueue. The host of an Endpoint is the name
// of a Machine.
class SimulatedNetwork final : public Network {
 public:
  SimulatedNetwork(EventQueue& events, const NetworkOptions& options)
      : events_(events), options_(options) {}

  std::shared_ptr<Connection> Connect(boost::asio::io_context& event_loop,
                                      const Endpoint& endpoint,
                                      const ConnectionOptions& options,
                                      ConnectionHandlers handlers) override;
  absl::StatusOr<std::unique_ptr<Acceptor>> Listen(
      boost::asio::io_context& event_loop, const Endpoint& endpoint,
      const ConnectionOptions& options, ConnectionHandlers handlers,
      AcceptHandler on_accept) override;

 private:
  class SimulatedAcceptor;

  EventQueue& events_;
  const NetworkOptions options_;
  std::map<std::string, SimulatedAcceptor*> acceptors_;  // By address.
};

}  // namespace moeserve::simulation

#endif  // MOESERVE_BENCH_SIMULATION_SIMULATED_NETWORK_H_
