#ifndef MOESERVE_MODEL_KERNELS_PORTABLE_MATH_H_
#define MOESERVE_MODEL_KERNELS_PORTABLE_MATH_H_

#include <array>

namespace moeserve {

// These functions use only IEEE 754 basic operations, in a fixed order, so they
// return the same bits on every machine. Those of libm do not.

// Returns e^x for x in [-700, 700].
double ComputeExp(double x);

// Returns the natural logarithm of a positive, normal `x`.
double ComputeLog(double x);

inline constexpr float kLog2E = 1.44269504F;

// Float exponentials clamp their argument to [-kMaxExponent, kMaxExponent],
// which keeps products of their results away from subnormals and infinity.
inline constexpr float kMaxExponent = 40;

// Adding this to a float of magnitude below 2^22 rounds it to the nearest
// integer, ties to even, and leaves that integer in the low mantissa bits.
inline constexpr float kRoundingBias = 0x1.8p23F;

// Approximates 2^x on [-0.5, 0.5]; the highest degree comes first.
inline constexpr std::array<float, 6> kExp2Coefficients = {
    0.0013264727F, 0.009671513F, 0.055507336F, 0.24022242F, 0.693147F, 1.0F};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_PORTABLE_MATH_H_
