#include "bench/request_simulation/client_connection.h"

#include <algorithm>
#include <cstdlib>

namespace moeserve::request_simulation {
namespace {

constexpr Duration kSendTimeout = 3s;
constexpr Duration kAcknowledgementTimeout = 400ms;  // As in ResetPolicy.
constexpr uint64_t kSendBufferSize = 500;

}  // namespace

class ClientConnection::Exchange final : public HttpExchange {
 public:
  explicit Exchange(ClientConnection& connection) : connection_(connection) {}

  ~Exchange() override {
    connection_.observer_ = nullptr;
    connection_.has_exchange_ = false;
    connection_.release_time_ = Clock::now();
    if (connection_.end_offset_ != kNoOffset) return;
    connection_.was_abandoned_ =
        connection_.is_connected_ && !connection_.is_aborting_;
    connection_.Reset();
  }

  void SetObserver(Observer* observer) override {
    connection_.observer_ = observer;
  }

  uint64_t StartBody(const HttpResponse& response, size_t /*body_size*/,
                     std::span<uint64_t> offsets) override {
    WriteHead(response, /*is_stream=*/false);
    connection_.Write(response.body, /*is_last=*/true);
    for (uint64_t& offset : offsets) offset += kHeadSize;
    return kHeadSize + response.body.size();
  }

  // A response has one piece.
  size_t GetMaxPieceSize() const override { return SIZE_MAX; }
  uint64_t ContinueBody(std::string_view /*piece*/,
                        std::span<uint64_t> /*offsets*/) override {
    std::abort();
  }

  void StartStream(const HttpResponse& head) override {
    WriteHead(head, /*is_stream=*/true);
    connection_.Transmit();
  }

  uint64_t WriteMappedStream(std::string_view data, size_t /*prefix_size*/,
                             bool /*is_urgent*/) override {
    connection_.Write(data, /*is_last=*/false);
    return connection_.written_offset_;
  }

  void EndStream(std::string_view data) override {
    connection_.Write(data, /*is_last=*/true);
  }

  bool IsWriteBlocked() const override { return connection_.IsWriteBlocked(); }
  bool IsConnected() const override { return connection_.is_connected_; }
  uint64_t GetDeliveredOffset() override {
    return connection_.acknowledged_offset_;
  }
  Duration GetRoundTripTime() override { return 2 * connection_.delay_; }

  void WatchDelivery(uint64_t offset) override {
    connection_.watched_offset_ = offset;
    connection_.NotifyIfDelivered();
  }

  void Abort() override { connection_.Abort(); }

 private:
  void WriteHead(const HttpResponse& head, bool is_stream) {
    connection_.written_offset_ = kHeadSize;
    connection_.listener_.HandleHead(head, is_stream);
  }

