#include <sys/resource.h>

#include <csignal>
#include <iostream>

#include "absl/strings/str_replace.h"
#include "base/logging.h"
#include "cli/command.h"
#include "kernels/instruction_set.h"

namespace moeserve {
namespace {

// Shortens CLI11's "INT:INT in [1 - 7]" and "TEXT:FILE" to their second part.
class HelpFormatter : public CLI::Formatter {
 public:
  std::string make_option_opts(const CLI::Option* option) const override {
    return absl::StrReplaceAll(
        Formatter::make_option_opts(option),
        {{"UINT:", ""}, {"INT:", ""}, {"FLOAT:", ""}, {"TEXT:", ""}});
  }
};

void RaiseOpenFileLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// Each command is a top-level CLI::App, because CLI11 reads a configuration
// file only for the top level.
int RunCommand(const std::string& name, const Command& command, int argc,
               char** argv) {
  CLI::App app(command.summary, "moeserve " + name);
  app.formatter(std::make_shared<HelpFormatter>());
  app.option_defaults()->always_capture_default();
  const CommandAction action = command.configure(app);
  CLI11_PARSE(app, argc, argv);
  InitializeLogging(name);
  absl::Status status = SelectInstructionSetFromEnvironment();
  if (status.ok()) status = action();
  if (!status.ok()) std::cerr << "error: " << status.message() << "\n";
  return status.ok() ? 0 : 1;
}

// Handles --help, --version and unknown commands.
int RunTopLevel(int argc, char** argv) {
  CLI::App app("Serverless mixture-of-experts inference", "moeserve");
  app.set_version_flag("--version", "moeserve " MOESERVE_VERSION);
  for (const auto& [name, command] : GetCommands()) {
    app.add_subcommand(name, command.summary);
  }
  CLI11_PARSE(app, argc, argv);
  std::cerr << app.help();
  return 1;
}

}  // namespace
}  // namespace moeserve

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  moeserve::RaiseOpenFileLimit();
  const auto& commands = moeserve::GetCommands();
  const auto command = argc > 1 ? commands.find(argv[1]) : commands.end();
  if (command == commands.end()) return moeserve::RunTopLevel(argc, argv);
  return moeserve::RunCommand(command->first, command->second, argc - 1,
                              argv + 1);
}
