#ifndef MOESERVE_CLI_NODE_FLAGS_H_
#define MOESERVE_CLI_NODE_FLAGS_H_

#include <CLI/CLI.hpp>
#include <string>

#include "base/task_pool.h"
#include "net/node/node_runtime.h"

namespace moeserve {

// Throws CLI::ValidationError unless this process may run on all `cores`.
void RequireAllowedCores(const std::string& flag_name, const CoreSet& cores);

// Declares --config and the flags that all roles share. `options.listen` is
// the default of --listen.
void AddNodeFlags(CLI::App& app, NodeOptions& options);

// Declares --cores and --threads, and sets their defaults.
void AddThreadFlags(CLI::App& app, const NodeOptions& node,
                    ThreadOptions& options);

}  // namespace moeserve

#endif  // MOESERVE_CLI_NODE_FLAGS_H_
