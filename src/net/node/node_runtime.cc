#include "net/node/node_runtime.h"

#include <spdlog/spdlog.h>

#include <boost/asio/signal_set.hpp>
#include <csignal>
#include <utility>

#include "base/crypto.h"
#include "base/event_loop_worker.h"
#include "base/machine.h"

namespace moeserve {

absl::StatusOr<std::unique_ptr<NodeRuntime>> NodeRuntime::Create(
    NodeOptions options, uint64_t model_fingerprint) {
  std::unique_ptr<NodeRuntime> runtime(
      new NodeRuntime(std::move(options), model_fingerprint));
  const Endpoint& metrics_listen = runtime->options_.metrics_listen;
  if (metrics_listen.host.empty()) return runtime;
  try {
    runtime->metrics_server_ = std::make_unique<prometheus::Exposer>(
        metrics_listen.ToString(), /*num_threads=*/1);
  } catch (const std::exception& error) {
    return absl::UnavailableError(fmt::format("cannot serve metrics on {}: {}",
                                              metrics_listen.ToString(),
                                              error.what()));
  }
  runtime->metrics_server_->RegisterAuth(
      [expected = runtime->options_.metrics_password](
          const std::string& /*user*/, const std::string& password) {
        return AreSecretsEqual(password, expected);
      });
  runtime->metrics_server_->RegisterCollectable(runtime->metrics_);
  return runtime;
}

NodeRuntime::NodeRuntime(NodeOptions options, uint64_t model_fingerprint)
    : options_(std::move(options)),
      connection_options_{options_.cluster_secret, model_fingerprint},
      metrics_(std::make_shared<prometheus::Registry>()) {
  connection_options_.network = options_.network;
  if (options_.machine.empty()) options_.machine = GetHostName();
  if (options_.advertise_host.empty()) {
    const std::string& host = options_.listen.host;
    options_.advertise_host =
        host == "0.0.0.0" || host == "::" ? GetHostName() : host;
  }
}

void NodeRuntime::Run(const std::function<void()>& start_drain) {
  TaskPool pool(0, "");
  Run(start_drain, pool);
}

void NodeRuntime::Run(const std::function<void()>& start_drain,
                      TaskPool& pool) {
  boost::asio::signal_set signals(event_loop_, SIGTERM, SIGINT);
  signals.async_wait([&](boost::system::error_code error, int /*signal*/) {
    if (error) return;
    spdlog::info("draining");
    signals.async_wait(
        [this](auto /*error*/, int /*signal*/) { on_second_signal_(); });
    start_drain();
  });
  EventLoopWorker worker(pool);
  while (!event_loop_.stopped()) {
    if (worker.RunIdleTask()) {
      event_loop_.poll();
    } else {
      event_loop_.run_one();
    }
  }
}

std::string NodeRuntime::GetAdvertisedAddress(uint16_t port) const {
  return Endpoint{options_.advertise_host, port}.ToString();
}

}  // namespace moeserve
