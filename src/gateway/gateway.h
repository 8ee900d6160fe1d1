#ifndef MOESERVE_GATEWAY_GATEWAY_H_
#define MOESERVE_GATEWAY_GATEWAY_H_

#include <boost/asio/signal_set.hpp>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "gateway/capacity_gossip.h"
#include "gateway/generation_endpoints.h"
#include "gateway/ledger_relay.h"
#include "gateway/quota/quota_gossip.h"
#include "gateway/spool_replicator.h"
#include "gateway/starvation_detector.h"
#include "net/http/http_server.h"
#include "net/node/node_runtime.h"
#include "protocol/cluster/cluster_agent.h"

namespace moeserve {

struct GatewayOptions {
  std::string admin_key;
  // For other gateways. An empty host means that of NodeOptions::listen.
  Endpoint peer_listen;
  // A second address for clients, common to the gateways of this machine. An
  // empty host disables it.
  Endpoint shared_listen;
  // Both empty for plaintext. SIGHUP reads them again.
  std::filesystem::path tls_certificate_path;
  std::filesystem::path tls_key_path;
  std::vector<std::string> cors_origins;  // As in CorsPolicy.
  Duration quota_burst = std::chrono::seconds(2);
  Duration drain_timeout = std::chrono::seconds(30);
  // Behind a load balancer, set it above the time in which the health check
  // fails. See journal/design/client-endpoint.md.
  Duration min_drain_time = std::chrono::milliseconds(20);
  LedgerOptions ledger;
  HttpLimits http;
  GenerationOptions generation;
};

// The gateway role: connects the HTTP server, the ledger, the quotas and the
// orchestrators. Destroy it only after the runtime's event loop has stopped.
class Gateway {
 public:
  // The references must outlive the gateway.
  static absl::StatusOr<std::unique_ptr<Gateway>> Create(
      NodeRuntime& runtime, const ModelConfig& config,
      const Tokenizer& tokenizer, GatewayOptions options);

  // Stops the runtime when all requests have ended. At the drain timeout they
  // get a retryable error. Meanwhile, a gateway with a shared port leaves it
  // and serves the connections that it has; any other refuses generation
  // requests.
  void StartDrain();

  // Interrupts and settles the remaining requests now. Requires StartDrain().
  void ExpireDrainTimeout();

  uint16_t GetPort() const { return server_->GetPort(); }
  // The error for which the gateway has stopped the runtime, if any.
  const absl::Status& exit_status() const { return exit_status_; }

 private:
  Gateway(NodeRuntime& runtime, GatewayOptions options);

  absl::Status CreateRequestServices(const ModelConfig& config,
                                     const Tokenizer& tokenizer);
  void AddNodeRoutes();
  void FillHealthReport(wire::GatewayReport& report) const;
  absl::Status StartListening();
  absl::Status BindSharedPort();
  void ReloadCertificateOnSignal();
  absl::Status HandleOrchestratorFrame(Connection& connection,
                                       const Frame& frame);
  void HandleTable(const wire::ClusterTable& table);
  void UpdateQuotaLimits();
  void UpdateGauges();
  // Runs the lag timer while the gateway has many streams or is starved.
  void UpdateLagTimer();
  // Starts or stops sending new connections to other gateways.
  void UpdateShedding();
  void RejoinSharedPort();
  std::optional<ApiError> CheckAvailability(TenantId tenant_id) const;
  std::optional<ApiError> CheckDependencies() const;
  std::optional<ApiError> CheckHealth() const;
  void ContinueDrain(TimePoint start_time);

  NodeRuntime& runtime_;
  const GatewayOptions options_;
  GatewayMetrics metrics_;
  OrchestratorPool orchestrators_;
  std::unique_ptr<HttpServer> server_;  // Outlives every holder of an exchange.
  std::shared_ptr<Listener> shared_listener_;
  std::optional<PeriodicTimer> readiness_timer_;  // Until that has started.
  boost::asio::signal_set reload_signals_;
  QuotaTracker quotas_;
  std::unique_ptr<Ledger> ledger_;
  std::optional<RequestContext> context_;
  std::optional<ResponderSet> responders_;
  BodyWorker worker_;
  std::optional<GenerationEndpoints> generation_endpoints_;
  std::optional<Router> router_;
  std::unique_ptr<PeerMesh> peers_;
  std::optional<QuotaGossip> gossip_;
  std::optional<CapacityGossip> capacity_gossip_;
  std::optional<PeriodicTimer> lag_timer_;
  TimePoint starvation_start_time_;
  std::optional<TimePoint> shedding_start_time_;  // Set while shedding.
  std::optional<LedgerRelay> ledger_relay_;
  std::optional<SpoolReplicator> spool_replicator_;
  std::string address_;
  std::string peer_address_;
  std::optional<ClusterAgent> agent_;
  bool has_expert_host_ = false;
  std::optional<PeriodicTimer> drain_timer_;  // Set while draining.
  TimePoint drain_deadline_;
  // When the drain interrupted its streams; late if the process was paused.
  std::optional<TimePoint> interruption_time_;
  TimePoint last_busy_time_;  // During the drain.
  absl::Status exit_status_;
  PeriodicTimer gauge_timer_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_GATEWAY_H_
