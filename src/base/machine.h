#ifndef MOESERVE_BASE_MACHINE_H_
#define MOESERVE_BASE_MACHINE_H_

#include <sched.h>
#include <sys/types.h>

#include <cstddef>
#include <set>
#include <string>

#include "absl/status/statusor.h"
#include "base/clock.h"

namespace moeserve {

using CoreSet = std::set<int>;

// Parses a list such as "0-3,8".
absl::StatusOr<CoreSet> ParseCoreList(const std::string& text);

// Returns the affinity mask of a thread; 0 is the calling one.
CoreSet GetAffinity(pid_t thread_id);

// Pins the calling thread, and so the threads and processes that it starts.
absl::Status SetAffinity(const CoreSet& cores);

// Requests a time slice for the calling thread. Linux ignores it before 6.12.
void SetTimeSlice(Duration time_slice);

// Restores the affinity of the calling thread on destruction.
class AffinityGuard {
 public:
  AffinityGuard() = default;
  AffinityGuard(const AffinityGuard&) = delete;
  AffinityGuard& operator=(const AffinityGuard&) = delete;
  ~AffinityGuard() { SetAffinity(cores_).IgnoreError(); }

 private:
  CoreSet cores_ = GetAffinity(0);
};

// While it exists, the calling thread has the policy SCHED_BATCH, which the
// processes that it starts keep. Such a thread gets its usual share of a core,
// but preempts no other thread when it wakes.
class BatchPolicyGuard {
 public:
  BatchPolicyGuard();
  BatchPolicyGuard(const BatchPolicyGuard&) = delete;
  BatchPolicyGuard& operator=(const BatchPolicyGuard&) = delete;
  ~BatchPolicyGuard();

 private:
  int policy_ = SCHED_OTHER;
  sched_param parameters_{};
};

// Returns the number of cores in the CPU affinity mask of this thread, or its
// cgroup's CPU quota if that is lower.
int GetCoreCount();

// Returns the machine's memory, or the cgroup's limit if that is lower.
size_t GetPhysicalMemoryBytes();

// Returns the total time that the calling thread has been runnable while other
// threads had its core. Time that a hypervisor takes from it is not included.
Duration ReadRunQueueTime();

std::string GetHostName();

}  // namespace moeserve

#endif  // MOESERVE_BASE_MACHINE_H_
