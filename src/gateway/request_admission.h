#ifndef MOESERVE_GATEWAY_REQUEST_ADMISSION_H_
#define MOESERVE_GATEWAY_REQUEST_ADMISSION_H_

#include <functional>
#include <optional>
#include <string>

#include "gateway/request_context.h"
#include "net/http/exchange.h"

// Decides on a request's use of its tenant's quota, for all of its choices and
// prompts at once.
namespace moeserve {

struct AdmissionRequest {
  std::optional<RequestHash> GetResumeHash() const {
    if (!resume_id.empty()) return HashRequestId(resume_id);
    if (is_repeat) return GetKeyHash();
    return std::nullopt;
  }
  // No request id has a line break.
  RequestHash GetKeyHash() const {
    return HashRequestId("\n" + idempotency_key);
  }

  TenantId tenant_id = 0;
  int stream_count = 1;
  std::string resume_id;        // Empty for a POST.
  std::string idempotency_key;  // Empty means none.
  // The ledger is known to have its key, so it has the priority of a resume.
  bool is_repeat = false;
};

// Returns the state that `request` meets now. A request that exceeds a lowered
// `max_streams` by itself needs all slots.
QuotaState CheckQuota(RequestContext& context, const AdmissionRequest& request);

// Passes the state to `decide` once it needs no further report of the other
// gateways. That returns true if it has taken the slots, which requires a state
// without an excess. Returns its result, or true if it runs later.
bool DecideAdmission(RequestContext& context, AdmissionRequest request,
                     std::function<bool(const QuotaState&)> decide);

// Call it for every error response to a POST or a resume. If `response` has a
// retry hint, it restarts the resume window of the request that the client
// names, and reserves what a resume lacks of its quota.
void PrepareRetry(RequestContext& context, const AdmissionRequest& request,
                  const HttpResponse& response);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_REQUEST_ADMISSION_H_
