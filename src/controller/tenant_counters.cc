#include "controller/tenant_counters.h"

namespace moeserve {
namespace {

constexpr double kIncreaseRetentionSeconds = 15;

// Adds `sign` times each counter of `term`, modulo 2^64.
void AddCounters(const wire::TenantReport& term, int sign,
                 wire::TenantReport& sum) {
#define ADD_COUNTER(field) sum.set_##field(sum.field() + sign * term.field())
  ADD_COUNTER(stream_count);
  ADD_COUNTER(accepted_requests_total);
  ADD_COUNTER(throttled_requests_total);
  ADD_COUNTER(refused_requests_total);
  ADD_COUNTER(completion_tokens_total);
  ADD_COUNTER(expert_calls_total);
  ADD_COUNTER(denied_requests_total);
#undef ADD_COUNTER
}

}  // namespace

void TenantCounters::RecordHeartbeat(const wire::Heartbeat& heartbeat) {
  const std::string& address = heartbeat.member().address();
  if (const auto known = gateways_.find(address);
      known != gateways_.end() &&
      known->second.process_id != heartbeat.process_id()) {
    RemoveGateway(address);
  }
  if (!heartbeat.has_gateway()) return;
  GatewayState& gateway = gateways_[address];
  gateway.process_id = heartbeat.process_id();
  for (const wire::TenantReport& report : heartbeat.gateway().tenants()) {
    const auto [stored, is_new] = gateway.reports.try_emplace(report.name());
    wire::TenantReport increase = report;
    AddCounters(stored->second, -1, increase);
    stored->second = report;
    wire::TenantReport& sum = sums_[report.name()];
    AddCounters(increase, 1, sum);
    if (is_new) {
      sum.set_name(report.name());
      ++gateway_counts_[report.name()];
    }
    increase.clear_stream_count();
    increase.clear_name();
    if (increase.ByteSizeLong() > 0 && (gateway.is_synchronized || !is_new)) {
      increase.set_name(report.name());
      gateway.increases.push_back(
          {heartbeat.uptime_seconds(), std::move(increase)});
    }
  }
  gateway.is_synchronized |= !heartbeat.gateway().has_more_tenants();
  while (!gateway.increases.empty() &&
         gateway.increases.front().uptime_seconds <
             heartbeat.uptime_seconds() - kIncreaseRetentionSeconds) {
    gateway.increases.pop_front();
  }
}

void TenantCounters::RecordDisconnect(const std::string& address) {
  const auto gateway = gateways_.find(address);
  if (gateway == gateways_.end()) return;
  for (auto& [name, report] : gateway->second.reports) {
    if (report.stream_count() == 0) continue;
    wire::TenantReport& sum = sums_.at(name);
    sum.set_stream_count(sum.stream_count() - report.stream_count());
    report.clear_stream_count();
  }
}

void TenantCounters::RemoveGateway(const std::string& address) {
  const auto gateway = gateways_.extract(address);
  if (gateway.empty()) return;
  for (const auto& [name, report] : gateway.mapped().reports) {
    AddCounters(report, -1, sums_.at(name));
    if (--gateway_counts_.at(name) == 0) {
      gateway_counts_.erase(name);
      sums_.erase(name);
    }
  }
}

TenantCounters::ReportsByName TenantCounters::SumIncreases(
    const std::string& address, double uptime_seconds) const {
  ReportsByName sums;
  const auto gateway = gateways_.find(address);
  if (gateway == gateways_.end()) return sums;
  for (const Increase& increase : gateway->second.increases) {
    if (increase.uptime_seconds > uptime_seconds) {
      AddCounters(increase.report, 1, sums[increase.report.name()]);
    }
  }
  return sums;
}

}  // namespace moeserve
