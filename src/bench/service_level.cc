#include "bench/service_level.h"

#include <algorithm>
#include <array>

namespace moeserve::bench {

namespace {

constexpr int kPromptLengthAllowance = 1000;

// Classifies the latency of a request that has, or will have, `token_count`
// tokens. If `is_open`, another token is still awaited at `now_s`.
Verdict ClassifyLatency(const RequestRecord& record, double mean_gap_limit_s,
                        int64_t token_count, bool is_open, double now_s) {
  const std::vector<double>& times = record.token_times_s;
  const double first_token_deadline_s =
      record.request.arrival_s +
      GetFirstTokenLimitSeconds(record.request.prompt.size());
  const double decode_limit_s =
      mean_gap_limit_s * std::max<int64_t>(token_count - 1, 0);
  if (!record.is_streaming) {
    return now_s > first_token_deadline_s + decode_limit_s ? Verdict::kTotalTime
                                                           : Verdict::kGood;
  }
  if ((times.empty() ? now_s : times.front()) > first_token_deadline_s) {
    return Verdict::kFirstToken;
  }
  if (times.empty() || record.request.read_delay_ms > 0) return Verdict::kGood;
  const double last_time_s = is_open ? now_s : times.back();
  if (std::max(GetMaxGapSeconds(record), last_time_s - times.back()) >
      kMaxGapSeconds) {
    return Verdict::kMaxGap;
  }
  return last_time_s - times.front() > decode_limit_s ? Verdict::kMeanGap
                                                      : Verdict::kGood;
}

bool IsAwaitingToken(const RequestRecord& record) {
  return std::ssize(record.token_times_s) < record.request.max_tokens;
}

// The time since the last token includes that of disconnecting other streams,
// so it can be a stall but is no part of the mean gap.
Verdict ClassifyCutOffStream(const RequestRecord& record,
                             double mean_gap_limit_s) {
  const Verdict verdict =
      ClassifyLatency(record, mean_gap_limit_s, record.GetOutputTokenCount(),
                      /*is_open=*/false, record.end_time_s);
  const bool is_stalled =
      IsAwaitingToken(record) &&
      record.end_time_s - record.token_times_s.back() > kMaxGapSeconds;
  return verdict == Verdict::kGood && is_stalled ? Verdict::kMaxGap : verdict;
}

}  // namespace

std::string GetVerdictName(Verdict verdict) {
  static constexpr std::array kNames = {
      "good",     "violation",    "throttled",   "overloaded",
      "error",    "disconnected", "first_token", "max_gap",
      "mean_gap", "total_time",   "unfinished"};
  return kNames[static_cast<int>(verdict)];
}

double GetFirstTokenLimitSeconds(size_t prompt_length) {
  return 1 + 1e-3 * std::max<int64_t>(static_cast<int64_t>(prompt_length) -
                                          kPromptLengthAllowance,
                                      0);
}

double GetMaxGapSeconds(const RequestRecord& record) {
  const std::vector<double>& times = record.token_times_s;
  double max_gap_s = 0;
  for (size_t i = 1; i < times.size(); ++i) {
    max_gap_s = std::max(max_gap_s, times[i] - times[i - 1]);
  }
  return max_gap_s;
}

Verdict ClassifyRequest(const RequestRecord& record, double mean_gap_limit_s) {
  if (!record.violation.empty()) return Verdict::kViolation;
  switch (record.outcome) {
    case Outcome::kThrottled:
      return Verdict::kThrottled;
    case Outcome::kOverloaded:
      return Verdict::kOverloaded;
    case Outcome::kError:
      return Verdict::kError;
    case Outcome::kDisconnected:
      return Verdict::kDisconnected;
    case Outcome::kCompleted:
    case Outcome::kCancelled:
      return ClassifyLatency(record, mean_gap_limit_s,
                             record.GetOutputTokenCount(), /*is_open=*/false,
                             record.end_time_s);
    case Outcome::kPending:
    case Outcome::kUnfinished:
      break;
  }
  if (record.is_cut_off && !record.token_times_s.empty()) {
    return ClassifyCutOffStream(record, mean_gap_limit_s);
  }
  // The mean gap so far is the estimate of the final one.
  const bool is_open = IsAwaitingToken(record);
  const int64_t token_count = record.is_streaming
                                  ? record.GetOutputTokenCount() + 1
                                  : record.request.max_tokens;
  const Verdict verdict = ClassifyLatency(record, mean_gap_limit_s, token_count,
                                          is_open, record.end_time_s);
  return verdict == Verdict::kGood ? Verdict::kUnfinished : verdict;
}

bool HasMissedDeadline(const RequestRecord& record, double mean_gap_limit_s,
                       double now_s) {
  return ClassifyLatency(record, mean_gap_limit_s, record.request.max_tokens,
                         IsAwaitingToken(record), now_s) != Verdict::kGood;
}

}  // namespace moeserve::bench
