#ifndef MOESERVE_BASE_MACHINE_H_
#define MOESERVE_BASE_MACHINE_H_

#include <cstddef>
#include <string>

namespace moeserve {

// Returns the number of cores in the CPU affinity mask of this thread.
int GetCoreCount();

size_t GetPhysicalMemoryBytes();

std::string GetHostName();

}  // namespace moeserve

#endif  // MOESERVE_BASE_MACHINE_H_
