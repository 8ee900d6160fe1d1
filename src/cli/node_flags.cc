#include "cli/node_flags.h"

#include <algorithm>
#include <vector>

#include "absl/strings/str_join.h"
#include "cli/config_file.h"
#include "cli/flag_types.h"
#include "net/rpc/socket_options.h"

namespace moeserve {

void RequireAllowedCores(const std::string& flag_name, const CoreSet& cores) {
  const CoreSet allowed_cores = GetAffinity(0);
  if (std::ranges::includes(allowed_cores, cores)) return;
  throw CLI::ValidationError(flag_name,
                             fmt::format("must be among the cores {}; got {}",
                                         absl::StrJoin(allowed_cores, ","),
                                         absl::StrJoin(cores, ",")));
}

void AddNodeFlags(CLI::App& app, NodeOptions& options) {
  AddConfigFileFlag(app);
  app.add_option("--model-dir", options.model_directory, "Model directory")
      ->required()
      ->check(CLI::ExistingDirectory);
  AddSecretFileFlag(app, "--cluster-secret-file", options.cluster_secret,
                    "File with the secret that all nodes share")
      ->required();
  AddEndpointFlag(app, "--listen", options.listen, "Address to listen on")
      ->default_str(options.listen.ToString());
  app.add_option("--advertise-host", options.advertise_host,
                 "Name by which other nodes reach this one (default: the host "
                 "of --listen, or the host name for a wildcard address)");
  app.add_option("--machine", options.machine,
                 "Failure domain of this node (default: the host name)");
  AddEndpointListFlag(app, "--controllers", options.controllers,
                      "Addresses of all controllers, separated by commas")
      ->required();
  CLI::Option* password_flag = AddSecretFileFlag(
      app, "--metrics-password-file", options.metrics_password,
      "File with the HTTP basic password of /metrics");
  AddEndpointFlag(app, "--metrics-listen", options.metrics_listen,
                  "Address that serves /metrics and /health (default: none)")
      ->needs(password_flag);
  CLI::Option* certificate_flag =
      app.add_option(
             "--metrics-certificate-file", options.metrics_certificate_path,
             "PEM certificate chain; --metrics-listen then serves HTTPS. "
             "Required unless that is a loopback address")
          ->check(CLI::ExistingFile);
  CLI::Option* key_flag =
      app.add_option("--metrics-key-file", options.metrics_key_path,
                     "PEM private key of --metrics-certificate-file")
          ->check(CLI::ExistingFile);
  certificate_flag->needs(key_flag);
  key_flag->needs(certificate_flag);
  // On one machine, TLS costs up to four times the CPU of a message and hides
  // nothing. See journal/design/encryption.md.
  app.add_flag("--require-tls", options.requires_tls,
               "Require TLS between nodes and for metrics on loopback too, "
               "where a tunnel may end");
}

void AddThreadFlags(CLI::App& app, const NodeOptions& node,
                    ThreadOptions& options) {
  AddCoresFlag(app, "--cores", options.cores,
               "Compute only on these cores, such as 1-7 (default: all)");
  // Pinning and polling halve the time of a layer, but a pinned thread cannot
  // leave a core that another program uses. See
  // journal/design/core-arbitration.md.
  const CLI::Option* threads_flag =
      app.add_option("--threads", options.count,
                     "Use this many compute threads, which are not pinned and "
                     "do not poll (default: one pinned thread per core)")
          ->transform(RequireRange(1, CPU_SETSIZE))
          ->default_str("");
  app.parse_complete_callback([threads_flag, &node, &options] {
    RequireAllowedCores("--cores", options.cores);
    if (threads_flag->count() > 0) return;
    if (options.cores.empty()) options.cores = GetAffinity(0);
    // Between machines, polling delays the network stack by more than it saves.
    options.should_poll = IsLoopbackHost(node.listen.host);
    options.count = std::min<int>(options.cores.size(), GetCoreCount());
    // Polling would spend a lower CPU quota.
    options.is_pinned = options.count == options.cores.size();
  });
}

}  // namespace moeserve
