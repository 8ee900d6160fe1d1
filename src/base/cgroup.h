#ifndef MOESERVE_BASE_CGROUP_H_
#define MOESERVE_BASE_CGROUP_H_

#include <cstddef>
#include <filesystem>
#include <optional>

namespace moeserve {

// What a container or a systemd unit allows a process to use.
struct CgroupLimits {
  std::optional<size_t> memory_bytes;
  std::optional<int> core_count;  // The CPU quota, rounded down to at least 1.
};

// Returns the lowest limits of this process's cgroups and their ancestors, in
// version 1 or 2. `root` is the directory that holds proc/ and sys/.
CgroupLimits ReadCgroupLimits(const std::filesystem::path& root = "/");

}  // namespace moeserve

#endif  // MOESERVE_BASE_CGROUP_H_
