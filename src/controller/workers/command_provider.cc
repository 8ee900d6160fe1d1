#include "controller/workers/command_provider.h"

#include <fmt/format.h>

#include <csignal>
#include <memory>
#include <utility>
#include <vector>

#include "base/supervisor/child_process.h"

namespace moeserve {
namespace {

using Processes = std::vector<std::unique_ptr<ChildProcess>>;

// A cancelled command moves to `killed_processes`, because waiting for its exit
// could block the event loop.
WorkerOperation StartCommand(
    const std::string& command, const std::string& machine,
    const std::shared_ptr<Processes>& killed_processes) {
  std::erase_if(*killed_processes, [](const auto& child) {
    return child->PollExitCode().has_value();
  });
  auto started =
      ChildProcess::Start({.command = {"/bin/sh", "-c", command, "sh", machine},
                           .has_descendants = true,
                           .keeps_descendants_on_success = true});
  if (!started.ok()) return [status = started.status()] { return status; };
  const std::shared_ptr<ChildProcess> process(
      started->release(), [killed_processes](ChildProcess* child) {
        killed_processes->emplace_back(child)->Signal(SIGKILL);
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
  return [start = std::move(start_command), stop = std::move(stop_command),
          killed_processes = std::make_shared<Processes>()](
             WorkerAction action, const std::string& machine) {
    return StartCommand(action == WorkerAction::kStart ? start : stop, machine,
                        killed_processes);
  };
}

}  // namespace moeserve
