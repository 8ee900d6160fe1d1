#include "base/core_table.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <utility>

#include "base/status_macros.h"

namespace moeserve {
namespace {

// `type` is F_WRLCK or F_UNLCK. Returns false if another member has the lock.
bool SetByteLock(const File& file, int offset, int16_t type) {
  struct flock lock = {
      .l_type = type, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1};
  return fcntl(file.descriptor(), F_OFD_SETLK, &lock) == 0;
}

}  // namespace

std::filesystem::path CoreTable::GetDefaultPath() {
  return fmt::format("/dev/shm/moeserve-cores-v2-{}", geteuid());
}

absl::StatusOr<std::unique_ptr<CoreTable>> CoreTable::Join(
    const std::filesystem::path& path, const CoreSet& cores) {
  ASSIGN_OR_RETURN(File file,
                   File::Open(path, O_RDWR | O_CREAT | O_NOFOLLOW, 0600));
  struct stat attributes {};
  if (fstat(file.descriptor(), &attributes) != 0 ||
      attributes.st_uid != geteuid()) {
    return absl::PermissionDeniedError(
        fmt::format("{} must belong to user {}; got {}", path.string(),
                    geteuid(), attributes.st_uid));
  }
  if (const int error = posix_fallocate(file.descriptor(), 0, sizeof(Memory)))
    return absl::ErrnoToStatus(error, "cannot allocate " + path.string());
  void* address = mmap(nullptr, sizeof(Memory), PROT_READ | PROT_WRITE,
                       MAP_SHARED, file.descriptor(), 0);
  if (address == MAP_FAILED)
    return absl::ErrnoToStatus(errno, "cannot map " + path.string());
  const std::shared_ptr<Memory> memory(
      static_cast<Memory*>(address),
      [](Memory* mapping) { munmap(mapping, sizeof(Memory)); });
  for (int index = 0; index < kMaxMemberCount; ++index) {
    if (SetByteLock(file, index, F_WRLCK)) {
      return std::unique_ptr<CoreTable>(
          new CoreTable(std::move(file), memory, index, cores));
    }
  }
  return absl::ResourceExhaustedError(
      fmt::format("{} already has {} members", path.string(), kMaxMemberCount));
}

CoreTable::CoreTable() : memory_(std::make_shared<Memory>()) {}

CoreTable::CoreTable(File file, std::shared_ptr<Memory> memory,
                     int member_index, const CoreSet& cores)
    : file_(std::move(file)),
      memory_(std::move(memory)),
      member_index_(member_index) {
  RemoveMember(member_index);
  RemoveDeadMembers();
  const MemberMask mask = MemberMask{1} << member_index;
  memory_->joined_members |= mask;
  for (const int core : cores) GetCore(core).members |= mask;
}

CoreTable::~CoreTable() { RemoveMember(member_index_); }

void CoreTable::RemoveDeadMembers() {
  for (int index = 0; file_ && index < kMaxMemberCount; ++index) {
    if (index != member_index_ && (memory_->joined_members >> index & 1) != 0 &&
        SetByteLock(*file_, index, F_WRLCK)) {
      RemoveMember(index);
      SetByteLock(*file_, index, F_UNLCK);
    }
  }
}

void CoreTable::ClearReadyTimes(int member_index) {
  for (const Priority priority : kPriorities)
    GetMember(member_index).ready_times[priority] = TimePoint::max();
}

void CoreTable::RemoveMember(int member_index) {
  const MemberMask other_members = ~(MemberMask{1} << member_index);
  ClearReadyTimes(member_index);
  for (Core& core : memory_->cores) {
    core.members &= other_members;
    core.preempted_members &= other_members;
    if (Owner owner = core.owner; owner.member_index == member_index)
      core.owner.compare_exchange_strong(owner, {});
  }
  memory_->joined_members &= other_members;
}

}  // namespace moeserve
