#ifndef MOESERVE_GATEWAY_SESSION_CLIENT_ORCHESTRATOR_VIEW_H_
#define MOESERVE_GATEWAY_SESSION_CLIENT_ORCHESTRATOR_VIEW_H_

#include <cstdint>
#include <deque>
#include <optional>

#include "absl/container/flat_hash_set.h"
#include "gateway/session_client/orchestrator_selection.h"
#include "protocol/session/session.pb.h"

namespace moeserve {

// A gateway's estimate of one orchestrator's load, cached pages and experts:
// its reports on one connection, plus the sessions that they lack.
class OrchestratorView {
 public:
  // `own_session_count` is the number of this gateway's sessions.
  void ApplyEvents(const wire::SessionEvents& events, int own_session_count);

  void RecordStart(uint64_t session_id, const RoutingRequest& request);

  // Leaves `address_hash` zero.
  OrchestratorCandidate MakeCandidate(const RoutingRequest& request,
                                      int own_session_count) const;

  int CountCachedTokens(const RoutingRequest& request) const;

  // Returns whether the KV memory has no room for `position_count` more.
  bool LacksMemory(int position_count) const;

  const wire::OrchestratorLoad& load() const { return load_; }
  bool has_load() const { return has_load_; }
  bool has_routing_reports() const { return has_routing_reports_; }

 private:
  struct UnreportedStart {
    uint64_t session_id = 0;
    int uncached_token_count = 0;
    int position_count = 0;
  };

  void ApplyReport(const wire::RoutingReport& report);

  wire::OrchestratorLoad load_;
  bool has_load_ = false;
  bool has_routing_reports_ = false;
  int foreign_session_count_ = 0;  // Of other gateways.
  uint64_t received_session_id_ = 0;
  std::deque<UnreportedStart> unreported_starts_;
  // Their sums.
  int64_t unreported_token_count_ = 0;
  int64_t unreported_position_count_ = 0;
  absl::flat_hash_set<PageHash> cached_pages_;
  std::optional<ExpertSignature> surprisals_;  // Of the expert profile.
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_SESSION_CLIENT_ORCHESTRATOR_VIEW_H_
