#ifndef MOESERVE_LEDGER_MEMBER_IO_SUBPROCESS_H_
#define MOESERVE_LEDGER_MEMBER_IO_SUBPROCESS_H_

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/clock.h"
#include "ledger_member/io/member_config.h"

namespace moeserve::ledger_member {

using CommandLine = std::vector<std::string>;

struct Invocation {
  CommandLine command;  // Starts with an absolute path.
  Settings variables;   // Added to the environment of this process.
  std::string input;
  std::optional<Duration> timeout;
  // Is polled while the program runs. An error has the effect of the timeout.
  std::function<absl::Status()> check_progress;
};

struct ProgramResult {
  int exit_code = 0;
  std::string output;
  std::string error_output;
};

// Runs a program with the output streams of this process, and returns its exit
// code. The program is killed if this thread dies. After the timeout, returns
// DeadlineExceeded without waiting for the killed program, which cannot exit
// while a file system hangs.
absl::StatusOr<int> RunProgram(const Invocation& invocation);

// Like RunProgram(), but returns the output too.
absl::StatusOr<ProgramResult> CaptureProgram(const Invocation& invocation);

// Returns the standard output of a program that exits with code 0.
absl::StatusOr<std::string> ReadProgramOutput(const Invocation& invocation);

// Returns `command` in the syntax of the shell.
std::string QuoteCommand(const CommandLine& command);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_IO_SUBPROCESS_H_
