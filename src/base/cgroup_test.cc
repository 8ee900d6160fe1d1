#include "base/cgroup.h"

#include <fstream>

#include "base/temporary_directory_testing.h"
#include "gtest/gtest.h"

namespace moeserve {
namespace {

class CgroupTest : public testing::Test {
 protected:
  void AddFile(const std::string& name, const std::string& contents) const {
    const std::filesystem::path path = root_.path() / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << contents;
  }

  const TemporaryDirectory root_;
};

TEST_F(CgroupTest, TakesTheLowestLimitOfAllAncestors) {
  AddFile("proc/self/cgroup", "0::/system.slice/moeserve.service\n");
  AddFile("sys/fs/cgroup/system.slice/memory.max", "1000\n");
  AddFile("sys/fs/cgroup/system.slice/cpu.max", "max 100000\n");
  AddFile("sys/fs/cgroup/system.slice/moeserve.service/memory.max", "2000\n");
  AddFile("sys/fs/cgroup/system.slice/moeserve.service/cpu.max",
          "250000 100000\n");

  const CgroupLimits limits = ReadCgroupLimits(root_.path());

  EXPECT_EQ(limits.memory_bytes, 1000);
  EXPECT_EQ(limits.core_count, 2);
}

// A container's own cgroup is mounted as the root of each hierarchy.
TEST_F(CgroupTest, ReadsVersion1InAContainer) {
  AddFile("proc/self/cgroup", "4:memory:/docker/1\n1:cpu,cpuacct:/docker/1\n");
  AddFile("sys/fs/cgroup/memory/memory.limit_in_bytes", "1000\n");
  AddFile("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "50000\n");
  AddFile("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000\n");

  const CgroupLimits limits = ReadCgroupLimits(root_.path());

  EXPECT_EQ(limits.memory_bytes, 1000);
  EXPECT_EQ(limits.core_count, 1);
}

TEST_F(CgroupTest, ReturnsNoLimitForMax) {
  AddFile("proc/self/cgroup", "0::/\n");
  AddFile("sys/fs/cgroup/memory.max", "max\n");
  AddFile("sys/fs/cgroup/cpu.max", "max 100000\n");

  const CgroupLimits limits = ReadCgroupLimits(root_.path());

  EXPECT_EQ(limits.memory_bytes, std::nullopt);
  EXPECT_EQ(limits.core_count, std::nullopt);
}

}  // namespace
}  // namespace moeserve
