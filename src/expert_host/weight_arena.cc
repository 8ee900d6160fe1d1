#include "expert_host/weight_arena.h"

#include <linux/mman.h>
#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "base/status_macros.h"
#include "protocol/cluster/cluster_table.h"

namespace moeserve {

absl::StatusOr<WeightArena> WeightArena::Create(const ModelConfig& config,
                                                size_t expert_byte_size) {
  ASSIGN_OR_RETURN(MappedMemory memory,
                   MappedMemory::Reserve(expert_byte_size * config.layer_count *
                                             config.expert_count,
                                         MappedMemory::PageSize::kSmall));
  return WeightArena(std::move(memory), config.expert_count, expert_byte_size);
}

WeightArena::WeightArena(MappedMemory memory, int expert_count,
                         size_t expert_byte_size)
    : memory_(std::move(memory)),
      expert_count_(expert_count),
      expert_byte_size_(expert_byte_size),
      committed_byte_counts_(memory_.size() / kHugePageSize) {}

void WeightArena::Commit(int layer, ExpertMask experts) {
  SetCommitted(layer, experts, true);
}

void WeightArena::Release(int layer, ExpertMask experts) {
  SetCommitted(layer, experts, false);
}

void WeightArena::CollapseHugePages(int layer, int expert) const {
  const size_t begin = GetOffset(layer, expert);
  // The kernel refuses a range marked MADV_NOHUGEPAGE, so a concurrent
  // Release() needs no lock.
  for (size_t offset = begin - begin % kHugePageSize;
       offset < begin + expert_byte_size_; offset += kHugePageSize) {
    madvise(memory_.data() + offset, kHugePageSize, MADV_COLLAPSE);
  }
}

void WeightArena::SetCommitted(int layer, ExpertMask experts,
                               bool is_committed) {
  while (experts != 0) {
    const int first = GetFirstExpert(experts);
    const int end = first + GetFirstExpert(~(experts >> first));
    SetRangeCommitted(GetOffset(layer, first), GetOffset(layer, end),
                      is_committed);
    experts &= ~MakeLayerMask(end);
  }
}

void WeightArena::SetRangeCommitted(size_t begin, size_t end,
                                    bool is_committed) {
  // The huge pages that become complete, or stop being so, are contiguous.
  size_t huge_begin = end;
  size_t huge_end = 0;
  for (size_t offset = begin - begin % kHugePageSize; offset < end;
       offset += kHugePageSize) {
    const size_t overlap =
        std::min(end, offset + kHugePageSize) - std::max(begin, offset);
    size_t& byte_count = committed_byte_counts_[offset / kHugePageSize];
    if (is_committed) byte_count += overlap;
    if (byte_count == kHugePageSize) {
      huge_begin = std::min(huge_begin, offset);
      huge_end = offset + kHugePageSize;
    }
    if (!is_committed) byte_count -= overlap;
  }
  // One call, because each waits for the page faults of all reads in progress.
  if (huge_end != 0) {
    madvise(memory_.data() + huge_begin, huge_end - huge_begin,
            is_committed ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  }
  if (!is_committed) memory_.Release(begin, end - begin);
}

}  // namespace moeserve