  ClientConnection& connection_;
};

void ClientConnection::ScheduleFaultAtOffset(ClientFault fault,
                                             uint64_t offset) {
  fault_ = fault;
  fault_offset_ = offset;
}

void ClientConnection::ScheduleFaultAfterDelay(ClientFault fault,
                                               Duration delay) {
  fault_ = fault;
  environment_.Schedule(delay, [this] { StartFault(); });
}

std::shared_ptr<HttpExchange> ClientConnection::Accept(
    simulation::Process& process) {
  process_ = &process;
  has_exchange_ = true;
  if (is_server_closed_) Notify(&HttpExchange::Observer::HandleDisconnect);
  return std::make_shared<Exchange>(*this);
}

uint64_t ClientConnection::GetAcknowledgedOffset(TimePoint time) const {
  uint64_t result = 0;
  for (const auto& [arrival_time, offset] : acknowledgements_) {
    if (arrival_time <= time) result = offset;
  }
  return result;
}

bool ClientConnection::IsWriteBlocked() const {
  return written_offset_ > sent_offset_ + kSendBufferSize;
}

void ClientConnection::Write(std::string_view data, bool is_last) {
  listener_.HandleData(data, written_offset_, is_last);
  written_offset_ += data.size();
  if (is_last) end_offset_ = written_offset_;
  Transmit();
  StartSendTimeout();
}

void ClientConnection::Transmit() {
  const uint64_t offset = fault_ == ClientFault::kStall
                              ? std::min(written_offset_, fault_offset_)
                              : written_offset_;
  if (is_stalled_ || is_aborting_ || is_server_closed_ ||
      offset <= sent_offset_) {
    return;
  }
  sent_offset_ = offset;
  environment_.Schedule(delay_, [this, offset] { Receive(offset); });
}

void ClientConnection::Receive(uint64_t offset) {
  if (has_client_ended_) return;
  received_offset_ = std::min(offset, fault_offset_);
  listener_.HandleReceipt(received_offset_);
  environment_.Schedule(
      delay_, [this, offset = received_offset_] { Acknowledge(offset); });
  if (received_offset_ == end_offset_) return EndClient(nullptr);
  if (received_offset_ == fault_offset_) StartFault();
}

void ClientConnection::Acknowledge(uint64_t offset) {
  if (loses_acknowledgements_ || is_server_closed_) return;
  acknowledged_offset_ = offset;
  acknowledgements_.emplace_back(Clock::now(), offset);
  NotifyIfDelivered();
  if (is_aborting_ && offset == sent_offset_) Reset();
}

void ClientConnection::StartFault() {
  if (has_client_ended_) return;
  if (fault_ == ClientFault::kStall) {
    environment_.Count("client: stall");
    is_stalled_ = true;
    fault_offset_ = kNoOffset;
    environment_.Schedule(environment_.DrawDuration(100ms, 5s), [this] {
      const bool was_blocked = IsWriteBlocked();
      is_stalled_ = false;
      Transmit();
      if (was_blocked && !IsWriteBlocked())
        Notify(&HttpExchange::Observer::HandleWritable);
    });
    return;
  }
  loses_acknowledgements_ = fault_ != ClientFault::kClose;
  if (fault_ == ClientFault::kVanish) return EndClient("client vanishes");
  environment_.Schedule(delay_, [this] { CloseServer(); });
  EndClient(fault_ == ClientFault::kClose ? "client closes" : "client resets");
}

void ClientConnection::EndClient(const char* cause) {
  if (!std::exchange(has_client_ended_, true)) listener_.HandleEnd(cause);
}

void ClientConnection::StartSendTimeout() {
  if (is_server_closed_ || std::exchange(has_send_timer_, true)) return;
  environment_.Schedule(kSendTimeout, [this, offset = acknowledged_offset_] {
    has_send_timer_ = false;
    if (acknowledged_offset_ == written_offset_) return;
    if (acknowledged_offset_ == offset) return Reset();
    StartSendTimeout();
  });
}

// The reset waits for the acknowledgement of the bytes in flight, until that is
// overdue.
void ClientConnection::Abort() {
  is_aborting_ = true;
  if (acknowledged_offset_ == sent_offset_) return Reset();
  environment_.Schedule(2 * delay_ + kAcknowledgementTimeout, [this] {
    if (!is_server_closed_) Reset();
  });
}

void ClientConnection::Reset() {
  CloseServer();
  environment_.Schedule(delay_, [this] { EndClient("gateway resets"); });
}

void ClientConnection::CloseServer() {
  if (std::exchange(is_server_closed_, true) || process_ == nullptr) return;
  Notify(&HttpExchange::Observer::HandleDisconnect);
}

void ClientConnection::NotifyIfDelivered() {
  if (acknowledged_offset_ < watched_offset_) return;
  watched_offset_ = kNoOffset;
  Notify(&HttpExchange::Observer::HandleDelivery);
}

void ClientConnection::Notify(void (HttpExchange::Observer::*handler)()) {
  process_->Post([this, handler] {
    if (handler == &HttpExchange::Observer::HandleDisconnect)
      is_connected_ = false;
    if (observer_ != nullptr) (observer_->*handler)();
  });
}

}  // namespace moeserve::request_simulation
