#include "local_cluster/sizing.h"

#include <algorithm>
#include <iterator>

namespace moeserve {

CoreSet ChooseComputeCores(const CoreSet& cores, int process_index,
                           int process_count) {
  const int core_count = cores.size();
  const int begin = core_count * process_index / process_count;
  const int end =
      std::max(begin + 1, core_count * (process_index + 1) / process_count);
  return {std::next(cores.begin(), begin), std::next(cores.begin(), end)};
}

}  // namespace moeserve
