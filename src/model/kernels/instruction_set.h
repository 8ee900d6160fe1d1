#ifndef MOESERVE_MODEL_KERNELS_INSTRUCTION_SET_H_
#define MOESERVE_MODEL_KERNELS_INSTRUCTION_SET_H_

#include <string>
#include <string_view>
#include <vector>

#include "absl/status/status.h"

namespace moeserve {

// The kernels use the best instruction set of the CPU unless one is selected
// here. Every instruction set returns the same bits.

// Returns those of "avx512-vnni", "avx512", "avx2", "sse4" and "portable" that
// this CPU supports, best first.
const std::vector<std::string>& GetSupportedInstructionSets();

// Returns the instruction set that the kernels use.
std::string GetInstructionSet();

// Returns the multiply-accumulates per second of a typical busy core with that
// instruction set. It is for sizing tasks, and may be wrong by a factor of 2.
double GetNominalMacsPerSecond();

// Replaces that value on this thread, for simulated kernels; 0 restores it.
void OverrideNominalMacsPerSecond(double macs_per_second);

// The same for reading memory.
inline constexpr double kNominalMemoryBytesPerSecond = 11.5e9;

// Applies to all threads. Fails unless `name` is supported.
absl::Status SelectInstructionSet(std::string_view name);

// Selects $MOESERVE_INSTRUCTION_SET, unless it is unset or empty.
absl::Status SelectInstructionSetFromEnvironment();

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_INSTRUCTION_SET_H_
