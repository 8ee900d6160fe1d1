#include "controller/workers/command_provider.h"

#include <fmt/format.h>

#include <csignal>
#include <memory>
#include <utility>

#include "base/supervisor/child_process.h"

namespace moeserve {
namespace {

WorkerOperation StartCommand(const std::string& command,
                             const std::string& machine) {
  auto started = ChildProcess::Start(
      {.command = {"/bin/sh", "-c", command, "sh", machine}});
  if (!started.ok()) return [status = started.status()] { return status; };
  const std::shared_ptr<ChildProcess> process(started->release(),
                                              [](ChildProcess* child) {
                                                if (!child->PollExitCode())
                                                  killpg(child->pid(), SIGKILL);
                                                delete child;
                                              });
  return [process]() -> std::optional<absl::Status> {
    const std::optional<int> exit_code = process->PollExitCode();
    if (!exit_code) return std::nullopt;
    if (*exit_code == 0) return absl::OkStatus();
    return absl::UnavailableError(
        fmt::format("the command exited with code {}", *exit_code));
  };
}

}  // namespace

WorkerProvider MakeCommandProvider(std::string start_command,
                                   std::string stop_command) {
  return [start = std::move(start_command), stop = std::move(stop_command)](
             WorkerAction action, const std::string& machine) {
    return StartCommand(action == WorkerAction::kStart ? start : stop, machine);
  };
}

}  // namespace moeserve
