#include <sys/resource.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <iostream>

#include "absl/strings/str_replace.h"
#include "base/logging.h"
#include "cli/command.h"
#include "model/kernels/instruction_set.h"
#include "protocol/cluster/release.h"

namespace moeserve {
namespace {

// Shortens type names of CLI11, such as "TEXT:FILE", to their second part.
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
  try {
    app.parse(argc, argv);
  } catch (const CLI::RequiredError& error) {
    // CLI11 would report a misspelled flag only as a missing one.
    const std::vector<std::string> unknown = app.remaining(/*recurse=*/true);
    return unknown.empty() ? app.exit(error)
                           : app.exit(CLI::ExtrasError(unknown));
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }

  InitializeLogging(name);
  absl::Status status = SelectInstructionSetFromEnvironment();
  if (status.ok()) status = action();
  if (!std::cout.flush() || std::fflush(stdout) != 0) {
    status.Update(absl::DataLossError("cannot write standard output"));
  }
  if (!status.ok()) std::cerr << "error: " << status.message() << "\n";
  return status.ok() ? 0 : 1;
}

// Handles --help, --version and unknown commands.
int RunTopLevel(int argc, char** argv) {
  CLI::App app("Serverless mixture-of-experts inference", "moeserve");
  app.footer("Run `moeserve COMMAND --help` for the flags of a command.");
  app.set_version_flag("--version", "moeserve " + GetRelease());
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
  if (argc > 1 && std::string_view(argv[1]) == "help") {
    // `help COMMAND` means `COMMAND --help`.
    static char help_flag[] = "--help";
    std::rotate(argv + 1, argv + 2, argv + argc);
    argv[argc - 1] = help_flag;
  }
  const auto& commands = moeserve::GetCommands();
  const auto command = argc > 1 ? commands.find(argv[1]) : commands.end();
  if (command == commands.end()) return moeserve::RunTopLevel(argc, argv);
  return moeserve::RunCommand(command->first, command->second, argc - 1,
                              argv + 1);
}
