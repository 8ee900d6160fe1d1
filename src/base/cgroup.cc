#include "base/cgroup.h"

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <string>
#include <vector>

#include "absl/strings/str_split.h"

namespace moeserve {
namespace {

template <typename Value>
void LowerLimit(std::optional<Value>& limit, Value value) {
  limit = std::min(limit.value_or(value), value);
}

// A file that is absent, or that holds "max" or -1, leaves its number below 1.
void ApplyCgroupDirectory(const std::filesystem::path& directory,
                          CgroupLimits& limits) {
  int64_t memory_bytes = 0;
  std::ifstream(directory / "memory.max") >> memory_bytes;
  std::ifstream(directory / "memory.limit_in_bytes") >> memory_bytes;
  if (memory_bytes > 0) LowerLimit<size_t>(limits.memory_bytes, memory_bytes);

  int64_t quota = 0;
  int64_t period = 0;
  std::ifstream(directory / "cpu.max") >> quota >> period;
  std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
  std::ifstream(directory / "cpu.cfs_period_us") >> period;
  if (quota > 0 && period > 0) {
    LowerLimit(limits.core_count, std::max<int>(quota / period, 1));
  }
}

}  // namespace

CgroupLimits ReadCgroupLimits(const std::filesystem::path& root) {
  CgroupLimits limits;
  std::ifstream memberships(root / "proc/self/cgroup");
  // Each line is ID:CONTROLLERS:PATH, and version 2 has no controllers.
  for (std::string line; std::getline(memberships, line);) {
    const std::vector<std::string> fields =
        absl::StrSplit(line, absl::MaxSplits(':', 2));
    std::filesystem::path directory = root / "sys/fs/cgroup" / fields.at(1);
    ApplyCgroupDirectory(directory, limits);
    for (const auto& name :
         std::filesystem::path(fields.at(2)).relative_path()) {
      directory /= name;
      ApplyCgroupDirectory(directory, limits);
    }
  }
  return limits;
}

}  // namespace moeserve
