#include <memory>
#include <optional>

#include "base/machine.h"
#include "base/status_macros.h"
#include "cli/command.h"
#include "cli/flag_types.h"
#include "cli/node_flags.h"
#include "cli/retention_flags.h"
#include "gateway/gateway.h"
#include "model/config_file.h"
#include "model/text/tokenizer.h"
#include "net/node/systemd_notifier.h"

namespace moeserve {
namespace {

struct GatewayFlags {
  NodeOptions node{.listen = {"127.0.0.1", 8000}};
  GatewayOptions gateway;
  std::optional<int> event_loop_core;
};

absl::Status RunGateway(const GatewayFlags& flags) {
  const std::filesystem::path& model_directory = flags.node.model_directory;
  ASSIGN_OR_RETURN(const ModelConfig config, LoadModelConfig(model_directory));
  ASSIGN_OR_RETURN(const Tokenizer tokenizer, Tokenizer::Load(model_directory));
  ASSIGN_OR_RETURN(const auto runtime,
                   NodeRuntime::Create(flags.node, config.fingerprint));
  ASSIGN_OR_RETURN(const auto gateway,
                   Gateway::Create(*runtime, config, tokenizer, flags.gateway));
  // The other threads have started, so they keep all cores.
  if (flags.event_loop_core)
    RETURN_IF_ERROR(SetAffinity({*flags.event_loop_core}));
  SystemdNotifier notifier(runtime->event_loop());
  runtime->SetSecondSignalHandler(
      [&gateway] { gateway->ExpireDrainTimeout(); });
  runtime->Run([&gateway] { gateway->StartDrain(); });
  return gateway->exit_status();
}

void AddHttpFlags(CLI::App& app, GatewayOptions& options) {
  CLI::Option* certificate_flag =
      app.add_option("--tls-certificate-file", options.tls_certificate_path,
                     "PEM certificate chain; serves HTTPS instead of HTTP. "
                     "SIGHUP reloads it and the key")
          ->check(CLI::ExistingFile);
  CLI::Option* key_flag =
      app.add_option("--tls-key-file", options.tls_key_path, "PEM private key")
          ->check(CLI::ExistingFile);
  certificate_flag->needs(key_flag);
  key_flag->needs(certificate_flag);
  app.add_option("--cors-origins", options.cors_origins,
                 "Origins whose pages may call the API from a browser, such as "
                 "https://app.example.com, or *")
      ->delimiter(',');
  HttpLimits& limits = options.http;
  app.add_option("--max-connections", limits.max_connection_count,
                 "Client connections; lowered to fit the open-file limit")
      ->transform(RequireRange(2, 10'000'000));
  AddByteSizeFlag(app, "--max-body-size", limits.max_body_bytes,
                  "Largest request body");
  AddByteSizeFlag(app, "--max-buffer-memory", limits.max_buffered_bytes,
                  "Memory for incomplete requests and unsent responses");
  AddSecondsFlag(app, "--keep-alive-timeout", limits.idle_timeout,
                 "Time after which an idle connection is closed");
  AddSecondsFlag(app, "--request-timeout", limits.request_timeout,
                 "Time in which a request must arrive completely");
  AddSecondsFlag(
      app, "--send-timeout", limits.send_timeout,
      "Time after which a client that is not reading is disconnected");
}

CommandAction ConfigureGateway(CLI::App& app) {
  const auto flags = std::make_shared<GatewayFlags>();
  GatewayOptions& options = flags->gateway;
  AddNodeFlags(app, flags->node);
  AddSecretFileFlag(app, "--ledger-url-file", options.ledger.url,
                    "File with the PostgreSQL connection string")
      ->required();
  AddSecretFileFlag(app, "--admin-key-file", options.admin_key,
                    "File with the key of the /admin endpoints")
      ->required();
  app.add_option("--spool-dir", options.ledger.spool_directory,
                 "Directory for deliveries that the ledger has yet to commit "
                 "(default: ~/.local/state/moeserve/spool)");
  AddByteSizeFlag(
      app, "--max-tenant-payload-size", options.ledger.max_tenant_payload_bytes,
      "Prompts and parameters that one tenant may have in the ledger");
  AddByteSizeFlag(
      app, "--max-total-payload-size", options.ledger.max_total_payload_bytes,
      "Prompts and parameters that all tenants may have in the ledger");
  app.add_option("--max-tenant-daily-requests",
                 options.ledger.max_tenant_daily_requests,
                 "Request records that one tenant may add in a UTC day")
      ->capture_default_str()
      ->transform(RequireRange<int64_t>(1, 1'000'000'000'000));
  AddEndpointFlag(app, "--shared-listen", options.shared_listen,
                  "A second address for clients, whose connections the kernel "
                  "divides among this user's gateways on this machine");
  AddEndpointFlag(app, "--peer-listen", options.peer_listen,
                  "Address on which other gateways share quota use (default: a "
                  "free port on the host of --listen)");
  // Off by default, because it only helps beside pinned compute threads, where
  // `up` sets it. It then keeps a flood's refusals under 100 ms. See
  // journal/design/refusal-cost.md.
  app.add_option(
         "--event-loop-core", flags->event_loop_core,
         "Pin the event loop to this core, which no compute thread should use")
      ->transform(RequireRange(0, CPU_SETSIZE - 1));
  app.parse_complete_callback([flags] {
    if (flags->event_loop_core)
      RequireAllowedCores("--event-loop-core", {*flags->event_loop_core});
  });
  AddHttpFlags(app, options);
  AddSecondsFlag(
      app, "--quota-burst", options.quota_burst,
      "Seconds of its expert-call rate that a tenant may use at once");
  AddSecondsFlag(app, "--recovery-timeout", options.generation.recovery_timeout,
                 "Time that a stream waits for another orchestrator");
  AddSecondsFlag(app, "--stall-timeout", options.generation.stall_timeout,
                 "Time without a token after which a stream fails");
  AddSecondsFlag(app, "--drain-timeout", options.drain_timeout,
                 "Time that streams may continue after SIGTERM");
  AddSecondsFlag(app, "--min-drain-time", options.min_drain_time,
                 "Time for which connections are accepted after SIGTERM while "
                 "/health fails, so that load balancers notice");
  AddSecondsFlag(app, "--ledger-timeout", options.ledger.timeout,
                 "Time that a request waits for PostgreSQL; doubled during a "
                 "failover");
  AddSecondsFlag(app, "--settlement-timeout", options.ledger.settlement_timeout,
                 "Time that a finished stream waits for its bill to commit");
  AddGatewayRetentionFlags(app, options.ledger);
  return [flags] { return RunGateway(*flags); };
}

const CommandRegistration kGatewayCommand(
    "gateway", {"Serve the HTTP API: authenticate, admit, stream and bill",
                ConfigureGateway});

}  // namespace
}  // namespace moeserve
