#ifndef MOESERVE_BENCH_REQUEST_SIMULATION_HISTORY_H_
#define MOESERVE_BENCH_REQUEST_SIMULATION_HISTORY_H_

#include <deque>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "bench/request_simulation/gateway_node.h"
#include "bench/request_simulation/reference_model.h"

// What the clients and the operator have sent and received.
namespace moeserve::request_simulation {

struct Interval {
  TimePoint start_time;
  TimePoint end_time = TimePoint::max();
};

inline int64_t ConvertCapToBound(int64_t monthly_expert_calls) {
  return monthly_expert_calls == kUnlimited
             ? std::numeric_limits<int32_t>::max()
             : monthly_expert_calls;
}

struct ApiKey {
  std::string secret;
  TimePoint revocation_time = TimePoint::max();
};

// Without a fault, a change of a tenant reaches all gateways within this time.
inline constexpr Duration kMaxTenantChangeDelay = 1s;

struct TenantHistory {
  std::deque<ApiKey> keys;  // Only the last one is valid.
  std::deque<Interval> suspensions;
  // The lowest and the highest cap so far. No cap is the maximum.
  int64_t min_cap = 0;
  int64_t max_cap = 0;
  // After the cap was lowered, the calls that were sent, or granted under it,
  // until all gateways knew. Absent if a fault may have delayed that.
  std::optional<int64_t> calls_at_lowered_cap;
  // The grant of a lost owner, which outlasts the simulation, can exhaust the
  // cap.
  bool has_lost_grant = false;
};

struct PromptHistory {
  std::string name;  // As in the trace.
  ExpectedOutput expected;
  // The most that any connection has received or resumed past, and was sent.
  int received_token_count = 0;
  int written_token_count = 0;
  std::string accepted_id;  // From a response with status 200.
  std::optional<int64_t>
      final_call_count;  // From a record with usage_is_final.
  bool is_cancel_sent = false;
  TimePoint cancel_confirmation_time = TimePoint::max();
};

struct RequestHistory {
  RequestPlan plan;
  int seed = 0;
  std::vector<PromptHistory> prompts;
  // True once the client has used an id that it could only have listed.
  bool has_used_listing = false;
};

struct WrittenToken {
  int prompt_index = 0;
  int position = 0;
  // The token is not delivered before the first offset, and is at the second.
  // They differ only for a token without text in a body.
  uint64_t min_offset = 0;
  uint64_t max_offset = 0;
};

struct ResponseError {
  std::string code;
  bool is_retryable = false;
};

// One HTTP request, and what the gateway has written in response.
struct Attempt {
  enum class Kind { kPost, kResume, kCancel };

  PromptHistory& prompt() const { return request->prompts[prompt_index]; }

  std::string name;  // As in the trace.
  Kind kind = Kind::kPost;
  RequestHistory* request = nullptr;
  int prompt_index = 0;
  int start_position = 0;
  const ApiKey* key = nullptr;
  GatewayNode* gateway = nullptr;
  ClientConnection* connection = nullptr;
  TimePoint send_time;

  int http_status = 0;
  std::string request_id;
  std::vector<WrittenToken> tokens;
  int64_t body_call_count = 0;  // The expert calls of a body with status 200.
  std::optional<ResponseError> error;
  bool has_ended = false;      // For the client.
  bool is_fully_read = false;  // The client has the last byte.
};

struct History {
  std::deque<TenantHistory> tenants;    // The index is the id less 1.
  std::deque<RequestHistory> requests;  // As in the scenario.
  std::deque<Attempt> attempts;
  TimePoint first_fault_time = TimePoint::max();
  bool has_session_faults = false;
};

}  // namespace moeserve::request_simulation

#endif  // MOESERVE_BENCH_REQUEST_SIMULATION_HISTORY_H_
