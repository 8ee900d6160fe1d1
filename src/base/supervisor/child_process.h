#ifndef MOESERVE_BASE_SUPERVISOR_CHILD_PROCESS_H_
#define MOESERVE_BASE_SUPERVISOR_CHILD_PROCESS_H_

#include <sys/types.h>

#include <array>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"

namespace moeserve {

struct Account {
  uid_t user_id = 0;
  gid_t group_id = 0;
};

inline constexpr int kInheritedDescriptor = 3;

struct ProcessOptions {
  std::vector<std::string> command;  // Starts with an absolute path.
  // Gets stdout and stderr appended. Empty means the stderr of this process.
  std::filesystem::path log_file;
  // NAME=VALUE entries. Absent means the environment of this process.
  std::optional<std::vector<std::string>> environment;
  std::optional<Account> account;  // Requires root.
  // If not negative, becomes kInheritedDescriptor in the child.
  int descriptor = -1;
  // Set it for a program that forks. A reaper process then sits between this
  // process and the program, and kills the descendants when either one ends.
  // It keeps `descriptor` open until all of them have exited.
  bool has_descendants = false;
  // With `has_descendants`: they keep running if the program exits with code 0.
  bool keeps_descendants_on_success = false;
  // The descriptors of stdin, stdout and stderr, in place of `log_file`.
  std::optional<std::array<int, 3>> standard_streams;
};

std::vector<pid_t> ListChildren(pid_t parent_pid);

// A program in its own process group. It shares the session, because Linux
// schedules sessions as groups, which defeats yielding between two of them. It
// is killed, even while stopped, when this object is destroyed or the thread
// that started it dies.
class ChildProcess {
 public:
  static absl::StatusOr<std::unique_ptr<ChildProcess>> Start(
      const ProcessOptions& options);

  ChildProcess(pid_t child_pid, pid_t program_pid, ProcessOptions options)
      : child_pid_(child_pid),
        program_pid_(program_pid),
        options_(std::move(options)) {}
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  // Both return the exit code, which is 128 + N after signal N.
  std::optional<int> PollExitCode() { return Reap(/*should_wait=*/false); }
  int WaitForExit() { return Reap(/*should_wait=*/true).value_or(0); }

  // Signals the program, or it and its descendants, unless it has exited.
  void Signal(int signal_number);
  void SignalTree(int signal_number);

  // Returns an error that names the program and quotes the end of its log.
  absl::Status DescribeExit();

  pid_t pid() const { return program_pid_; }
  const ProcessOptions& options() const { return options_; }

 private:
  std::optional<int> Reap(bool should_wait);

  const pid_t child_pid_;  // The reaper, or else the program.
  const pid_t program_pid_;
  const ProcessOptions options_;
  std::optional<int> exit_code_;
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_SUPERVISOR_CHILD_PROCESS_H_
