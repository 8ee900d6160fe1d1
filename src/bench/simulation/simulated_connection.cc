#include "bench/simulation/simulated_connection.h"

#include <algorithm>
#include <random>
#include <utility>

#include "bench/simulation/cpu_time.h"
#include "bench/simulation/process.h"

namespace moeserve::simulation {
namespace {

constexpr int kIntervalsPerLivenessTimeout = 5;

SharedBuffer ConcatenateParts(std::span<const SharedBuffer> parts) {
  size_t byte_count = 0;
  for (const SharedBuffer& part : parts) byte_count += part.size();
  SharedBuffer payload(byte_count);
  std::byte* next = payload.data();
  for (const SharedBuffer& part : parts)
    next = std::ranges::copy(part.bytes(), next).out;
  return payload;
}

}  // namespace

SimulatedConnection::SimulatedConnection(EventQueue& events,
                                         const NetworkOptions& network,
                                         Process& process,
                                         const ConnectionOptions& options,
                                         ConnectionHandlers handlers)
    : events_(events),
      network_(network),
      process_(process),
      options_(options),
      handlers_(std::move(handlers)) {
  StartLivenessTimer(options.liveness_timeout);
}

void SimulatedConnection::StartLivenessTimer(Duration timeout) {
  liveness_timer_.emplace(
      process_.runtime().event_loop(), timeout / kIntervalsPerLivenessTimeout,
      [this] { CheckLiveness(); }, PeriodicTimer::Phase::kAligned,
      events_.random()());
}

void SimulatedConnection::Open(const std::shared_ptr<SimulatedConnection>& peer,
                               std::string peer_address) {
  peer_ = peer;
  peer_address_ = std::move(peer_address);
  is_local_ = &peer->process_.machine() == &process_.machine();
  if (!is_closed_ && !is_local_ && options_.allows_slow_keepalives &&
      peer->options_.allows_slow_keepalives)
    StartLivenessTimer(kSlowKeepaliveFactor * options_.liveness_timeout);
  process_.Post([self = GetSharedPointer()] {
    if (self->is_closed_) return;
    self->was_opened_ = true;
    self->last_receive_time_ = Clock::now();
    if (self->handlers_.on_open) self->handlers_.on_open(*self);
  });
}

void SimulatedConnection::Close(const absl::Status& reason) {
  if (std::exchange(is_closed_, true)) return;
  process_.Post([self = GetSharedPointer(), reason] {
    self->liveness_timer_.reset();
    if (!self->is_abandoned_) self->handlers_.on_close(*self, reason);
  });
  if (const auto peer = peer_.lock()) {
    peer->process_.PostAt(
        std::max({Clock::now(), last_arrival_times_.urgent,
                  GetPartitionEndTime(peer->process_.machine())}) +
            network_.median_delay,
        [peer] { peer->Close(absl::UnavailableError("end of file")); });
  }
}

void SimulatedConnection::Abandon() {
  is_abandoned_ = true;
  Close(absl::CancelledError());
}

void SimulatedConnection::SetSlowKeepalives(bool is_slow) {
  if (!is_open()) return;
  silent_interval_count_ = 0;
  StartLivenessTimer((is_slow ? kSlowKeepaliveFactor : 1) *
                     options_.liveness_timeout);
}

void SimulatedConnection::SendParts(MessageType type,
                                    std::span<const SharedBuffer> parts,
                                    Priority priority) {
  std::shared_ptr<SimulatedConnection> peer = peer_.lock();
  if (is_closed_ || !peer) return;
  has_sent_in_interval_ = true;
  Frame frame{type, ConcatenateParts(parts)};
  ChargeMessage(CountBytes(frame));
  const TimePoint arrival_time =
      Transmit(CountBytes(frame), priority, peer->process_.machine());
  TimePoint& last_arrival_time = last_arrival_times_[priority];
  last_arrival_time = std::max(last_arrival_time, arrival_time);
  events_.Schedule(last_arrival_time, [peer = std::move(peer), priority,
                                       frame = std::move(frame)]() mutable {
    peer->HandleArrival(std::move(frame), priority);
  });
}

TimePoint SimulatedConnection::Transmit(size_t byte_count, Priority priority,
                                        Machine& receiver) {
  const Duration send_delay = process_.machine().GetChargedTime();
  if (is_local_) return Clock::now() + send_delay;
  const TimePoint send_time = ProcessPackets(byte_count) + send_delay;
  const Duration transmission_time =
      FromSeconds(byte_count / network_.bytes_per_second);
  // A message delays the later ones of its own and of lower priority.
  for (const Priority delayed : kPriorities) {
    TimePoint& end_time = transmission_end_times_[delayed];
    if (delayed >= priority)
      end_time = std::max(end_time, send_time) + transmission_time;
  }
  if (std::bernoulli_distribution(network_.retransmission_fraction)(
          events_.random())) {
    for (const Priority delayed : kPriorities) {
      TimePoint& time = last_arrival_times_[delayed];
      time = std::max(time, send_time + network_.retransmission_timeout);
    }
  }
  const double delay_factor =
      std::lognormal_distribution(0.0, network_.delay_sigma)(events_.random());
  const Duration median_delay =
      network_.median_delay +
      (process_.machine().condition().added_round_trip_time +
       receiver.condition().added_round_trip_time) /
          2;
  return std::max(transmission_end_times_[priority],
                  GetPartitionEndTime(receiver)) +
         FromSeconds(ToSeconds(median_delay) * delay_factor);
}

TimePoint SimulatedConnection::GetPartitionEndTime(
    Machine& peer_machine) const {
  if (&peer_machine == &process_.machine()) return {};
  return std::max(process_.machine().condition().partition_end_time,
                  peer_machine.condition().partition_end_time);
}

// The system call, and for each byte the copy, the checksum and the role's
// serial work on the rows.
void SimulatedConnection::ChargeMessage(size_t byte_count) const {
  constexpr double kSecondsPerMessage = 8e-6;
  constexpr double kSecondsPerByte = 0.4e-9;
  ChargeCpuSeconds(kSecondsPerMessage + byte_count * kSecondsPerByte +
                   (is_local_ ? 0 : network_.event_loop_seconds_per_message));
}

void SimulatedConnection::HandleArrival(Frame frame, Priority priority) {
  TimePoint& time = last_delivery_times_[priority];
  time = std::max(time,
                  is_local_ ? Clock::now() : ProcessPackets(CountBytes(frame)));
  process_.PostAt(
      time, [self = GetSharedPointer(), frame = std::move(frame)]() mutable {
        self->ReceiveFrame(std::move(frame));
      });
}

void SimulatedConnection::ReceiveFrame(Frame frame) {
  if (!is_open()) return;
  ChargeMessage(CountBytes(frame));
  last_receive_time_ = Clock::now();
  silent_interval_count_ = 0;
  if (frame.type == MessageType::kKeepalive) return;
  const absl::Status status = handlers_.on_frame(*this, std::move(frame));
  if (!status.ok()) Close(status);
}

size_t SimulatedConnection::CountBytes(const Frame& frame) const {
  const bool has_activations = frame.type == MessageType::kExpertCall ||
                               frame.type == MessageType::kExpertReply;
  return frame.payload.size() *
         (has_activations ? network_.expert_message_scale : 1);
}

TimePoint SimulatedConnection::ProcessPackets(size_t byte_count) const {
  return process_.machine().ProcessPackets(
      network_.cpu_seconds_per_message +
          byte_count * network_.cpu_seconds_per_byte,
      network_.serial_fraction);
}

void SimulatedConnection::CheckLiveness() {
  if (++silent_interval_count_ > kIntervalsPerLivenessTimeout) {
    return Close(absl::DeadlineExceededError(
        "peer was silent for the liveness timeout"));
  }
  if (is_open() && !has_sent_in_interval_) Send(MessageType::kKeepalive, {});
  has_sent_in_interval_ = false;
}

std::shared_ptr<SimulatedConnection> SimulatedConnection::GetSharedPointer() {
  return std::static_pointer_cast<SimulatedConnection>(shared_from_this());
}

}  // namespace moeserve::simulation
