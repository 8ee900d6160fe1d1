#ifndef MOESERVE_STORAGE_LEDGER_RETENTION_POLICY_H_
#define MOESERVE_STORAGE_LEDGER_RETENTION_POLICY_H_

#include <chrono>
#include <optional>

#include "base/clock.h"

namespace moeserve {

// When the ledger deletes and finalizes data. An absent value is the ledger's.
struct RetentionPolicy {
  // Payloads and tokens are deleted this long after a request last ended.
  std::optional<Duration> resume_window;
  // Idempotency keys and the usage by second are deleted after this time.
  std::optional<Duration> retention;
  // A request is deleted once `retention` has passed and, unless this is zero,
  // its UTC month has been over for this long.
  std::optional<Duration> dispute_period;
  // The usage of a period is final this long after the period's end.
  std::optional<Duration> finality_delay;
};

inline constexpr Duration kDefaultResumeWindow = std::chrono::minutes(15);
inline constexpr Duration kDefaultRetention = std::chrono::days(30);
inline constexpr Duration kDefaultDisputePeriod = std::chrono::days(60);
inline constexpr Duration kDefaultFinalityDelay = std::chrono::hours(1);

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_RETENTION_POLICY_H_
