#ifndef MOESERVE_BASE_THREAD_OPTIONS_H_
#define MOESERVE_BASE_THREAD_OPTIONS_H_

#include <filesystem>

#include "base/machine.h"

namespace moeserve {

struct ThreadOptions {
  // Returns the number of tasks that can run at the same time.
  int GetWorkerCount() const { return is_pinned ? cores.size() : count; }

  int count = 1;  // Unused if `is_pinned`.
  // Where the threads run. Empty means the affinity of the pool's creator.
  CoreSet cores;
  // Each of `cores` has one thread, which shares the core with other pools
  // through the CoreTable. Otherwise the kernel places the threads.
  bool is_pinned = false;
  // Whether idle pinned threads, and the pool's event loop, poll for work.
  bool should_poll = true;
  std::filesystem::path core_table_path;  // Empty means the default.
};

}  // namespace moeserve

#endif  // MOESERVE_BASE_THREAD_OPTIONS_H_
