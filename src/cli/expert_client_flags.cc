#include "cli/expert_client_flags.h"

#include <string>

#include "cli/flag_types.h"

namespace moeserve {

void AddExpertClientFlags(CLI::App& app, ExpertClientOptions& options) {
  const std::string previous_group = app.option_defaults()->get_group();
  app.option_defaults()->group("Expert calls");
  AddSecondsFlag(app, "--expert-deadline", options.deadline,
                 "Time after which a stream that no expert host serves ends "
                 "with a retryable error");
  AddSecondsFlag(app, "--suspect-timeout", options.suspect_timeout,
                 "Silence after which a host's calls move to other hosts");
  app.add_option("--hedge-budget", options.hedge_budget,
                 "Largest fraction of calls that are hedged")
      ->transform(RequireRange(0.0, 1.0));
  AddSecondsFlag(app, "--split-threshold", options.split_threshold,
                 "Time for one host to read a batch's weights above which its "
                 "experts are divided among the replicas");
  AddSecondsFlag(app, "--slow-load-threshold", options.slow_load_threshold,
                 "Wait on a load after which all layers start loading");

  // Hidden from --help: they exist to reproduce failures in `bench` scenarios.
  app.option_defaults()->group("");
  AddDisablingFlag(app, "--no-hedging", options.enable_hedging,
                   "Never duplicate a late call");
  AddDisablingFlag(app, "--no-latency-routing", options.enable_latency_routing,
                   "Keep calling hosts that are slow or that stall");
  AddDisablingFlag(app, "--no-load-awareness", options.enable_load_awareness,
                   "Treat a call that waits on a load as slow, and hedge it "
                   "to hosts that must load too");
  AddDisablingFlag(app, "--no-cold-prefetch", options.enable_cold_prefetch,
                   "Load a cold model one layer after another");
  app.option_defaults()->group(previous_group);
}

}  // namespace moeserve
