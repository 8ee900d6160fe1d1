#include "bench/request_simulation/ledger_network.h"

#include <utility>

namespace moeserve::request_simulation {

in_memory::Transport LedgerNetwork::MakeTransport(
    int gateway_index, simulation::Process& process,
    std::weak_ptr<void> lifetime) {
  return [this, gateway_index, &process, lifetime = std::move(lifetime)](
             in_memory::Channel channel, std::function<void()> transaction,
             std::function<void(bool)> on_reply) {
    Call call{gateway_index,
              &process,
              lifetime,
              channel,
              std::move(transaction),
              std::move(on_reply),
              Clock::now() + kLedgerTimeout};
    environment_.Schedule(DrawDelay(),
                          [this, call = std::move(call)]() mutable {
                            HandleArrival(std::move(call));
                          });
  };
}

// The maximum is below the time in which a gateway restarts.
Duration LedgerNetwork::DrawDelay() {
  return environment_.DrawDuration(
      0ms, environment_.DrawBool(scenario_.slow_transaction_probability)
               ? 400ms
               : scenario_.ledger_latency);
}

const LedgerOutage* LedgerNetwork::FindOutage(const Call& call) const {
  for (const LedgerOutage& outage : outages_) {
    if (Clock::now() < outage.end_time &&
        outage.gateway_index.value_or(call.gateway_index) ==
            call.gateway_index &&
        outage.channel.value_or(call.channel) == call.channel) {
      return &outage;
    }
  }
  return nullptr;
}

void LedgerNetwork::HandleArrival(Call call) {
  using Mode = LedgerOutage::Mode;
  const LedgerOutage* outage = FindOutage(call);
  // The client also waits for a server that refuses connections.
  if (outage != nullptr && outage->mode != Mode::kLoseReplies &&
      outage->end_time < call.deadline) {
    environment_.events().Schedule(outage->end_time,
                                   [this, call = std::move(call)]() mutable {
                                     if (!call.lifetime.expired())
                                       HandleArrival(std::move(call));
                                   });
    return;
  }
  if (outage == nullptr || outage->mode == Mode::kLoseReplies) {
    call.transaction();
    on_commit_();
  }
  const bool is_timeout = outage != nullptr && outage->mode != Mode::kRefuse;
  call.process->PostAt(
      is_timeout ? call.deadline : Clock::now() + DrawDelay(),
      std::bind_front(std::move(call.on_reply), outage == nullptr));
}

}  // namespace moeserve::request_simulation
