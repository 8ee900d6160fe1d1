#include "local_cluster/sizing.h"

#include <algorithm>
#include <iterator>

namespace moeserve {
namespace {

constexpr int kCoresPerFreeCore = 12;

}  // namespace

CoreSet ChooseComputeCores(const CoreSet& cores, int process_index,
                           int process_count) {
  const int free_count =
      (cores.size() + 2 * kCoresPerFreeCore / 3 - 1) / kCoresPerFreeCore;
  const int compute_count = cores.size() - free_count;
  const int begin = compute_count * process_index / process_count;
  const int end =
      std::max(begin + 1, compute_count * (process_index + 1) / process_count);
  return {std::next(cores.begin(), free_count + begin),
          std::next(cores.begin(), free_count + end)};
}

}  // namespace moeserve
