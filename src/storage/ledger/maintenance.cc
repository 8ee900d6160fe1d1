#include "storage/ledger/maintenance.h"

#include <chrono>
#include <string>

#include "base/status_macros.h"

namespace moeserve {
namespace {

// A backlog gets more of the time than the idle steps, and starves none.
constexpr int kMaxCommitsPerStep = 4;

absl::StatusOr<postgres::Result> CommitStep(postgres::Connection& connection,
                                            std::string_view step,
                                            Duration lease_duration,
                                            const RetentionPolicy& policy) {
  postgres::Parameters parameters;
  parameters.Add(ToSeconds(*policy.resume_window))
      .Add(ToSeconds(*policy.retention))
      .Add(ToSeconds(std::chrono::system_clock::now().time_since_epoch()));
  if (step == "archive") {
    parameters.Add(ToSeconds(*policy.dispute_period));
    return connection.Execute(R"(
      SELECT maintain_archive($1 * interval '1 s', $2 * interval '1 s',
                              $4 * interval '1 s', to_timestamp($3)))",
                              parameters);
  }
  parameters.Add(ToSeconds(*policy.finality_delay))
      .Add(ToSeconds(lease_duration))
      .Add(std::string(step));
  return connection.Execute(R"(
    SELECT run_maintenance_step($6, $5 * interval '1 s', $1 * interval '1 s',
      $2 * interval '1 s', $4 * interval '1 s', to_timestamp($3)))",
                            parameters);
}

}  // namespace

absl::StatusOr<bool> RunMaintenanceStep(postgres::Connection& connection,
                                        std::string_view step,
                                        Duration lease_duration,
                                        const RetentionPolicy& policy) {
  for (int count = 0; count < kMaxCommitsPerStep; ++count) {
    ASSIGN_OR_RETURN(const postgres::Result result,
                     CommitStep(connection, step, lease_duration, policy));
    if (!result.GetRow(0).ReadBool()) return false;
  }
  return true;
}

}  // namespace moeserve
