#include <memory>

#include "base/heap.h"
#include "base/machine.h"
#include "base/status_macros.h"
#include "cli/command.h"
#include "cli/flag_types.h"
#include "cli/node_flags.h"
#include "expert_host/expert_host.h"

namespace moeserve {
namespace {

struct Flags {
  NodeOptions node;
  ExpertHostOptions host;
};

absl::Status RunExpertHost(const Flags& flags) {
  if (flags.host.memory_budget > 0) {
    MapLargeBuffersSeparately();
  } else {
    RetainFreedHeapMemory();
  }
  UseSingleHeapArena();
  ASSIGN_OR_RETURN(const auto store,
                   ExpertStore::Open(flags.node.model_directory));
  ASSIGN_OR_RETURN(
      const auto runtime,
      NodeRuntime::Create(flags.node, store->config().fingerprint));
  TaskPool pool(flags.host.threads, "expert");
  ASSIGN_OR_RETURN(const auto host,
                   ExpertHost::Start(*runtime, *store, flags.host, pool));
  runtime->Run([&] { host->StartDrain([&] { runtime->Stop(); }); }, pool);
  return absl::OkStatus();
}

void AddFaultFlags(CLI::App& app, FaultInjectionOptions& faults) {
  constexpr char kHiddenGroup[] = "";  // Omitted from --help.
  app.add_option("--fault-delay-fraction", faults.delay_fraction,
                 "Fraction of call messages that are delayed")
      ->transform(RequireRange(0.0, 1.0))
      ->group(kHiddenGroup);
  AddSecondsFlag(app, "--fault-delay", faults.delay,
                 "Delay of each of those messages")
      ->group(kHiddenGroup);
  app.add_option("--fault-slowdown", faults.slowdown,
                 "Factor by which every computation takes longer")
      ->transform(RequireRange(1.0, 1000.0))
      ->group(kHiddenGroup);
  AddByteSizeFlag(app, "--fault-load-bandwidth", faults.load_bandwidth,
                  "Bytes per second at which each block loads (0: no limit)")
      ->group(kHiddenGroup);
}

CommandAction ConfigureExpertHost(CLI::App& app) {
  const auto flags = std::make_shared<Flags>();
  ExpertHostOptions& host = flags->host;
  AddNodeFlags(app, flags->node);
  AddThreadFlags(app, flags->node, host.threads);
  app.add_option("--load-threads", host.load_thread_count,
                 "Threads that read and verify weights")
      ->transform(RequireRange(1, 1024));
  AddSecondsFlag(app, "--idle-timeout", host.idle_timeout,
                 "Time without a call after which a block is released");
  AddByteSizeFlag(app, "--memory-budget", host.memory_budget,
                  "Limit on resident expert weights, at least one layer's "
                  "(0: no limit)");
  AddByteSizeFlag(app, "--queue-memory", host.queue_memory,
                  "Limit on unanswered calls; callers retry those above it");
  AddFaultFlags(app, host.faults);
  return [flags] { return RunExpertHost(*flags); };
}

const CommandRegistration kExpertHostCommand(
    "expert-host",
    {"Run expert blocks on demand for orchestrators", ConfigureExpertHost});

}  // namespace
}  // namespace moeserve
