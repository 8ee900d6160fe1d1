#ifndef MOESERVE_EXPERT_HOST_WEIGHT_ARENA_H_
#define MOESERVE_EXPERT_HOST_WEIGHT_ARENA_H_

#include <cstddef>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "base/mapped_memory.h"
#include "model/config.h"

namespace moeserve {

// Gives every expert of the model a fixed address. Only committed experts use
// memory, and a 2 MiB range gets a huge page only while all of it is committed.
// The const methods are thread-safe.
class WeightArena {
 public:
  // `expert_byte_size` must be a multiple of kOsPageSize.
  static absl::StatusOr<WeightArena> Create(const ModelConfig& config,
                                            size_t expert_byte_size);

  std::span<std::byte> GetWeights(int layer, int expert) const {
    return {memory_.data() + GetOffset(layer, expert), expert_byte_size_};
  }

  // Announces that `experts`, which are not committed, will be written.
  void Commit(int layer, ExpertMask experts);
  // Returns the memory of committed experts to the OS.
  void Release(int layer, ExpertMask experts);

  // Converts the fully committed ranges around an expert to huge pages, if they
  // were first written while partly committed. May copy megabytes.
  void CollapseHugePages(int layer, int expert) const;

 private:
  WeightArena(MappedMemory memory, int expert_count, size_t expert_byte_size);

  size_t GetOffset(int layer, int expert) const {
    return (layer * expert_count_ + expert) * expert_byte_size_;
  }
  void SetCommitted(int layer, ExpertMask experts, bool is_committed);
  void SetRangeCommitted(size_t begin, size_t end, bool is_committed);

  MappedMemory memory_;
  int expert_count_;
  size_t expert_byte_size_;
  std::vector<size_t> committed_byte_counts_;  // Of each 2 MiB range.
};

}  // namespace moeserve

#endif  // MOESERVE_EXPERT_HOST_WEIGHT_ARENA_H_
