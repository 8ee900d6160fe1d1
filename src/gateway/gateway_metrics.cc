#include "gateway/gateway_metrics.h"

#include <string>

#include "protocol/cluster/histogram_conversion.h"

namespace moeserve {
namespace {

prometheus::Counter& AddRefusalCounter(prometheus::Registry& registry,
                                       const std::string& reason) {
  return AddCounter(registry, "gateway_refused_requests_total",
                    "Generation requests that were not accepted.",
                    {{"reason", reason}});
}

}  // namespace

GatewayMetrics::GatewayMetrics(prometheus::Registry& registry)
    : streams(AddGauge(registry, "gateway_streams",
                       "Generation requests in progress.")),
      connections(AddGauge(registry, "gateway_connections",
                           "Open client connections.")),
      buffered_bytes(AddGauge(registry, "gateway_buffered_bytes",
                              "Incomplete requests and unsent responses.")),
      health(AddGauge(registry, "gateway_healthy",
                      "1 if GET /health returns 200, otherwise 0.")),
      starvation(AddGauge(registry, "gateway_starved",
                          "1 while the gateway lacks CPU time, otherwise 0.")),
      certificate_expiry_time(AddGauge(
          registry, "gateway_certificate_expiry_timestamp_seconds",
          "When the endpoint's certificate expires, or 0 without TLS.")),
      accepted_requests(AddCounter(registry, "gateway_accepted_requests_total",
                                   "Requests committed to the ledger.")),
      resumed_requests(AddCounter(registry, "gateway_resumed_requests_total",
                                  "Requests that this gateway took over.")),
      completion_tokens(AddCounter(registry, "gateway_completion_tokens_total",
                                   "Tokens received from orchestrators.")),
      failovers(AddCounter(registry, "gateway_failovers_total",
                           "Sessions moved to another orchestrator.")),
      first_token_seconds(AddHistogram(
          registry, "gateway_time_to_first_token_seconds",
          "Time from a new request's arrival to its first token.",
          {0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 0.75, 1, 2.5, 5, 10})),
      token_gap_seconds(
          AddHistogram(registry, "gateway_inter_token_latency_seconds",
                       "Time between consecutive tokens of a request.",
                       {0.002, 0.005, 0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.15,
                        0.25, 0.5, 1, 5})),
      request_seconds(
          AddHistogram(registry, "gateway_request_duration_seconds",
                       "Time from a request's arrival to its settlement.",
                       {0.1, 0.25, 0.5, 1, 2.5, 5, 10, 25, 50, 100, 250})),
      stream_events(registry),
      throttled_requests_(AddRefusalCounter(registry, "quota")),
      unavailable_requests_(AddRefusalCounter(registry, "unavailable")),
      invalid_requests_(AddRefusalCounter(registry, "invalid")) {
  for (const RequestStatus status :
       {RequestStatus::kCompleted, RequestStatus::kCancelled,
        RequestStatus::kFailed}) {
    outcomes_[status] =
        &AddCounter(registry, "gateway_finished_requests_total",
                    "Accepted or resumed requests that have ended.",
                    {{"status", std::string(GetStatusName(status))}});
  }
  const auto add_verdict = [&](RequestVerdict verdict, const char* name) {
    verdicts_[verdict] = &AddCounter(
        registry, "gateway_request_verdicts_total",
        "Requests that have ended, by whether they met the latency limits.",
        {{"verdict", name}});
  };
  add_verdict(RequestVerdict::kGood, "good");
  add_verdict(RequestVerdict::kLateFirstToken, "late_first_token");
  add_verdict(RequestVerdict::kLateGaps, "late_gaps");
  add_verdict(RequestVerdict::kFailed, "failed");
}

void GatewayMetrics::AddStreams(wire::TenantReport& tenant, int stream_count) {
  tenant.set_stream_count(tenant.stream_count() + stream_count);
  tenants_.MarkChanged(tenant);
}

void GatewayMetrics::RecordRefusal(wire::TenantReport& tenant,
                                   int http_status) {
  if (http_status == 429) {
    throttled_requests_.Increment();
    tenant.set_throttled_requests_total(tenant.throttled_requests_total() + 1);
  } else if (http_status >= 500) {
    unavailable_requests_.Increment();
    tenant.set_refused_requests_total(tenant.refused_requests_total() + 1);
  } else {
    invalid_requests_.Increment();
  }
  tenants_.MarkChanged(tenant);
}

void GatewayMetrics::RecordDenial(wire::TenantReport& tenant) {
  ++denied_request_count_;
  tenant.set_denied_requests_total(tenant.denied_requests_total() + 1);
  tenants_.MarkChanged(tenant);
}

void GatewayMetrics::RecordAcceptance(wire::TenantReport& tenant) {
  accepted_requests.Increment();
  tenant.set_accepted_requests_total(tenant.accepted_requests_total() + 1);
  tenants_.MarkChanged(tenant);
}

void GatewayMetrics::RecordSettlement(wire::TenantReport& tenant,
                                      RequestStatus status, int64_t token_count,
                                      int64_t expert_call_count,
                                      Duration request_duration) {
  tenant.set_completion_tokens_total(tenant.completion_tokens_total() +
                                     token_count);
  tenant.set_expert_calls_total(tenant.expert_calls_total() +
                                expert_call_count);
  tenants_.MarkChanged(tenant);
  outcomes_.at(status)->Increment();
  request_seconds.Observe(ToSeconds(request_duration));
}

void GatewayMetrics::FillReport(wire::GatewayReport& report) const {
  report.set_stream_count(streams.Value());
  report.set_generating_stream_count(generating_stream_count);
  report.set_late_first_tokens_total(late_first_token_count);
  report.set_denied_requests_total(denied_request_count_);
  report.set_accepted_requests_total(accepted_requests.Value());
  report.set_throttled_requests_total(throttled_requests_.Value());
  report.set_refused_requests_total(unavailable_requests_.Value());
  report.set_completion_tokens_total(completion_tokens.Value());
  report.set_failovers_total(failovers.Value());
  *report.mutable_first_token_seconds() = ConvertHistogram(first_token_seconds);
  *report.mutable_token_gap_seconds() = ConvertHistogram(token_gap_seconds);
  wire::VerdictReport& verdicts = *report.mutable_verdicts();
  verdicts.set_good_total(verdicts_.at(RequestVerdict::kGood)->Value());
  verdicts.set_late_first_token_total(
      verdicts_.at(RequestVerdict::kLateFirstToken)->Value());
  verdicts.set_late_gaps_total(
      verdicts_.at(RequestVerdict::kLateGaps)->Value());
  verdicts.set_failed_total(verdicts_.at(RequestVerdict::kFailed)->Value());
}

}  // namespace moeserve
