#ifndef MOESERVE_CLI_NODE_FLAGS_H_
#define MOESERVE_CLI_NODE_FLAGS_H_

#include <CLI/CLI.hpp>
#include <string>

#include "base/task_pool.h"
#include "node/node_runtime.h"

namespace moeserve {

// Declares --config and the flags that all roles share. `options.listen` is
// the default of --listen.
void AddNodeFlags(CLI::App& app, NodeOptions& options);

// Declares a flag that takes HOST:PORT.
CLI::Option* AddEndpointFlag(CLI::App& app, const std::string& name,
                             Endpoint& endpoint, const std::string& help);

// Declares a flag that names a file with a secret. Secrets come from files
// because command lines are visible to all users.
CLI::Option* AddSecretFileFlag(CLI::App& app, const std::string& name,
                               std::string& secret, const std::string& help);

// Declares a flag that takes a list of cores such as 0-3,8.
CLI::Option* AddCoresFlag(CLI::App& app, const std::string& name,
                          CoreSet& cores, const std::string& help);

// Declares --threads, --cores and --poll-time, and sets their defaults.
void AddThreadFlags(CLI::App& app, ThreadOptions& options);

// Declares a flag that takes a positive number of seconds.
CLI::Option* AddSecondsFlag(CLI::App& app, const std::string& name,
                            Duration& duration, const std::string& help);

// Declares a flag that takes a size such as 512MiB or 2GB.
CLI::Option* AddByteSizeFlag(CLI::App& app, const std::string& name,
                             size_t& byte_count, const std::string& help);

}  // namespace moeserve

#endif  // MOESERVE_CLI_NODE_FLAGS_H_
