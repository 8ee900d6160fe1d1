#ifndef MOESERVE_CLI_COMMAND_H_
#define MOESERVE_CLI_COMMAND_H_

#include <CLI/CLI.hpp>
#include <functional>
#include <map>
#include <string>

#include "absl/status/status.h"

namespace moeserve {

// Runs after the arguments are parsed. An error is printed and exits with 1.
using CommandAction = std::function<absl::Status()>;

struct Command {
  std::string summary;
  // Declares the command's options on `app`.
  std::function<CommandAction(CLI::App& app)> configure;
};

inline std::map<std::string, Command>& GetCommands() {
  static std::map<std::string, Command> commands;
  return commands;
}

// Define one at namespace scope to add `moeserve <name>`.
struct CommandRegistration {
  CommandRegistration(const std::string& name, Command command) {
    GetCommands().emplace(name, std::move(command));
  }
};

}  // namespace moeserve

#endif  // MOESERVE_CLI_COMMAND_H_
