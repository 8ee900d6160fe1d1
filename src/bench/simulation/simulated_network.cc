#include "bench/simulation/simulated_network.h"

#include <utility>

#include "bench/simulation/process.h"
#include "bench/simulation/simulated_connection.h"

namespace moeserve::simulation {

class SimulatedNetwork::SimulatedAcceptor final : public Acceptor {
 public:
  SimulatedAcceptor(SimulatedNetwork& network, Process& process,
                    Endpoint endpoint, ConnectionOptions options,
                    ConnectionHandlers handlers, AcceptHandler on_accept)
      : network_(network),
        process_(process),
        endpoint_(std::move(endpoint)),
        options_(std::move(options)),
        handlers_(std::move(handlers)),
        on_accept_(std::move(on_accept)) {
    network_.acceptors_[endpoint_.ToString()] = this;
  }
  ~SimulatedAcceptor() override {
    network_.acceptors_.erase(endpoint_.ToString());
  }

  uint16_t GetPort() const override { return endpoint_.port; }

  // A server lives until simulated time ends, so the handler may use `this`.
  void Accept(const std::shared_ptr<SimulatedConnection>& client) {
    constexpr int kHandshakeMessageCount = 4;
    process_.PostAt(std::max(Clock::now(),
                             client->GetPartitionEndTime(process_.machine())) +
                        kHandshakeMessageCount * network_.options_.median_delay,
                    [this, client] {
                      const auto server = std::make_shared<SimulatedConnection>(
                          network_.events_, network_.options_, process_,
                          options_, handlers_);
                      on_accept_(server);
                      server->Open(client, client->process().machine().name());
                      client->Open(server, endpoint_.ToString());
                    });
  }

 private:
  SimulatedNetwork& network_;
  Process& process_;
  const Endpoint endpoint_;
  const ConnectionOptions options_;
  const ConnectionHandlers handlers_;
  const AcceptHandler on_accept_;
};

std::shared_ptr<Connection> SimulatedNetwork::Connect(
    boost::asio::io_context& event_loop, const Endpoint& endpoint,
    const ConnectionOptions& options, ConnectionHandlers handlers) {
  auto client = std::make_shared<SimulatedConnection>(
      events_, options_, events_.GetProcess(event_loop), options,
      std::move(handlers));
  if (const auto entry = acceptors_.find(endpoint.ToString());
      entry != acceptors_.end()) {
    entry->second->Accept(client);
  } else {
    client->Close(absl::UnavailableError("connection refused"));
  }
  return client;
}

absl::StatusOr<std::unique_ptr<Network::Acceptor>> SimulatedNetwork::Listen(
    boost::asio::io_context& event_loop, const Endpoint& endpoint,
    const ConnectionOptions& options, ConnectionHandlers handlers,
    AcceptHandler on_accept) {
  return std::make_unique<SimulatedAcceptor>(
      *this, events_.GetProcess(event_loop), endpoint, options,
      std::move(handlers), std::move(on_accept));
}

}  // namespace moeserve::simulation
