#include "model/kernels/portable_math.h"

#include <bit>
#include <cstdint>
#include <numbers>

namespace moeserve {

double ComputeExp(double x) {
  constexpr double kDoubleRoundingBias = 0x1.8p52;
  const double exponent =
      (x / std::numbers::ln2 + kDoubleRoundingBias) - kDoubleRoundingBias;
  const double remainder = x - exponent * std::numbers::ln2;
  double sum = 1;
  for (int degree = 14; degree >= 1; --degree) {
    sum = 1 + sum * remainder / degree;
  }
  return sum *
         std::bit_cast<double>(static_cast<int64_t>(exponent + 1023) << 52);
}

double ComputeLog(double x) {
  constexpr uint64_t kMantissaMask = (uint64_t{1} << 52) - 1;
  const auto bits = std::bit_cast<uint64_t>(x);
  const int exponent = static_cast<int>(bits >> 52) - 1023;
  const auto mantissa = std::bit_cast<double>((bits & kMantissaMask) |
                                              std::bit_cast<uint64_t>(1.0));
  const double ratio = (mantissa - 1) / (mantissa + 1);
  double sum = 0;
  for (int degree = 31; degree >= 1; degree -= 2) {
    sum = sum * (ratio * ratio) + 1.0 / degree;
  }
  return exponent * std::numbers::ln2 + 2 * ratio * sum;
}

}  // namespace moeserve
