#include "cli/retention_flags.h"

#include "cli/flag_types.h"

namespace moeserve {
namespace {

// A bare number up to ten years' worth may be meant as days. Reading it as
// seconds would delete records.
std::string RequireUnitIfAmbiguous(const std::string& text) {
  constexpr double kMaxDayCount = 3660;
  double count = 0;
  if (absl::SimpleAtod(text, &count) && count > 0 && count <= kMaxDayCount) {
    throw CLI::ValidationError(
        fmt::format("must have a unit, such as {0}d for days or {0}s for "
                    "seconds; got \"{0}\"",
                    text));
  }
  return text;
}

}  // namespace

void AddRetentionFlags(CLI::App& app, LedgerOptions& options) {
  AddSecondsFlag(app, "--resume-window", options.resume_window,
                 "Time for which an ended request keeps its prompt and tokens");
  const CLI::Option* retention_flag =
      AddSecondsFlag(
          app, "--retention", options.retention,
          "Time for which idempotency keys and usage by second are kept, and "
          "requests at least; usage totals are permanent")
          ->transform(RequireUnitIfAmbiguous)
          ->default_str("30d");
  const CLI::Option* dispute_flag =
      app.add_option_function<double>(
             "--dispute-period",
             [&options](double seconds) {
               options.dispute_period = FromSeconds(seconds);
             },
             "Time after the end of a UTC month for which its requests can "
             "still be "
             "listed (default: 60d, or 0 for none with --retention below 30d)")
          ->transform(RequireDuration(0, 1e9))
          ->transform(RequireUnitIfAmbiguous)
          ->type_name("DURATION");
  app.final_callback([&options, retention_flag, dispute_flag] {
    if (*retention_flag && options.retention < options.resume_window) {
      throw CLI::ValidationError(
          "--retention",
          fmt::format("must be at least --resume-window = {}s; got {}s",
                      ToSeconds(options.resume_window),
                      ToSeconds(options.retention)));
    }
    if (!*dispute_flag && options.retention < LedgerOptions().retention)
      options.dispute_period = {};
  });
}

}  // namespace moeserve
