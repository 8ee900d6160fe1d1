#ifndef MOESERVE_CLI_CONFIG_FILE_H_
#define MOESERVE_CLI_CONFIG_FILE_H_

#include <CLI/CLI.hpp>

namespace moeserve {

// Declares --config, a TOML file whose keys are the other flags of `app`.
void AddConfigFileFlag(CLI::App& app);

}  // namespace moeserve

#endif  // MOESERVE_CLI_CONFIG_FILE_H_
