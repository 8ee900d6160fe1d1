#include "base/supervisor/child_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <grp.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "base/file.h"
#include "base/status_macros.h"

namespace moeserve {
namespace {

constexpr int kStartFailureExitCode = 127;
constexpr size_t kLogExcerptSize = 1000;

int GetExitCode(int wait_status) {
  return WIFEXITED(wait_status) ? WEXITSTATUS(wait_status)
                                : 128 + WTERMSIG(wait_status);
}

// Orphans become children of the reaper, so this reaches every descendant.
void KillDescendants() {
  while (waitpid(-1, nullptr, WNOHANG) >= 0) {
    const std::vector<pid_t> children = ListChildren(getpid());
    for (const pid_t pid : children) kill(pid, SIGKILL);
    for (const pid_t pid : children) waitpid(pid, nullptr, 0);
  }
}

// SIGTERM reports the death of the parent. SIGQUIT then gives PostgreSQL up to
// 1 s to remove its System V shared memory, which outlives SIGKILL.
[[noreturn]] void RunReaper(pid_t program_pid, const ProcessOptions& options) {
  const int kept_descriptor = options.descriptor;
  if (kept_descriptor > 0) close_range(0, kept_descriptor - 1, 0);
  close_range(kept_descriptor + 1, ~0U, 0);
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGCHLD, SIGTERM, SIGALRM}) {
    sigaddset(&signals, number);
  }
  std::optional<int> exit_code;
  while (!exit_code.has_value()) {
    const int signal_number = sigwaitinfo(&signals, nullptr);
    if (signal_number == SIGALRM) kill(program_pid, SIGKILL);
    if (signal_number == SIGTERM) {
      kill(program_pid, SIGQUIT);
      kill(program_pid, SIGCONT);
      alarm(1);
    }
    int status = 0;
    for (pid_t pid; (pid = waitpid(-1, &status, WNOHANG)) > 0;) {
      if (pid == program_pid) exit_code = GetExitCode(status);
    }
  }
  if (*exit_code != 0 || !options.keeps_descendants_on_success) {
    KillDescendants();
  }
  _exit(*exit_code);
}

void SetParentDeathSignal(pid_t parent_pid, int signal_number) {
  prctl(PR_SET_PDEATHSIG, signal_number);
  if (getppid() != parent_pid) _exit(kStartFailureExitCode);
}

std::vector<char*> MakeNullTerminated(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) {
    pointers.push_back(const_cast<char*>(text.c_str()));
  }
  pointers.push_back(nullptr);
  return pointers;
}

bool SwitchAccount(const Account& account) {
  return setgroups(0, nullptr) == 0 && setgid(account.group_id) == 0 &&
         setuid(account.user_id) == 0;
}

[[noreturn]] void RunProgram(const ProcessOptions& options, pid_t parent_pid,
                             int log_descriptor) {
  setpgid(0, 0);
  const auto [input, output, error_output] = options.standard_streams.value_or(
      std::array{open("/dev/null", O_RDONLY), log_descriptor, log_descriptor});
  dup2(input, STDIN_FILENO);
  dup2(output, STDOUT_FILENO);
  dup2(error_output, STDERR_FILENO);
  int first_unused_descriptor = kInheritedDescriptor;
  if (options.descriptor >= 0) {
    dup2(options.descriptor, kInheritedDescriptor);
    fcntl(first_unused_descriptor++, F_SETFD, 0);
  }
  close_range(first_unused_descriptor, ~0U, 0);
  // Another account may have no access to the working directory.
  if (!options.account ||
      (SwitchAccount(*options.account) && chdir("/") == 0)) {
    SetParentDeathSignal(parent_pid, SIGKILL);  // setuid() would clear it.
    std::signal(SIGINT, SIG_DFL);
    sigset_t no_signals;
    sigemptyset(&no_signals);
    sigprocmask(SIG_SETMASK, &no_signals, nullptr);
    execve(options.command[0].c_str(),
           MakeNullTerminated(options.command).data(),
           options.environment ? MakeNullTerminated(*options.environment).data()
                               : environ);
  }
  dprintf(STDERR_FILENO, "cannot run %s: %m\n", options.command[0].c_str());
  _exit(kStartFailureExitCode);
}

