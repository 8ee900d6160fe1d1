#include "base/machine.h"

#include <fmt/format.h>
#include <pthread.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <fstream>
#include <vector>

#include "absl/strings/numbers.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "base/cgroup.h"

namespace moeserve {

absl::StatusOr<CoreSet> ParseCoreList(const std::string& text) {
  CoreSet cores;
  for (const absl::string_view range : absl::StrSplit(text, ',')) {
    const std::vector<std::string> bounds =
        absl::StrSplit(range, absl::MaxSplits('-', 1));
    int first = 0;
    int last = 0;
    if (!absl::SimpleAtoi(bounds.front(), &first) ||
        !absl::SimpleAtoi(bounds.back(), &last) || first > last ||
        last >= CPU_SETSIZE) {
      return absl::InvalidArgumentError(
          fmt::format("a core list must look like 0-3,8; got \"{}\"", text));
    }
    for (int core = first; core <= last; ++core) cores.insert(core);
  }
  return cores;
}

CoreSet GetAffinity(pid_t thread_id) {
  cpu_set_t mask;
  CoreSet cores;
  if (sched_getaffinity(thread_id, sizeof mask, &mask) != 0) return cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &mask)) cores.insert(core);
  }
  return cores;
}

absl::Status SetAffinity(const CoreSet& cores) {
  cpu_set_t mask;
  CPU_ZERO(&mask);
  for (const int core : cores) CPU_SET(core, &mask);
  if (sched_setaffinity(0, sizeof mask, &mask) == 0) return absl::OkStatus();
  return absl::ErrnoToStatus(
      errno, "cannot run on cores " + absl::StrJoin(cores, ","));
}

void SetTimeSlice(Duration time_slice) {
  // The sched_attr of sched_setattr(2), which glibc 2.36 does not declare.
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice, priority;
    uint64_t runtime_nanoseconds, deadline, period;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0)
    return;
  attributes.runtime_nanoseconds = std::chrono::nanoseconds(time_slice).count();
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

BatchPolicyGuard::BatchPolicyGuard() {
  pthread_getschedparam(pthread_self(), &policy_, &parameters_);
  const sched_param batch_parameters{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &batch_parameters);
}

BatchPolicyGuard::~BatchPolicyGuard() {
  pthread_setschedparam(pthread_self(), policy_, &parameters_);
}

int GetCoreCount() {
  return std::min<int>(GetAffinity(0).size(),
                       ReadCgroupLimits().core_count.value_or(INT_MAX));
}

size_t GetPhysicalMemoryBytes() {
  return std::min(
      static_cast<size_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE),
      ReadCgroupLimits().memory_bytes.value_or(SIZE_MAX));
}

Duration ReadRunQueueTime() {
  int64_t cpu_nanoseconds = 0;
  int64_t wait_nanoseconds = 0;
  std::ifstream("/proc/thread-self/schedstat") >> cpu_nanoseconds >>
      wait_nanoseconds;
  return std::chrono::nanoseconds(wait_nanoseconds);
}

std::string GetHostName() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

}  // namespace moeserve
