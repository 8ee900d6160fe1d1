#include "net/node/node_runtime.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/asio/signal_set.hpp>
#include <csignal>
#include <utility>

#include "base/event_loop_worker.h"
#include "base/machine.h"
#include "base/status_macros.h"
#include "net/http/tls.h"
#include "net/rpc/socket_options.h"

namespace moeserve {
namespace {

// Returns a null context for plain HTTP.
absl::StatusOr<TlsContext> LoadMetricsTlsContext(const NodeOptions& options) {
  if (!options.metrics_certificate_path.empty()) {
    return LoadTlsContext(options.metrics_certificate_path,
                          options.metrics_key_path);
  }
  if (IsLoopbackHost(options.metrics_listen.host) && !options.requires_tls) {
    return TlsContext();
  }
  return absl::InvalidArgumentError(fmt::format(
      "--metrics-listen {} needs --metrics-certificate-file and "
      "--metrics-key-file, since each scrape sends the password. Only a "
      "loopback address without --require-tls serves plain HTTP",
      options.metrics_listen.ToString()));
}

}  // namespace

absl::StatusOr<std::unique_ptr<NodeRuntime>> NodeRuntime::Create(
    NodeOptions options, uint64_t model_fingerprint) {
  std::unique_ptr<NodeRuntime> runtime(
      new NodeRuntime(std::move(options), model_fingerprint));
  const Endpoint& metrics_listen = runtime->options_.metrics_listen;
  if (metrics_listen.host.empty()) return runtime;
  ASSIGN_OR_RETURN(TlsContext tls_context,
                   LoadMetricsTlsContext(runtime->options_));
  runtime->monitoring_server_.emplace(
      runtime->metrics_, runtime->options_.metrics_password,
      runtime->event_loop_,
      std::bind_front(&NodeRuntime::CheckHealth, runtime.get()));
  RETURN_IF_ERROR(runtime->monitoring_server_->Listen(metrics_listen,
                                                      std::move(tls_context)));
  return runtime;
}

NodeRuntime::NodeRuntime(NodeOptions options, uint64_t model_fingerprint)
    : options_(std::move(options)),
      connection_options_{options_.cluster_secret, model_fingerprint} {
  connection_options_.requires_tls = options_.requires_tls;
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
    is_draining_ = true;
    signals.async_wait(
        [this](auto /*error*/, int /*signal*/) { on_second_signal_(); });
    start_drain();
  });
  EventLoopWorker worker(pool, [this] { event_loop_.poll(); });
  while (!event_loop_.stopped()) {
    if (worker.RunIdleTask()) {
      event_loop_.poll();
    } else {
      event_loop_.run_one();
    }
  }
}

absl::Status NodeRuntime::CheckHealth() const {
  return is_draining_ ? absl::UnavailableError("the node is draining")
                      : absl::OkStatus();
}

std::string NodeRuntime::GetAdvertisedAddress(uint16_t port) const {
  return Endpoint{options_.advertise_host, port}.ToString();
}

}  // namespace moeserve
