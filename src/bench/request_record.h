#ifndef MOESERVE_BENCH_REQUEST_RECORD_H_
#define MOESERVE_BENCH_REQUEST_RECORD_H_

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

// What the client observed of one request. Times are seconds from the start of
// the run.
struct RequestRecord {
  // A server that is not moeserve may put several tokens into one event.
  int64_t GetOutputTokenCount() const {
    return outcome == Outcome::kCompleted && usage ? usage->completion_tokens
                                                   : token_times_s.size();
  }

  // Keeps the first violation, since later ones tend to follow from it.
  void AddViolation(std::string description) {
    if (violation.empty()) violation = std::move(description);
  }

  TraceRequest request;
  bool is_streaming = true;
  double send_time_s = 0;
  double end_time_s = 0;
  Outcome outcome = Outcome::kPending;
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
};

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_REQUEST_RECORD_H_
