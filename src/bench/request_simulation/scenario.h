#ifndef MOESERVE_BENCH_REQUEST_SIMULATION_SCENARIO_H_
#define MOESERVE_BENCH_REQUEST_SIMULATION_SCENARIO_H_

#include <vector>

#include "bench/request_simulation/environment.h"
#include "storage/ledger/tenant.h"

namespace moeserve::request_simulation {

// Requests, faults and changes of tenants start within this time.
inline constexpr Duration kActiveDuration = 5s;
inline constexpr TimePoint kMonthStartTime(
    std::chrono::sys_days(std::chrono::year(2027) / 2 / 1).time_since_epoch());

inline constexpr int kMaxTenantCount = 2;
// Request i has the seed i * kSeedStep, and its choices have the next ones.
inline constexpr int kSeedStep = 4;

// One request body, which a client may send several times. Its seed is its own,
// and its prompts differ in length, so that each row of
// the ledger has exactly one prompt.
struct RequestPlan {
  Duration start_time{};
  TenantId tenant_id = 0;
  bool is_stream = false;
  bool has_idempotency_key = false;
  // Then `top_k` is its seed plus 1, and replaces the one that a gateway draws.
  // Requires a key, one prompt and one choice.
  bool omits_seed = false;
  bool has_logprobs = false;
  bool has_echo = false;
  bool has_schema = false;
  int choice_count = 1;
  int prompt_count = 1;
  int first_prompt_token_count = 0;  // Each further prompt has one more.
  int max_tokens = 0;                // 0 only with `has_echo`.
};

enum class FaultKind {
  kGatewayKill,
  kGatewayDrain,
  kGatewayLoss,  // With its spool, and without closing connections.
  kGatewayFreeze,
  kGatewayPartition,     // From all but its clients.
  kLedgerChannelOutage,  // Of some connections of one gateway.
  kLedgerOutage,
  kOrchestratorRestart,
};

struct Fault {
  FaultKind kind;
  Duration start_time;
  Duration duration;
};

enum class TenantChangeKind { kKeyRotation, kSuspension, kCapChange };

struct TenantChange {
  TenantChangeKind kind;
  TenantId tenant_id;
  Duration start_time;
  Duration duration;                          // Of a suspension.
  int64_t monthly_expert_calls = kUnlimited;  // Of a change of the cap.
};

// The parameters of one seed. Each seed enables only some features, so that
// rare combinations occur.
struct Scenario {
  TimePoint start_time;
  bool has_month_end = false;
  bool has_long_prompts = false;  // Only these requests fill a KV page.
  int gateway_count = 1;
  Duration token_interval{};
  Duration ledger_latency{};  // The maximum, one way.
  // The probabilities that a transaction takes far longer, that an orchestrator
  // ends a session, that a connection fails, that a request is also sent on
  // another connection, and that it is cancelled.
  double slow_transaction_probability = 0;
  double session_fault_probability = 0;
  double connection_fault_probability = 0;
  double concurrency_probability = 0;
  double cancel_probability = 0;
  double budget_lock_probability = 0;  // That a transaction finds it taken.
  std::vector<TenantUpdate> tenants;   // The index is the id less 1.
  std::vector<RequestPlan> requests;
  std::vector<Fault> faults;
  std::vector<TenantChange> tenant_changes;
};

Scenario DrawScenario(Environment& environment);

// Concurrent repeats without a seed meet accepts that are undone, because
// sessions fail while the ledger is slow.
Scenario DrawUndoScenario(Environment& environment);

}  // namespace moeserve::request_simulation

#endif  // MOESERVE_BENCH_REQUEST_SIMULATION_SCENARIO_H_
