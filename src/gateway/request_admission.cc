#include "gateway/request_admission.h"

#include <utility>

#include "gateway/http_responses.h"

namespace moeserve {
namespace {

// Returns true if a sync may find the request's earlier connection on a peer.
bool ReserveQuotaForResume(QuotaTracker& quotas,
                           const AdmissionRequest& request) {
  const std::optional<RequestHash> hash = request.GetResumeHash();
  return hash &&
         quotas.ReserveForResume(
             request.tenant_id, *hash, Clock::now(),
             quotas.LimitStreamCount(request.tenant_id, request.stream_count));
}

bool DecideAfterSync(RequestContext& context, AdmissionRequest request,
                     std::function<bool(const QuotaState&)> decide,
                     bool needs_sync) {
  const QuotaState state = CheckQuota(context, request);
  if (needs_sync || state.needs_sync) {
    context.quotas.WaitForSync(
        std::bind_front(DecideAfterSync, std::ref(context), std::move(request),
                        std::move(decide), /*needs_sync=*/false));
    return true;
  }
  if (!decide(state)) return false;
  if (const std::optional<RequestHash> hash = request.GetResumeHash())
    context.quotas.RecordResumeAdmission(request.tenant_id, *hash);
  return true;
}

}  // namespace

QuotaState CheckQuota(RequestContext& context,
                      const AdmissionRequest& request) {
  QuotaTracker& quotas = context.quotas;
  const auto get_state = [&] {
    return quotas.GetState(
        request.tenant_id,
        quotas.LimitStreamCount(request.tenant_id, request.stream_count),
        Clock::now(), request.GetResumeHash());
  };
  const QuotaState state = get_state();
  // An acknowledgement raises no event. A flood must cost no system calls.
  if (state.excess != QuotaState::Excess::kStreams ||
      quotas.IsFlooding(request.tenant_id, Clock::now())) {
    return state;
  }
  quotas.ReleaseDeliveredSlots(request.tenant_id);
  return get_state();
}

bool DecideAdmission(RequestContext& context, AdmissionRequest request,
                     std::function<bool(const QuotaState&)> decide) {
  const bool needs_sync = ReserveQuotaForResume(context.quotas, request);
  return DecideAfterSync(context, std::move(request), std::move(decide),
                         needs_sync);
}

void PrepareRetry(RequestContext& context, const AdmissionRequest& request,
                  const HttpResponse& response) {
  const std::optional<Duration> retry_delay = FindRetryDelay(response);
  if (!retry_delay) return;
  ReserveQuotaForResume(context.quotas, request);
  context.ledger.RestartResumeWindow(
      {.tenant_id = request.tenant_id,
       .id = request.resume_id,
       .idempotency_key = request.idempotency_key},
      *retry_delay);
}

}  // namespace moeserve
