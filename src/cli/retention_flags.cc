#include "cli/retention_flags.h"

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "cli/flag_types.h"
#include "storage/ledger/retention_store.h"

namespace moeserve {
namespace {

// A bare number up to ten years' worth may be meant as days. Reading it as
// seconds would delete records, and so would reading months as minutes.
std::string RequireUnitIfAmbiguous(const std::string& text) {
  constexpr double kMaxDayCount = 3660;
  double count = 0;
  if (absl::SimpleAtod(text, &count) && count > 0 && count <= kMaxDayCount) {
    throw CLI::ValidationError(
        fmt::format("must have a unit, such as {0}d for days or {0}s for "
                    "seconds; got \"{0}\"",
                    text));
  }
  if (absl::EndsWithIgnoreCase(absl::StripAsciiWhitespace(text), "m")) {
    throw CLI::ValidationError(
        fmt::format("must have the unit min for minutes, or give months in "
                    "days, such as 90d; got \"{}\"",
                    text));
  }
  return text;
}

// An absent flag leaves `duration` empty.
CLI::Option* AddDurationFlag(CLI::App& app, const std::string& name,
                             std::optional<Duration>& duration,
                             double min_seconds, const std::string& help) {
  return app
      .add_option_function<double>(
          name,
          [&duration](double seconds) { duration = FromSeconds(seconds); },
          help)
      ->transform(RequireDuration(min_seconds, 1e9))
      ->type_name("DURATION");
}

}  // namespace

void AddRetentionFlags(CLI::App& app, RetentionPolicy& policy) {
  AddDurationFlag(app, "--resume-window", policy.resume_window, 1e-6,
                  "Time for which an ended request keeps its prompt and tokens "
                  "(default: the ledger's, initially 15min)");
  AddDurationFlag(
      app, "--retention", policy.retention, 1e-6,
      "Time for which idempotency keys and usage by second are kept, and "
      "requests at least; usage totals are permanent (default: the ledger's, "
      "initially 30d)")
      ->transform(RequireUnitIfAmbiguous);
  AddDurationFlag(
      app, "--dispute-period", policy.dispute_period, 0,
      "Time after the end of a UTC month for which its requests can "
      "still be listed, or 0 for none (default: the ledger's, initially 60d)")
      ->transform(RequireUnitIfAmbiguous);
  AddDurationFlag(app, "--finality-delay", policy.finality_delay, 1e-6,
                  "Time after which the usage of a period is final (default: "
                  "the ledger's, initially 1h)");
}

void AddGatewayRetentionFlags(CLI::App& app, RetentionPolicy& policy) {
  AddRetentionFlags(app, policy);
  app.final_callback([&policy] {
    if (!policy.retention) return;
    const absl::Status status = ValidateRetention(
        *policy.retention, policy.resume_window.value_or(kDefaultResumeWindow));
    if (!status.ok()) throw CLI::ValidationError(std::string(status.message()));
    if (!policy.dispute_period && policy.retention < kDefaultRetention)
      policy.dispute_period = Duration::zero();
  });
}

}  // namespace moeserve
