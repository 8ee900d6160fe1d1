#include "storage/ledger/retention_store.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <string>
#include <vector>

#include "base/status_macros.h"

namespace moeserve {
namespace {

// Returns only the stored values; those that the ledger is still adopting only
// if `includes_provisional`.
absl::StatusOr<RetentionPolicy> ReadStoredSettings(
    postgres::Connection& connection, bool includes_provisional) {
  ASSIGN_OR_RETURN(
      const postgres::Result result,
      connection.Execute(
          "SELECT name, extract(epoch FROM duration)::float8 "
          "FROM retention_settings WHERE $1 OR adoption_end <= now()",
          postgres::Parameters().Add(includes_provisional)));
  RetentionPolicy policy;
  for (int index = 0; index < result.GetRowCount(); ++index) {
    postgres::RowReader row = result.GetRow(index);
    const std::string name = row.ReadString();
    for (const RetentionSetting& setting : kRetentionSettings) {
      if (name == setting.name)
        policy.*setting.field = FromSeconds(row.ReadDouble());
    }
  }
  return policy;
}

// Fills the absent values of `policy` from `stored`, or else with the defaults.
RetentionPolicy CompletePolicy(RetentionPolicy policy,
                               const RetentionPolicy& stored) {
  for (const auto& [name, field, default_value] : kRetentionSettings) {
    if (!(policy.*field))
      policy.*field = (stored.*field).value_or(default_value);
  }
  return policy;
}

}  // namespace

absl::StatusOr<RetentionPolicy> ReadRetentionPolicy(
    postgres::Connection& connection) {
  ASSIGN_OR_RETURN(
      const RetentionPolicy stored,
      ReadStoredSettings(connection, /*includes_provisional=*/true));
  return CompletePolicy({}, stored);
}

absl::StatusOr<RetentionPolicy> WriteRetentionPolicy(
    postgres::Connection& connection, const RetentionPolicy& update) {
  ASSIGN_OR_RETURN(const RetentionPolicy stored,
                   ReadRetentionPolicy(connection));
  const RetentionPolicy policy = CompletePolicy(update, stored);
  RETURN_IF_ERROR(ValidateRetention(*policy.retention, *policy.resume_window));
  // Only the given values are written, so that concurrent commands lose none.
  std::vector<RetentionSetting> changes;
  for (const RetentionSetting& setting : kRetentionSettings) {
    if (update.*setting.field) changes.push_back(setting);
  }
  constexpr const char* kStatement = R"(
    INSERT INTO retention_settings
      SELECT name, microseconds * interval '1 us', '-infinity', now()
      FROM unnest($1, $2) AS changes (name, microseconds)
    ON CONFLICT (name) DO UPDATE
      SET duration = excluded.duration, adoption_end = excluded.adoption_end,
          set_at = greatest(now(), retention_settings.set_at + interval '1 us'))";
  postgres::Parameters parameters;
  parameters
      .AddArray(changes,
                [](const auto& setting) { return std::string(setting.name); })
      .AddArray(changes, [&](const auto& setting) -> int64_t {
        return std::chrono::round<std::chrono::microseconds>(
                   *(update.*setting.field))
            .count();
      });
  RETURN_IF_ERROR(connection.Execute(kStatement, parameters).status());
  return policy;
}

// While the ledger adopts values, a gateway without a flag reports the default.
absl::StatusOr<RetentionPolicy> ResolveRetentionFlags(
    postgres::Connection& connection, const RetentionPolicy& flags) {
  ASSIGN_OR_RETURN(
      const RetentionPolicy stored,
      ReadStoredSettings(connection, /*includes_provisional=*/false));
  return CompletePolicy(flags, stored);
}

absl::Status CheckRetentionFlags(postgres::Connection& connection,
                                 const RetentionPolicy& flags) {
  ASSIGN_OR_RETURN(
      const RetentionPolicy stored,
      ReadStoredSettings(connection, /*includes_provisional=*/true));
  for (const auto& [name, field, default_value] : kRetentionSettings) {
    if (!(flags.*field) || !(stored.*field) ||
        std::chrono::abs(*(flags.*field) - *(stored.*field)) <
            std::chrono::milliseconds(1)) {
      continue;
    }
    spdlog::warn(
        "{} is {}s in the flags and {}s in the ledger; this gateway applies "
        "the longer one. "
        "`moeserve retention` changes the stored value",
        name, ToSeconds(*(flags.*field)), ToSeconds(*(stored.*field)));
  }
  return absl::OkStatus();
}

absl::Status ConfirmClock(postgres::Connection& connection) {
  return connection.Execute("SELECT confirm_clock()").status();
}

absl::StatusOr<std::string> DescribeUnconfirmedClock(
    postgres::Connection& connection) {
  ASSIGN_OR_RETURN(
      const postgres::Result result,
      connection.Execute(
          "SELECT extract(epoch FROM get_unconfirmed_time())::bigint"));
  const int64_t seconds = result.GetRow(0).ReadInteger();
  if (seconds == 0) return std::string();
  return fmt::format(
      "periods become final {}s late, because the ledger was down or its clock "
      "was set; if the clock is right, run `moeserve retention "
      "--confirm-clock`",
      seconds);
}

absl::Status ValidateRetention(Duration retention, Duration resume_window) {
  if (retention >= resume_window) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("--retention must be at least --resume-window = {}s; got {}s",
                  ToSeconds(resume_window), ToSeconds(retention)));
}

}  // namespace moeserve
