#include "bench/scenarios/core_partition.h"

#include <algorithm>
#include <iterator>

namespace moeserve::bench {
namespace {

// By default the load generator takes one core in this many.
constexpr int kCoresPerClientCore = 8;

// Returns all of `cores` if they are fewer than `slice_count`.
CoreSet GetCoreSlice(const CoreSet& cores, int index, int slice_count) {
  const ptrdiff_t size = std::ssize(cores) / slice_count;
  if (size == 0) return cores;
  const auto first = std::next(cores.begin(), index * size);
  return {first, std::next(first, size)};
}

CoreSet GetDefaultClientCores(const CoreSet& cores) {
  const ptrdiff_t count =
      std::max<ptrdiff_t>(std::ssize(cores) / kCoresPerClientCore, 1);
  return {std::prev(cores.end(), count), cores.end()};
}

// Returns all of `cores` if none would remain.
CoreSet ExcludeCores(const CoreSet& cores, const CoreSet& excluded_cores) {
  CoreSet remaining_cores = cores;
  for (const int core : excluded_cores) remaining_cores.erase(core);
  return remaining_cores.empty() ? cores : remaining_cores;
}

}  // namespace

std::vector<CorePartition> PartitionCores(const CoreSet& available_cores,
                                          const CoreSet& client_cores,
                                          int partition_count) {
  const CoreSet unassigned_cores = ExcludeCores(available_cores, client_cores);
  std::vector<CorePartition> partitions(partition_count);
  for (int index = 0; index < partition_count; ++index) {
    const CoreSet cores =
        GetCoreSlice(unassigned_cores, index, partition_count);
    CorePartition& partition = partitions[index];
    partition.client_cores =
        client_cores.empty()
            ? GetDefaultClientCores(cores)
            : GetCoreSlice(client_cores, index, partition_count);
    partition.server_cores = ExcludeCores(cores, partition.client_cores);
  }
  return partitions;
}

}  // namespace moeserve::bench
