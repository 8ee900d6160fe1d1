#ifndef MOESERVE_BENCH_REQUEST_SIMULATION_CLIENT_CONNECTION_H_
#define MOESERVE_BENCH_REQUEST_SIMULATION_CLIENT_CONNECTION_H_

#include <limits>
#include <memory>
#include <utility>
#include <vector>

#include "bench/request_simulation/environment.h"
#include "bench/simulation/process.h"
#include "net/http/exchange.h"

namespace moeserve::request_simulation {

enum class ClientFault {
  kClose,
  kReset,   // Acknowledgements in flight are lost.
  kVanish,  // They are lost too, and the gateway is not told.
  kStall,   // The receive window closes for a time.
};

// The TCP connection of one HTTP request, with both kernels. A response's head
// has one byte. The connection must outlive its exchange and all events.
class ClientConnection {
 public:
  static constexpr uint64_t kHeadSize = 1;

  class Listener {
   public:
    virtual ~Listener() = default;
    // These two run when the gateway writes. A whole body is one write.
    virtual void HandleHead(const HttpResponse& head, bool is_stream) = 0;
    virtual void HandleData(std::string_view data, uint64_t start_offset,
                            bool is_last) = 0;
    virtual void HandleReceipt(uint64_t offset) = 0;
    // Runs once. `cause` is null if the whole response has arrived.
    virtual void HandleEnd(const char* cause) = 0;
  };

  ClientConnection(Environment& environment, Listener& listener,
                   Duration one_way_delay)
      : environment_(environment), listener_(listener), delay_(one_way_delay) {}

  // `fault` starts when `offset` bytes have arrived, or after `delay`.
  void ScheduleFaultAtOffset(ClientFault fault, uint64_t offset);
  void ScheduleFaultAfterDelay(ClientFault fault, Duration delay);

  // Returns the gateway's side. Call it at most once, and before any write.
  std::shared_ptr<HttpExchange> Accept(simulation::Process& process);

  // Discards unsent bytes, as when the gateway exits or does not listen.
  void Reset();

  // Returns the offset whose acknowledgement had arrived at `time`.
  uint64_t GetAcknowledgedOffset(TimePoint time) const;

  Duration one_way_delay() const { return delay_; }
  bool is_server_closed() const { return is_server_closed_; }
  bool has_exchange() const { return has_exchange_; }
  // When the gateway last had the exchange.
  TimePoint release_time() const { return release_time_; }
  // True if the gateway has released an incomplete response without Abort().
  bool was_abandoned() const { return was_abandoned_; }

 private:
  class Exchange;
  static constexpr uint64_t kNoOffset = std::numeric_limits<uint64_t>::max();

  void Write(std::string_view data, bool is_last);
  void Transmit();
  void Receive(uint64_t offset);
  void Acknowledge(uint64_t offset);
  void StartFault();
  void EndClient(const char* cause);
  void StartSendTimeout();
  void Abort();
  void CloseServer();
  void NotifyIfDelivered();
  void Notify(void (HttpExchange::Observer::*handler)());
  bool IsWriteBlocked() const;

  Environment& environment_;
  Listener& listener_;
  const Duration delay_;
  ClientFault fault_ = ClientFault::kClose;
  uint64_t fault_offset_ = kNoOffset;

  uint64_t written_offset_ = 0;
  uint64_t sent_offset_ = 0;
  uint64_t received_offset_ = 0;
  uint64_t acknowledged_offset_ = 0;
  uint64_t end_offset_ = kNoOffset;
  uint64_t watched_offset_ = kNoOffset;
  std::vector<std::pair<TimePoint, uint64_t>> acknowledgements_;

  simulation::Process* process_ = nullptr;
  HttpExchange::Observer* observer_ = nullptr;
  TimePoint release_time_;
  bool has_exchange_ = false;
  bool was_abandoned_ = false;
  bool has_client_ended_ = false;
  bool loses_acknowledgements_ = false;
  bool is_stalled_ = false;
  bool has_send_timer_ = false;
  bool is_aborting_ = false;
  bool is_server_closed_ = false;  // In the kernel.
  bool is_connected_ = true;       // As the event loop knows.
};

}  // namespace moeserve::request_simulation

#endif  // MOESERVE_BENCH_REQUEST_SIMULATION_CLIENT_CONNECTION_H_
