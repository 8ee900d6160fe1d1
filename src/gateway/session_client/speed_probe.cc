#include "gateway/session_client/speed_probe.h"

#include <utility>

#include "protocol/session/conversion.h"

namespace moeserve {
namespace {

// The passes over which an orchestrator averages its latencies.
constexpr int kProbeTokenCount = 16;

}  // namespace

SpeedProbe::SpeedProbe(OrchestratorLink& link) : link_(link) {
  wire::StartSession command;  // No tenant has the default tenant_id.
  command.set_request_id("speed-probe");
  command.set_tenant_weight(1);
  *command.mutable_request() = ConvertToWire(GenerationRequest{
      .prompt = {0}, .max_tokens = kProbeTokenCount, .ignore_eos = true});
  session_id_ = link.StartSession(std::move(command), /*grammar=*/nullptr,
                                  {.token_count = 1}, *this);
}

void SpeedProbe::CloseSession() {
  if (session_id_) link_.CloseSession(*std::exchange(session_id_, {}));
}

absl::Status SpeedProbe::HandleToken(const wire::GeneratedToken& token) {
  if (token.finish_reason() != wire::FINISH_REASON_NONE) CloseSession();
  return absl::OkStatus();
}

}  // namespace moeserve
