#ifndef MOESERVE_BENCH_SERVICE_LEVEL_H_
#define MOESERVE_BENCH_SERVICE_LEVEL_H_

#include <string>

#include "bench/request_record.h"

namespace moeserve::bench {

inline constexpr double kMaxGapSeconds = 0.5;
inline constexpr double kMinGoodFraction = 0.99;
inline constexpr double kMinTenantGoodFraction = 0.95;
// Tenants with fewer requests are judged together, as one tenant.
inline constexpr int kMinTenantRequestCount = 100;
inline constexpr double kMinMeasuredSeconds = 60;

// Requests that arrive in [start_s, end_s) are measured.
struct Window {
  bool Contains(double time_s) const {
    return time_s >= start_s && time_s < end_s;
  }
  double GetSeconds() const { return end_s - start_s; }

  double start_s = 0;
  double end_s = 0;
};
BOOST_DESCRIBE_STRUCT(Window, (), (start_s, end_s))

// A request is good, or misses for the first of these reasons that applies.
enum class Verdict {
  kGood,
  kViolation,
  kThrottled,
  kOverloaded,
  kError,
  kDisconnected,
  kFirstToken,
  kMaxGap,
  kMeanGap,
  kTotalTime,   // Replaces the three limits above for a non-streaming request.
  kUnfinished,  // Within all limits when the load generator stopped.
};

std::string GetVerdictName(Verdict verdict);

double GetFirstTokenLimitSeconds(size_t prompt_length);

// Returns the longest gap between tokens, or 0 if there is none.
double GetMaxGapSeconds(const RequestRecord& record);

// Judges a request that has ended. The gaps of a request with `read_delay_ms`
// are the client's own, and are not judged.
Verdict ClassifyRequest(const RequestRecord& record, double mean_gap_limit_s);

// Returns true if a running request can no longer be good at `now_s`.
bool HasMissedDeadline(const RequestRecord& record, double mean_gap_limit_s,
                       double now_s);

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_SERVICE_LEVEL_H_