// Runs in the new process, and writes the program's pid to `pid_pipe`.
[[noreturn]] void RunChild(const ProcessOptions& options, pid_t parent_pid,
                           int log_descriptor, int pid_pipe) {
  if (options.has_descendants) {
    setpgid(0, 0);
    sigset_t all_signals;
    sigfillset(&all_signals);
    sigprocmask(SIG_SETMASK, &all_signals, nullptr);
    SetParentDeathSignal(parent_pid, SIGTERM);
    prctl(PR_SET_CHILD_SUBREAPER, 1);
    prctl(PR_SET_NAME, "reaper");
    parent_pid = getpid();
    const pid_t program_pid = fork();
    if (program_pid < 0) _exit(kStartFailureExitCode);
    if (program_pid > 0) RunReaper(program_pid, options);
  }
  const pid_t pid = getpid();
  if (write(pid_pipe, &pid, sizeof(pid)) < 0) _exit(kStartFailureExitCode);
  RunProgram(options, parent_pid, log_descriptor);
}

void SignalWithDescendants(pid_t pid, int signal_number) {
  kill(pid, signal_number);
  for (const pid_t child : ListChildren(pid)) {
    SignalWithDescendants(child, signal_number);
  }
}

}  // namespace

std::vector<pid_t> ListChildren(pid_t parent_pid) {
  const std::string parent_line = fmt::format("\nPPid:\t{}\n", parent_pid);
  std::vector<pid_t> children;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    pid_t pid = 0;
    if (absl::SimpleAtoi(entry.path().filename().string(), &pid) &&
        ReadFile(entry.path() / "status").value_or("").find(parent_line) !=
            std::string::npos) {
      children.push_back(pid);
    }
  }
  return children;
}

absl::StatusOr<std::unique_ptr<ChildProcess>> ChildProcess::Start(
    const ProcessOptions& options) {
  std::optional<File> log;
  if (!options.log_file.empty()) {
    ASSIGN_OR_RETURN(
        log, File::Open(options.log_file, O_WRONLY | O_CREAT | O_APPEND, 0600));
  }
  std::array<int, 2> pid_pipe = {-1, -1};
  const pid_t parent_pid = getpid();
  const pid_t child_pid = pipe2(pid_pipe.data(), O_CLOEXEC) == 0 ? fork() : -1;
  if (child_pid == 0) {
    RunChild(options, parent_pid, log ? log->descriptor() : STDERR_FILENO,
             pid_pipe[1]);
  }
  const int fork_error = errno;
  close(pid_pipe[1]);
  pid_t program_pid = 0;
  const bool has_started =
      TEMP_FAILURE_RETRY(read(pid_pipe[0], &program_pid, sizeof(pid_t))) > 0;
  close(pid_pipe[0]);
  if (has_started) {
    return std::make_unique<ChildProcess>(child_pid, program_pid, options);
  }
  if (child_pid > 0) waitpid(child_pid, nullptr, 0);
  return absl::ResourceExhaustedError(
      fmt::format("cannot start {}: {}", options.command[0],
                  std::strerror(child_pid < 0 ? fork_error : EAGAIN)));
}

ChildProcess::~ChildProcess() {
  if (PollExitCode().has_value()) return;
  kill(child_pid_, options_.has_descendants ? SIGTERM : SIGKILL);
  kill(child_pid_, SIGCONT);
  WaitForExit();
}

void ChildProcess::Signal(int signal_number) {
  if (!PollExitCode().has_value()) kill(program_pid_, signal_number);
}

void ChildProcess::SignalTree(int signal_number) {
  if (PollExitCode().has_value()) return;
  SignalWithDescendants(program_pid_, signal_number);
}

absl::Status ChildProcess::DescribeExit() {
  const int exit_code = WaitForExit();
  std::string log = ReadFile(options_.log_file).value_or("");
  if (log.size() > kLogExcerptSize) {
    log.erase(0, log.rfind('\n', log.size() - kLogExcerptSize) + 1);
  }
  absl::StripAsciiWhitespace(&log);
  return absl::InternalError(
      fmt::format("{} exited with code {}; {} ends with:\n{}",
                  options_.log_file.stem().string(), exit_code,
                  options_.log_file.string(), log));
}

std::optional<int> ChildProcess::Reap(bool should_wait) {
  int status = 0;
  if (!exit_code_.has_value() &&
      TEMP_FAILURE_RETRY(
          waitpid(child_pid_, &status, should_wait ? 0 : WNOHANG)) > 0) {
    exit_code_ = GetExitCode(status);
  }
  return exit_code_;
}

}  // namespace moeserve
