#include "ledger_member/io/server_processes.h"

#include <csignal>

#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_split.h"
#include "base/file.h"
#include "base/supervisor/child_process.h"
#include "ledger_member/rules/wal_history.h"

namespace moeserve::ledger_member {
namespace {

std::string ReadProcessFile(pid_t pid, const char* name) {
  return ReadFile(absl::StrCat("/proc/", pid, "/", name)).value_or("");
}

}  // namespace

std::vector<pid_t> ListServerProcesses(const MemberConfig& config) {
  const std::string text =
      ReadFile(config.GetDataDirectory() / "postmaster.pid").value_or("");
  pid_t pid = 0;
  // The file may be stale.
  if (!absl::SimpleAtoi(text.substr(0, text.find('\n')), &pid) ||
      ReadProcessFile(pid, "comm") != "postgres\n") {
    return {};
  }
  std::vector<pid_t> pids = ListChildren(pid);
  pids.insert(pids.begin(), pid);
  return pids;
}

std::optional<StartupProcess> FindStartupProcess(const MemberConfig& config) {
  for (const pid_t pid : ListServerProcesses(config)) {
    const std::string title = ReadProcessFile(pid, "cmdline");
    if (title.find(": startup") == std::string::npos) continue;
    const std::vector<std::string> words = absl::StrSplit(
        title, absl::ByAnyChar(absl::string_view(" \0", 2)), absl::SkipEmpty());
    // Without the timeline, of which a replay tries several.
    return StartupProcess{
        pid, IsSegmentName(words.back()) ? words.back().substr(8) : ""};
  }
  return std::nullopt;
}

void StopServer(const MemberConfig& config) {
  for (const pid_t pid : ListServerProcesses(config)) kill(pid, SIGQUIT);
}

}  // namespace moeserve::ledger_member
