#ifndef MOESERVE_BENCH_REQUEST_RECORD_H_
#define MOESERVE_BENCH_REQUEST_RECORD_H_

#include <array>
#include <boost/describe/class.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "bench/trace.h"

namespace moeserve::bench {

// The bill of one request, or a sum of bills, with the names of /v1/usage.
struct Usage {
  friend bool operator==(const Usage&, const Usage&) = default;

  int64_t requests = 0;
  int64_t prompt_tokens = 0;
  int64_t cached_tokens = 0;
  int64_t completion_tokens = 0;
  int64_t expert_calls = 0;
};
BOOST_DESCRIBE_STRUCT(Usage, (),
                      (requests, prompt_tokens, cached_tokens,
                       completion_tokens, expert_calls))

enum class Outcome {
  kPending,
  kCompleted,
  kCancelled,     // By `cancel_after_tokens`.
  kThrottled,     // Status 429.
  kOverloaded,    // Status 503.
  kError,         // Another status, or an error event.
  kDisconnected,  // The connection failed or timed out.
  kUnfinished,    // The load generator stopped first.
};

enum class ViolationKind {
  kWrongToken,
  kGap,
  kDuplicate,
  kLostRequest,
  kWrongBill,
  kOther,
};
inline constexpr std::array kViolationKindNames = {
    "wrong_token", "gap", "duplicate", "lost_request", "wrong_bill", "other"};

inline const char* GetViolationKindName(ViolationKind kind) {
  return kViolationKindNames[static_cast<int>(kind)];
}

// What the client observed of one request. Times are seconds from the start of
// the run.
struct RequestRecord {
  // A server that is not moeserve may put several tokens into one event.
  int64_t GetOutputTokenCount() const {
    return outcome == Outcome::kCompleted && usage ? usage->completion_tokens
                                                   : token_times_s.size();
  }

  // Keeps the first violation, since later ones tend to follow from it.
  void AddViolation(ViolationKind kind, std::string description) {
    if (!violation.empty()) return;
    violation_kind = kind;
    violation = std::move(description);
  }
  void AddViolation(std::string description) {
    AddViolation(ViolationKind::kOther, std::move(description));
  }

  TraceRequest request;
  bool is_streaming = true;
  double send_time_s = 0;
  double connect_time_s = 0;  // Of the last connection, after its handshake.
  double header_time_s = 0;   // Of the last response.
  double end_time_s = 0;
  std::string server_address;  // Of the last connection.
  Outcome outcome = Outcome::kPending;
  // Whether `outcome` is kUnfinished because RunSettings::overrun_s elapsed.
  bool is_cut_off = false;
  int http_status = 0;     // Of the last response; 0 if there was none.
  int retry_after_s = -1;  // The Retry-After header; -1 if there was none.
  int resume_count = 0;
  std::string id;  // Empty until the server accepts the request.
  std::string error;
  std::vector<double> token_times_s;
  std::vector<TokenId> tokens;
  std::vector<float> logprobs;
  std::optional<Usage> usage;
  bool is_verified = false;  // Was compared with the reference.
  std::string violation;     // Of token order, billing or exactness.
  ViolationKind violation_kind = ViolationKind::kOther;
};

// The part of a RequestRecord that a comparison with the reference needs.
struct StreamSample {
  std::string id;
  int tenant = 0;
  std::vector<TokenId> prompt;
  double temperature = 0;
  uint64_t seed = 0;
  std::vector<TokenId> tokens;
  std::vector<uint32_t> logprob_bits;
  bool is_structured = false;
};
BOOST_DESCRIBE_STRUCT(StreamSample, (),
                      (id, tenant, prompt, temperature, seed, tokens,
                       logprob_bits, is_structured))

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_REQUEST_RECORD_H_
