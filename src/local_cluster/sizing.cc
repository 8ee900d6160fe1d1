#include "local_cluster/sizing.h"

#include <algorithm>
#include <iterator>

namespace moeserve {
namespace {

// With fewer cores the event loops are mostly idle, and preempting the compute
// threads costs less than reserving cores.
constexpr int kMinCoreCountWithReserve = 20;
// For the event loops of an orchestrator, an expert host and a gateway.
constexpr int kReservedCoreCount = 3;

}  // namespace

CoreSet ChooseComputeCores(const CoreSet& cores, int process_index,
                           int process_count) {
  const int reserved_count =
      cores.size() >= kMinCoreCountWithReserve ? kReservedCoreCount : 0;
  const int compute_count = cores.size() - reserved_count;
  const int begin = compute_count * process_index / process_count;
  const int end =
      std::max(begin + 1, compute_count * (process_index + 1) / process_count);
  return {std::next(cores.begin(), reserved_count + begin),
          std::next(cores.begin(), reserved_count + end)};
}

}  // namespace moeserve
