#ifndef MOESERVE_GATEWAY_GATEWAY_H_
#define MOESERVE_GATEWAY_GATEWAY_H_

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "cluster/cluster_agent.h"
#include "gateway/generation_endpoints.h"
#include "gateway/ledger_relay.h"
#include "http/http_server.h"
#include "node/node_runtime.h"
#include "quota/quota_gossip.h"

namespace moeserve {

struct GatewayOptions {
  std::string admin_key;
  // For other gateways. An empty host means that of NodeOptions::listen.
  Endpoint peer_listen;
  // Both empty for plaintext.
  std::filesystem::path tls_certificate_path;
  std::filesystem::path tls_key_path;
  Duration quota_burst = std::chrono::seconds(2);
  Duration drain_timeout = std::chrono::seconds(30);
  // A request that arrives as the process exits gets no response.
  // Behind a load balancer, set it above the time in which the health check
  // fails. See journal/deployment.md.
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

  // Refuses new generation requests, and stops the runtime when the others have
  // ended. At the drain timeout they get a retryable error.
  void StartDrain();

  uint16_t GetPort() const { return server_->GetPort(); }

 private:
  Gateway(NodeRuntime& runtime, GatewayOptions options);

  absl::Status CreateRequestServices(const ModelConfig& config,
                                     const Tokenizer& tokenizer);
  void AddNodeRoutes();
  absl::Status StartListening();
  void HandleTable(const wire::ClusterTable& table);
  void UpdateQuotaLimits();
  void FillHeartbeat(wire::Heartbeat& heartbeat);
  std::optional<ApiError> CheckAvailability() const;
  bool IsHealthy() const;
  void ContinueDrain(TimePoint start_time);

  NodeRuntime& runtime_;
  const GatewayOptions options_;
  GatewayMetrics metrics_;
  OrchestratorPool orchestrators_;
  std::unique_ptr<HttpServer> server_;  // Outlives every holder of an exchange.
  QuotaTracker quotas_;
  std::unique_ptr<Ledger> ledger_;
  std::optional<RequestContext> context_;
  std::optional<ResponderSet> responders_;
  BodyWorker worker_;
  std::optional<GenerationEndpoints> generation_endpoints_;
  std::optional<Router> router_;
  std::unique_ptr<PeerMesh> peers_;
  std::optional<QuotaGossip> gossip_;
  std::optional<LedgerRelay> ledger_relay_;
  std::string peer_address_;
  std::optional<ClusterAgent> agent_;
  bool has_expert_host_ = false;
  std::optional<PeriodicTimer> drain_timer_;  // Set while draining.
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_GATEWAY_H_
