#ifndef MOESERVE_BENCH_TRACE_H_
#define MOESERVE_BENCH_TRACE_H_

#include <boost/describe/class.hpp>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "model/config.h"

namespace moeserve::bench {

// One line of a trace.
struct TraceRequest {
  friend bool operator==(const TraceRequest&, const TraceRequest&) = default;

  // Puts the whole prompt of `previous_turn`, and its `output`, before
  // `prompt`.
  void PrependTurn(const TraceRequest& previous_turn,
                   std::span<const TokenId> output);

  double arrival_s = 0;
  int tenant = 0;
  std::vector<TokenId> prompt;
  int max_tokens = 0;
  double temperature = 1;
  uint64_t seed = 0;
  int cancel_after_tokens = -1;  // Disconnects after this many; -1 never does.
  double read_delay_ms = 0;      // Pause after reading each token.
  // Is sent as a chat without `max_tokens`, which is then the expected length.
  bool is_open_ended = false;
  bool is_structured = false;  // Is sent as a chat with GetStructuredSchema().
  std::string stop_string;     // Set by PrepareOpenEndedRequests().
  // If not negative, `prompt` is appended to the prompt and the output of the
  // previous request with this value.
  int64_t conversation = -1;
  // The positions that earlier turns paid for. Set by PrependTurn().
  int64_t reusable_token_count = 0;
};

// From `time_s` on, requests arrive at `rate` per second.
struct RateStep {
  double time_s = 0;
  double rate = 0;
};
BOOST_DESCRIBE_STRUCT(RateStep, (), (time_s, rate))

using Trace = std::vector<TraceRequest>;

// Parses JSON Lines and sorts by arrival time. Errors name the line and field.
absl::StatusOr<Trace> ParseTrace(std::string_view text);

std::string FormatTrace(const Trace& trace);

// Adds `addition`, delayed by `offset_s`, to `trace`, which stays sorted.
void MergeTraces(Trace& trace, Trace addition, double offset_s);

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_TRACE_H_
