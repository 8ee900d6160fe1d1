#ifndef MOESERVE_MODEL_KERNELS_RANDOM_H_
#define MOESERVE_MODEL_KERNELS_RANDOM_H_

#include <cstdint>

namespace moeserve {

// The output function of SplitMix64, a bijection.
constexpr uint64_t MixBits(uint64_t bits) {
  bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
  return bits ^ (bits >> 31);
}

// Returns element `counter` of the pseudorandom sequence of `seed`. The result
// is also a suitable seed for an independent sequence.
constexpr uint64_t GetRandomBits(uint64_t seed, uint64_t counter) {
  constexpr uint64_t kIncrement = 0x9e3779b97f4a7c15;
  return MixBits(MixBits(seed + kIncrement) + (counter + 1) * kIncrement);
}

// Returns a uniform sample of [0, 1).
constexpr double GetRandomFraction(uint64_t seed, uint64_t counter) {
  return static_cast<double>(GetRandomBits(seed, counter) >> 11) * 0x1p-53;
}

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_RANDOM_H_
