#ifndef MOESERVE_GATEWAY_SESSION_CLIENT_SPEED_PROBE_H_
#define MOESERVE_GATEWAY_SESSION_CLIENT_SPEED_PROBE_H_

#include <cstdint>
#include <optional>

#include "gateway/session_client/orchestrator_link.h"

namespace moeserve {

// An orchestrator measures its speed only while it decodes, and a slow one gets
// no streams. This runs a short session without a client on it, so that its
// reports show when it has recovered. `link` must outlive the probe.
class SpeedProbe : private SessionObserver {
 public:
  explicit SpeedProbe(OrchestratorLink& link);
  SpeedProbe(const SpeedProbe&) = delete;
  SpeedProbe& operator=(const SpeedProbe&) = delete;
  ~SpeedProbe() override { CloseSession(); }

 private:
  void CloseSession();
  void HandleAdmission(int /*cached_token_count*/) override {}
  absl::Status HandleToken(const wire::GeneratedToken& token) override;
  void HandleRefusal(const std::string& /*reason*/) override { HandleLoss(); }
  void HandleFailure(const std::string& /*reason*/) override { HandleLoss(); }
  void HandleLoss() override { session_id_.reset(); }

  OrchestratorLink& link_;
  std::optional<uint64_t> session_id_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_SESSION_CLIENT_SPEED_PROBE_H_
