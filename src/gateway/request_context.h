#ifndef MOESERVE_GATEWAY_REQUEST_CONTEXT_H_
#define MOESERVE_GATEWAY_REQUEST_CONTEXT_H_

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>
#include <string>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "base/crypto.h"
#include "gateway/gateway_metrics.h"
#include "gateway/quota/quota_tracker.h"
#include "gateway/session_client/generation.h"
#include "model/text/tokenizer.h"
#include "net/http/time_sliced_queue.h"
#include "storage/ledger/ledger.h"

namespace moeserve {

class RequestRunner;

// The services that all requests of a gateway share. It outlives them.
struct RequestContext {
  boost::asio::io_context& event_loop;
  const ModelConfig& config;
  const Tokenizer& tokenizer;
  Ledger& ledger;
  OrchestratorPool& orchestrators;
  QuotaTracker& quotas;
  GatewayMetrics& metrics;
  GenerationOptions generation_options;
  // For requests without a `seed`.
  std::function<uint64_t()> draw_seed = GenerateRandomUint64;
  // While set, streams send their tokens in fewer writes.
  bool is_starved = false;
  // The receivers of the ledger's notices, by request id and epoch.
  absl::flat_hash_map<std::pair<std::string, int>, RequestRunner*> owners;
  // By tenant, the superseded connections that need no stream slot.
  absl::flat_hash_map<TenantId, int64_t> superseded_counts;
  // By tenant, the work that no orchestrator paces: recorded tokens, and
  // responses of several pieces.
  std::shared_ptr<TimeSlicedQueue> backlog_queue =
      std::make_shared<TimeSlicedQueue>(event_loop,
                                        std::chrono::milliseconds(1));
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_REQUEST_CONTEXT_H_
