#ifndef MOESERVE_GATEWAY_GENERATION_ENDPOINTS_H_
#define MOESERVE_GATEWAY_GENERATION_ENDPOINTS_H_

#include <functional>
#include <optional>

#include "gateway/api/request_parser.h"
#include "gateway/body_worker.h"
#include "gateway/grammar_cache.h"
#include "gateway/referenced_answers.h"
#include "gateway/request_admission.h"
#include "gateway/responder_set.h"
#include "gateway/router.h"

namespace moeserve {

// Admits completions, chat completions and resumes, and hands them to
// responders. A refusal does no I/O and, where possible, no parsing.
class GenerationEndpoints {
 public:
  // Returns why the gateway can take no request of a tenant now, if so.
  using AvailabilityCheck = std::function<std::optional<ApiError>(TenantId)>;

  // The references must outlive the endpoints.
  GenerationEndpoints(RequestContext& context, BodyWorker& worker,
                      ResponderSet& responders,
                      AvailabilityCheck check_availability);

  void AddRoutes(Router& router);

  GrammarCache& grammar_cache() { return grammars_; }

 private:
  struct PendingRequest;

  absl::Status HandleGeneration(RequestKind kind, HttpCall& call);
  absl::Status HandleResume(HttpCall& call);
  void ParseRequest(const std::shared_ptr<PendingRequest>& pending);
  // Returns false if it refused the request, or must parse it again.
  bool HandleParsedRequest(const std::shared_ptr<PendingRequest>& pending);
  // Looks the key up before the admission. `new_request_error` is optional.
  void AdmitPossibleRepeat(const std::shared_ptr<PendingRequest>& pending,
                           std::optional<ApiError> new_request_error);
  bool AdmitRequest(const std::shared_ptr<PendingRequest>& pending);
  void StartGeneration(PendingRequest& pending);
  // Returns true, or else sends a refusal.
  bool CheckLimits(const HttpCall& call, const AdmissionRequest& request,
                   const QuotaState& state);
  // Runs `on_admission`, which must own `call`, or else sends a refusal. It may
  // first wait for the other gateways' use of the quota. Returns false if it
  // refused the request without waiting.
  bool Admit(const HttpCall& call, const AdmissionRequest& request,
             std::function<void()> on_admission);
  void Refuse(const HttpCall& call, const AdmissionRequest& request,
              const HttpResponse& response);
  void Refuse(const PendingRequest& pending, const HttpResponse& response);
  std::vector<std::shared_ptr<RequestRunner>> AddResponder(
      HttpCall& call, int runner_count, bool is_stream,
      const std::string& ignored_parameters = "",
      Duration reserved_cpu_time = {});

  RequestContext& context_;
  BodyWorker& worker_;
  ResponderSet& responders_;
  const AvailabilityCheck check_availability_;
  AnswerLoader answer_loader_{context_, worker_};
  GrammarCache grammars_{context_.tokenizer};
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_GENERATION_ENDPOINTS_H_
