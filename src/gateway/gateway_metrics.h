#ifndef MOESERVE_GATEWAY_GATEWAY_METRICS_H_
#define MOESERVE_GATEWAY_GATEWAY_METRICS_H_

#include <map>

#include "base/clock.h"
#include "gateway/request_latency.h"
#include "gateway/session_client/stream_events.h"
#include "gateway/tenant_reports.h"
#include "net/node/metrics.h"
#include "protocol/cluster/cluster.pb.h"
#include "storage/ledger/request_record.h"

namespace moeserve {

// The gateway's Prometheus series, and the per-tenant counters of heartbeats.
class GatewayMetrics {
 public:
  explicit GatewayMetrics(prometheus::Registry& registry);

  // The reference stays valid.
  wire::TenantReport& GetTenantReport(const Tenant& tenant) {
    return tenants_.GetReport(tenant.name);
  }
  const TenantReports& tenants() const { return tenants_; }

  void AddStreams(wire::TenantReport& tenant, int stream_count);

  // Counts a request that was not accepted, by the status of its response.
  void RecordRefusal(wire::TenantReport& tenant, int http_status);
  // Counts a request of a suspended tenant.
  void RecordDenial(wire::TenantReport& tenant);
  void RecordAcceptance(wire::TenantReport& tenant);
  // The counts are those that the settlement added to the request's bill.
  void RecordSettlement(wire::TenantReport& tenant, RequestStatus status,
                        int64_t token_count, int64_t expert_call_count,
                        Duration request_duration);
  void RecordVerdict(RequestVerdict verdict) {
    verdicts_.at(verdict)->Increment();
  }

  // Fills all fields except the tenants.
  void FillReport(wire::GatewayReport& report) const;

  prometheus::Gauge& streams;
  prometheus::Gauge& connections;
  prometheus::Gauge& buffered_bytes;
  prometheus::Gauge& health;
  prometheus::Gauge& starvation;
  prometheus::Gauge& certificate_expiry_time;
  prometheus::Counter& accepted_requests;
  prometheus::Counter& resumed_requests;
  prometheus::Counter& completion_tokens;
  prometheus::Counter& failovers;
  prometheus::Histogram& first_token_seconds;
  prometheus::Histogram& token_gap_seconds;
  prometheus::Histogram& request_seconds;
  StreamEvents stream_events;
  // As in GatewayReport.
  int64_t generating_stream_count = 0;
  uint64_t late_first_token_count = 0;

 private:
  prometheus::Counter& throttled_requests_;
  prometheus::Counter& unavailable_requests_;
  prometheus::Counter& invalid_requests_;
  uint64_t denied_request_count_ = 0;
  std::map<RequestStatus, prometheus::Counter*> outcomes_;
  std::map<RequestVerdict, prometheus::Counter*> verdicts_;
  TenantReports tenants_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_GATEWAY_METRICS_H_
