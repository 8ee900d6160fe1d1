#ifndef MOESERVE_STORAGE_LEDGER_RETENTION_STORE_H_
#define MOESERVE_STORAGE_LEDGER_RETENTION_STORE_H_

#include <array>
#include <optional>
#include <string>

#include "absl/status/statusor.h"
#include "storage/ledger/retention_policy.h"
#include "storage/postgres/connection.h"

// Blocking statements about the table `retention_settings`. Each policy that
// they return has all four values.
namespace moeserve {

struct RetentionSetting {
  const char* name;
  std::optional<Duration> RetentionPolicy::*field;
  Duration default_value;
};

// In the order in which maintenance locks their rows.
inline constexpr std::array<RetentionSetting, 4> kRetentionSettings = {{
    {"resume_window", &RetentionPolicy::resume_window, kDefaultResumeWindow},
    {"retention", &RetentionPolicy::retention, kDefaultRetention},
    {"dispute_period", &RetentionPolicy::dispute_period, kDefaultDisputePeriod},
    {"finality_delay", &RetentionPolicy::finality_delay, kDefaultFinalityDelay},
}};

// Returns the defaults for the values that no gateway has reported yet.
absl::StatusOr<RetentionPolicy> ReadRetentionPolicy(
    postgres::Connection& connection);

// Changes the values that `update` has, which then no longer follow the
// gateways' flags. InvalidArgument if the retention would be below the resume
// window.
absl::StatusOr<RetentionPolicy> WriteRetentionPolicy(
    postgres::Connection& connection, const RetentionPolicy& update);

// Returns the values that a gateway with `flags` passes to maintenance.
absl::StatusOr<RetentionPolicy> ResolveRetentionFlags(
    postgres::Connection& connection, const RetentionPolicy& flags);

// Logs a warning for each of `flags` that differs from the ledger's value.
absl::Status CheckRetentionFlags(postgres::Connection& connection,
                                 const RetentionPolicy& flags);

// Counts the steps of the ledger's clock, and its downtimes, as elapsed time.
absl::Status ConfirmClock(postgres::Connection& connection);

// Returns a warning if unconfirmed steps delay the final periods, or else "".
absl::StatusOr<std::string> DescribeUnconfirmedClock(
    postgres::Connection& connection);

absl::Status ValidateRetention(Duration retention, Duration resume_window);

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_RETENTION_STORE_H_
