#ifndef MOESERVE_BASE_CORE_TABLE_H_
#define MOESERVE_BASE_CORE_TABLE_H_

#include <array>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>

#include "absl/status/statusor.h"
#include "base/clock.h"
#include "base/file.h"
#include "base/machine.h"
#include "base/priority.h"

namespace moeserve {

// One pool's membership in the shared memory through which the pools of a
// machine divide its cores. The memory holds only scheduling hints and no lock,
// so a member may stop or crash at any time. Thread-safe.
class CoreTable {
 public:
  static constexpr int kMaxMemberCount = 64;
  static constexpr int kMembersPerFutex = 32;  // The size of a futex bitset.
  using MemberMask = uint64_t;

  enum class CoreState : uint8_t {
    kFree,
    kPolling,
    kComputing,
    kEventLoop,
    kBorrowed  // By an event loop, until its urgent jobs have finished.
  };

  struct alignas(2) Owner {
    bool operator==(const Owner&) const = default;

    CoreState state = CoreState::kFree;
    uint8_t member_index = 0;
  };

  struct alignas(64) Core {
    std::atomic<Owner> owner;
    // The futexes of the core's workers.
    std::array<std::atomic<uint32_t>, kMaxMemberCount / kMembersPerFutex>
        wake_counts;
    std::atomic<MemberMask> members;  // Those with a worker on the core.
    std::atomic<Duration> poll_budget;
    // Those whose worker has passed the core on in a background task.
    std::atomic<MemberMask> preempted_members;
  };

  struct alignas(64) Member {
    // From when the member has a task to start; TimePoint::max() for never.
    ByPriority<std::atomic<TimePoint>> ready_times;
  };

  // Returns the path of the table that this user's processes share.
  static std::filesystem::path GetDefaultPath();

  // Joins the table at `path` as a user of `cores`, and creates it if needed.
  static absl::StatusOr<std::unique_ptr<CoreTable>> Join(
      const std::filesystem::path& path, const CoreSet& cores);

  // Creates a table that has no other member.
  CoreTable();
  CoreTable(const CoreTable&) = delete;
  CoreTable& operator=(const CoreTable&) = delete;
  ~CoreTable();

  // Removes the members whose processes have ended.
  void RemoveDeadMembers();
  void ClearReadyTimes(int member_index);

  Core& GetCore(int core) const { return memory_->cores[core]; }
  Member& GetMember(int index) const {
    return memory_->members[index % kMaxMemberCount];
  }
  uint8_t member_index() const { return member_index_; }

 private:
  // All zeros is the initial state. Moving a field needs a new default path.
  struct Memory {
    std::atomic<MemberMask> joined_members;
    std::array<Member, kMaxMemberCount> members;
    std::array<Core, CPU_SETSIZE> cores;
  };

  CoreTable(File file, std::shared_ptr<Memory> memory, int member_index,
            const CoreSet& cores);

  void RemoveMember(int member_index);

  // A member locks the byte at its index, until it leaves or its process ends.
  const std::optional<File> file_;
  const std::shared_ptr<Memory> memory_;
  const uint8_t member_index_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_CORE_TABLE_H_
