#ifndef MOESERVE_BENCH_SIMULATION_SIMULATED_CONNECTION_H_
#define MOESERVE_BENCH_SIMULATION_SIMULATED_CONNECTION_H_

#include <memory>
#include <optional>
#include <string>

#include "bench/simulation/simulated_machine.h"
#include "bench/simulation/simulated_network.h"
#include "net/rpc/periodic_timer.h"

namespace moeserve::simulation {

// One end of a connection, with the keepalives and the liveness timeout of a
// real one.
class SimulatedConnection final : public Connection {
 public:
  SimulatedConnection(EventQueue& events, const NetworkOptions& network,
                      Process& process, const ConnectionOptions& options,
                      ConnectionHandlers handlers);

  // Completes the handshake on this end's event loop.
  void Open(const std::shared_ptr<SimulatedConnection>& peer,
            std::string peer_address);

  void Close(const absl::Status& reason) override;
  void Abandon() override;
  void SetSlowKeepalives(bool is_slow) override;

  bool is_open() const override { return was_opened_ && !is_closed_; }
  bool was_opened() const override { return was_opened_; }
  bool is_local() const override { return is_local_; }
  const std::string& peer_address() const override { return peer_address_; }
  TimePoint last_receive_time() const override { return last_receive_time_; }
  Process& process() const { return process_; }
  // Returns the time from which messages reach `peer_machine`.
  TimePoint GetPartitionEndTime(Machine& peer_machine) const;

 private:
  void SendParts(MessageType type, std::span<const SharedBuffer> parts,
                 Priority priority) override;
  // Returns when a message that is sent now reaches the peer's machine.
  TimePoint Transmit(size_t byte_count, Priority priority, Machine& receiver);
  // Charges the event loop for sending or receiving a message.
  void ChargeMessage(size_t byte_count) const;
  // Passes a frame that has reached this machine to the event loop.
  void HandleArrival(Frame frame, Priority priority);
  void ReceiveFrame(Frame frame);
  size_t CountBytes(const Frame& frame) const;
  TimePoint ProcessPackets(size_t byte_count) const;
  void StartLivenessTimer(Duration timeout);
  void CheckLiveness();
  std::shared_ptr<SimulatedConnection> GetSharedPointer();

  EventQueue& events_;
  const NetworkOptions& network_;
  Process& process_;
  const ConnectionOptions options_;
  const ConnectionHandlers handlers_;
  std::weak_ptr<SimulatedConnection> peer_;
  std::string peer_address_;
  bool is_local_ = false;
  bool was_opened_ = false;
  bool is_closed_ = false;
  bool is_abandoned_ = false;

  ByPriority<TimePoint> transmission_end_times_;
  ByPriority<TimePoint> last_arrival_times_;

  std::optional<PeriodicTimer> liveness_timer_;
  TimePoint last_receive_time_;
  int silent_interval_count_ = 0;
  ByPriority<TimePoint> last_delivery_times_;  // Of received messages.
  bool has_sent_in_interval_ = false;
};

}  // namespace moeserve::simulation

#endif  // MOESERVE_BENCH_SIMULATION_SIMULATED_CONNECTION_H_
