#include "bench/process_stats.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "absl/strings/numbers.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "base/file.h"

namespace moeserve::bench {

namespace {

// Field numbers of /proc/PID/stat, as in proc(5).
constexpr int kStateField = 3;
constexpr int kUserTimeField = 14;
constexpr int kChildSystemTimeField = 17;
constexpr int kResidentPagesField = 24;

std::string ReadProcFile(pid_t pid, const std::string& name) {
  return ReadFile(fmt::format("/proc/{}/{}", pid, name)).value_or("");
}

void Add(ProcessUsage& total, const ProcessUsage& usage) {
  total.cpu_seconds += usage.cpu_seconds;
  total.resident_bytes += usage.resident_bytes;
}

}  // namespace

std::vector<pid_t> ListThreads(pid_t pid) {
  std::vector<pid_t> thread_ids;
  std::error_code error;
  // operator++ would throw if the process exits meanwhile.
  for (std::filesystem::directory_iterator entry(
           fmt::format("/proc/{}/task", pid), error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    thread_ids.push_back(std::stoi(entry->path().filename()));
  }
  return thread_ids;
}

std::vector<ServerProcess> SelectLocalProcesses(
    const std::vector<ServerProcess>& processes) {
  // The same pid on another machine would have another command line.
  const bool is_local = std::any_of(
      processes.begin(), processes.end(), [](const ServerProcess& process) {
        const std::string separator(1, '\0');
        return ReadProcFile(process.pid, "cmdline") ==
               absl::StrJoin(process.command, separator) + separator;
      });
  return is_local ? processes : std::vector<ServerProcess>();
}

CoreSet GetServerCores(const Deployment& deployment) {
  CoreSet cores;
  for (const ServerProcess& process :
       SelectLocalProcesses(deployment.processes)) {
    for (const pid_t thread_id : ListThreads(process.pid)) {
      cores.merge(GetAffinity(thread_id));
    }
  }
  return cores;
}

std::map<std::string, ProcessUsage> ReadUsageByRole(
    const std::vector<ServerProcess>& processes) {
  std::map<std::string, ProcessUsage> usage_by_role;
  for (const ServerProcess& process : processes) {
    Add(usage_by_role[process.role],
        ReadProcessUsage(process.pid, /*includes_descendants=*/true));
  }
  return usage_by_role;
}

ProcessUsage ReadProcessUsage(pid_t pid, bool includes_descendants) {
  const std::string stat = ReadProcFile(pid, "stat");
  // The command name, which precedes the state, may contain spaces.
  const std::vector<std::string> fields =
      absl::StrSplit(stat.substr(stat.rfind(')') + 1), ' ', absl::SkipEmpty());
  if (fields.size() <= kResidentPagesField - kStateField) return {};
  const auto get_field = [&](int number) {
    return std::stod(fields[number - kStateField]);
  };
  ProcessUsage usage{.resident_bytes = get_field(kResidentPagesField) *
                                       sysconf(_SC_PAGESIZE)};
  const int last_field =
      includes_descendants ? kChildSystemTimeField : kUserTimeField + 1;
  for (int number = kUserTimeField; number <= last_field; ++number) {
    usage.cpu_seconds += get_field(number) / sysconf(_SC_CLK_TCK);
  }
  if (!includes_descendants) return usage;
  const std::string children =
      ReadProcFile(pid, fmt::format("task/{}/children", pid));
  for (const absl::string_view child :
       absl::StrSplit(children, ' ', absl::SkipWhitespace())) {
    Add(usage, ReadProcessUsage(std::stoi(std::string(child)), true));
  }
  return usage;
}

}  // namespace moeserve::bench
