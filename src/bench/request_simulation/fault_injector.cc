#include "bench/request_simulation/fault_injector.h"

#include <algorithm>
#include <utility>

#include "bench/request_simulation/ledger_checker.h"

namespace moeserve::request_simulation {
namespace {

// In the order of the enumerations.
constexpr const char* kFaultNames[] = {
    "gateway kill",   "gateway drain",       "gateway loss",
    "gateway freeze", "gateway partition",   "ledger channel outage",
    "ledger outage",  "orchestrator restart"};
constexpr const char* kModeNames[] = {"refuses", "hangs", "loses replies"};
constexpr const char* kChannelNames[] = {"claims", "progress", "queries",
                                         "tenants"};

}  // namespace

void FaultInjector::ScheduleFaults() {
  history_.has_session_faults = scenario_.session_fault_probability > 0;
  if (scenario_.slow_transaction_probability > 0) {
    environment_.Count("fault: slow transactions");
    history_.first_fault_time = Clock::now();
  }
  if (scenario_.has_month_end) {
    Schedule(kMonthStartTime - Clock::now(), 0s, [this] {
      environment_.Trace("the month ends");
      environment_.Count("calendar: month end");
    });
  }
  for (const Fault& fault : scenario_.faults)
    Schedule(fault.start_time, fault.duration, [&] { StartFault(fault); });
  for (const TenantChange& change : scenario_.tenant_changes)
    Schedule(change.start_time, change.duration, [&] { ChangeTenant(change); });
}

// A call that is sent at the end of an outage fails after its timeout.
void FaultInjector::Schedule(Duration delay, Duration duration,
                             simulation::Action action) {
  end_time_ = std::max(end_time_,
                       Clock::now() + delay + duration + kLedgerTimeout + 1s);
  environment_.Schedule(delay, std::move(action));
}

void FaultInjector::StartFault(const Fault& fault) {
  history_.first_fault_time = std::min(history_.first_fault_time, Clock::now());
  const int index = environment_.DrawInteger(0, scenario_.gateway_count - 1);
  const int mode = environment_.DrawInteger(0, std::ssize(kModeNames) - 1);
  const int channel =
      environment_.DrawInteger(0, std::ssize(kChannelNames) - 1);
  GatewayNode& gateway = gateways_[index];
  LedgerOutage outage{static_cast<LedgerOutage::Mode>(mode),
                      Clock::now() + fault.duration};
  const std::string name = kFaultNames[static_cast<int>(fault.kind)];
  const auto trace = [&](const std::string& target) {
    environment_.Count("fault: " + name);
    environment_.Trace("FAULT {} for {:.3f} s: {}", name,
                       ToSeconds(fault.duration), target);
  };
  switch (fault.kind) {
    case FaultKind::kGatewayKill:
    case FaultKind::kGatewayLoss:
      trace(gateway.name());
      return gateway.Kill(fault.duration,
                          fault.kind == FaultKind::kGatewayLoss);
    case FaultKind::kGatewayDrain:
      trace(gateway.name());
      return gateway.Drain(fault.duration);
    case FaultKind::kGatewayFreeze:
      trace(gateway.name());
      return gateway.Freeze(fault.duration);
    case FaultKind::kGatewayPartition:
      trace(gateway.name());
      return gateway.Partition(fault.duration);
    case FaultKind::kLedgerChannelOutage:
      trace(fmt::format("{} {} {}", gateway.name(), kChannelNames[channel],
                        kModeNames[mode]));
      outage.gateway_index = index;
      outage.channel = static_cast<in_memory::Channel>(channel);
      return ledger_network_.StartOutage(outage);
    case FaultKind::kLedgerOutage:
      trace(kModeNames[mode]);
      return ledger_network_.StartOutage(outage);
    case FaultKind::kOrchestratorRestart:
      trace("all sessions");
      return orchestrator_.Restart();
  }
}

void FaultInjector::ChangeCap(TenantId tenant_id,
                              int64_t monthly_expert_calls) {
  TenantHistory& history = history_.tenants[tenant_id - 1];
  const std::string name = store_.tenants().GetTenant(tenant_id).name;
  const int64_t cap = ConvertCapToBound(monthly_expert_calls);
  const bool is_lowered = cap < history.min_cap;
  environment_.Trace("{} gets monthly_expert_calls={}", name,
                     monthly_expert_calls);
  environment_.Count(is_lowered ? "tenant: lowered cap" : "tenant: raised cap");
  history.min_cap = std::min(history.min_cap, cap);
  history.max_cap = std::max(history.max_cap, cap);
  store_.PutTenant(
      {.name = name, .monthly_expert_calls = monthly_expert_calls});
  if (!is_lowered) return;
  environment_.Schedule(kMaxTenantChangeDelay, [this, tenant_id, &history] {
    if (Clock::now() >= history_.first_fault_time) return;
    int64_t call_count = 0;
    for (const RequestHistory& request : history_.requests) {
      for (int index = 0; index < request.plan.prompt_count; ++index) {
        const in_memory::RequestRow* row = FindRow(store_, request, index);
        if (row == nullptr || request.plan.tenant_id != tenant_id) continue;
        const PromptHistory& prompt = request.prompts[index];
        int token_count =
            std::max(prompt.written_token_count, prompt.received_token_count);
        // Such a slice may precede the reports of the other requests.
        for (const auto& [epoch, grant] : row->grants) {
          if (grant.cap == history.min_cap)
            token_count = std::max(token_count, grant.token_count);
        }
        call_count += row->CountCalls(token_count);
      }
    }
    history.calls_at_lowered_cap = call_count;
  });
}

void FaultInjector::ChangeTenant(const TenantChange& change) {
  if (change.kind == TenantChangeKind::kCapChange)
    return ChangeCap(change.tenant_id, change.monthly_expert_calls);
  TenantHistory& history = history_.tenants[change.tenant_id - 1];
  in_memory::TenantTable& tenants = store_.tenants();
  const std::string name = tenants.GetTenant(change.tenant_id).name;
  if (change.kind == TenantChangeKind::kKeyRotation) {
    environment_.Trace("the key of {} is rotated", name);
    environment_.Count("tenant: key rotation");
    history.keys.back().revocation_time = Clock::now();
    history.keys.push_back(
        {tenants.CreateApiKey(change.tenant_id, OtherKeys::kRevoke)});
    return;
  }
  if (tenants.GetTenant(change.tenant_id).is_suspended) return;
  environment_.Trace("{} is suspended for {:.3f} s", name,
                     ToSeconds(change.duration));
  environment_.Count("tenant: suspension");
  history.suspensions.push_back({Clock::now(), Clock::now() + change.duration});
  tenants.PutTenant({.name = name, .is_suspended = true});
  environment_.Schedule(change.duration, [&tenants, name] {
    tenants.PutTenant({.name = name, .is_suspended = false});
  });
}

}  // namespace moeserve::request_simulation
