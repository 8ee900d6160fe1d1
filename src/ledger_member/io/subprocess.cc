#include "ledger_member/io/subprocess.h"

#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <thread>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/ascii.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_replace.h"
#include "base/file.h"
#include "base/status_macros.h"
#include "base/supervisor/child_process.h"
#include "ledger_member/io/tasks.h"

namespace moeserve::ledger_member {
namespace {

constexpr std::chrono::milliseconds kExitPollInterval(5);

std::vector<std::string> BuildEnvironment(const Settings& variables) {
  std::vector<std::string> entries;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string text = *entry;
    if (!variables.contains(text.substr(0, text.find('=')))) {
      entries.push_back(text);
    }
  }
  for (const auto& [name, value] : variables) {
    entries.push_back(absl::StrCat(name, "=", value));
  }
  return entries;
}

absl::StatusOr<int> RunWithOutputs(const Invocation& invocation,
                                   int output_descriptor,
                                   int error_descriptor) {
  const int input_descriptor = memfd_create("input", MFD_CLOEXEC);
  const absl::Cleanup close_input = [&] { close(input_descriptor); };
  const std::string& input = invocation.input;
  if (output_descriptor < 0 || error_descriptor < 0 ||
      pwrite(input_descriptor, input.data(), input.size(), 0) !=
          std::ssize(input)) {
    return absl::ResourceExhaustedError(
        "cannot create the standard streams of " + invocation.command[0]);
  }
  ASSIGN_OR_RETURN(
      auto process,
      ChildProcess::Start(
          {.command = invocation.command,
           .environment = BuildEnvironment(invocation.variables),
           .standard_streams = {
               {input_descriptor, output_descriptor, error_descriptor}}}));
  const TimePoint start_time = Clock::now();
  while ((invocation.timeout || invocation.check_progress) &&
         !process->PollExitCode()) {
    absl::Status status;
    if (invocation.check_progress) status = invocation.check_progress();
    // Its workers may hang too, and hold its locks.
    if (!status.ok()) process->SignalTree(SIGKILL);
    if (invocation.timeout && Clock::now() - start_time > *invocation.timeout) {
      process->Signal(SIGKILL);
      status = absl::DeadlineExceededError(absl::StrFormat(
          "%s did not end within %g s", absl::StrJoin(invocation.command, " "),
          ToSeconds(*invocation.timeout)));
    }
    if (!status.ok()) {
      std::thread([killed = std::move(process)] {
        killed->WaitForExit();
      }).detach();
      return status;
    }
    SleepFor(kExitPollInterval);
  }
  return process->WaitForExit();
}

}  // namespace

absl::StatusOr<int> RunProgram(const Invocation& invocation) {
  return RunWithOutputs(invocation, STDOUT_FILENO, STDERR_FILENO);
}

absl::StatusOr<ProgramResult> CaptureProgram(const Invocation& invocation) {
  const int output = memfd_create("output", MFD_CLOEXEC);
  const int error_output = memfd_create("error-output", MFD_CLOEXEC);
  const absl::Cleanup close_outputs = [&] {
    close(output);
    close(error_output);
  };
  ProgramResult result;
  ASSIGN_OR_RETURN(result.exit_code,
                   RunWithOutputs(invocation, output, error_output));
  ASSIGN_OR_RETURN(result.output,
                   ReadFile(absl::StrCat("/proc/self/fd/", output)));
  ASSIGN_OR_RETURN(result.error_output,
                   ReadFile(absl::StrCat("/proc/self/fd/", error_output)));
  return result;
}

absl::StatusOr<std::string> ReadProgramOutput(const Invocation& invocation) {
  ASSIGN_OR_RETURN(ProgramResult result, CaptureProgram(invocation));
  if (result.exit_code == 0) return std::move(result.output);
  return absl::UnavailableError(absl::StrFormat(
      "%s exited with status %d: %s", absl::StrJoin(invocation.command, " "),
      result.exit_code,
      absl::StripAsciiWhitespace(result.output + result.error_output)));
}

std::string QuoteCommand(const CommandLine& command) {
  return absl::StrJoin(
      command, " ", [](std::string* text, const std::string& word) {
        const bool is_plain =
            !word.empty() && std::ranges::all_of(word, [](char character) {
              return absl::ascii_isalnum(character) ||
                     std::string_view("%+,-./:=@_").find(character) !=
                         std::string_view::npos;
            });
        *text +=
            is_plain
                ? word
                : "'" + absl::StrReplaceAll(word, {{"'", "'\"'\"'"}}) + "'";
      });
}

}  // namespace moeserve::ledger_member
