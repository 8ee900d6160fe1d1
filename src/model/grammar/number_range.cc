#include "model/grammar/number_range.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <numeric>
#include <string>

#include "model/grammar/grammar.h"

namespace moeserve {
namespace {

constexpr int64_t kMaxExactInteger = (int64_t{1} << 53) - 1;

// Returns the lowest integer that, divided by `unit`, is not below `bound`.
int64_t ScaleLowerBound(double bound, int64_t unit, int64_t limit) {
  const long double scaled = static_cast<long double>(bound) * unit;
  if (scaled <= -limit) return -limit;
  if (scaled > limit) return limit + 1;
  const int64_t nearest = std::llroundl(scaled);
  // The quotient of exact doubles equals the parsed decimal.
  if (std::abs(nearest) > kMaxExactInteger) return nearest + 1;
  return nearest + (static_cast<double>(nearest) / unit < bound);
}

std::optional<wire::GrammarNode> MakeScaledNode(const NumberRange& range,
                                                int scale) {
  int64_t unit = 1;
  for (int digit = 0; digit < scale; ++digit) unit *= 10;
  int64_t step = 1;
  if (range.multiple_of) {
    const double scaled = std::round(*range.multiple_of * unit);
    if (scaled > kMaxExactInteger || scaled / unit != *range.multiple_of)
      return std::nullopt;
    step = scaled;
  }
  if (range.is_integer) {
    step /= std::gcd(step, unit);
    unit = 1;
    scale = 0;
  }
  // A client that parses doubles must see an integer or a multiple exactly.
  const int64_t minimum =
      ScaleLowerBound(range.minimum, unit, kMaxExactInteger);
  const int64_t maximum =
      -ScaleLowerBound(-range.maximum, unit, kMaxExactInteger);
  const int64_t last_multiple = maximum - (maximum % step + step) % step;
  if (last_multiple < minimum) return std::nullopt;
  wire::GrammarNode node;
  node.set_kind(wire::GrammarNode::NUMBER);
  node.set_minimum(minimum);
  node.set_maximum(maximum);
  node.set_step(step);
  node.set_scale(scale);
  return node;
}

}  // namespace

wire::DecimalValue ConvertToDecimal(const boost::json::value& number) {
  char buffer[32];
  char* const limit = std::end(buffer) - 1;
  *(number.is_double()  ? std::to_chars(buffer, limit, number.get_double(),
                                        std::chars_format::scientific)
    : number.is_int64() ? std::to_chars(buffer, limit, number.get_int64())
                        : std::to_chars(buffer, limit, number.get_uint64()))
       .ptr = 0;
  const char* position = buffer + (buffer[0] == '-');
  uint64_t significand = 0;
  int exponent = 0;
  for (bool is_fraction = false; *position != 0 && *position != 'e';
       ++position) {
    if (*position == '.') {
      is_fraction = true;
    } else {
      significand = significand * 10 + (*position - '0');
      exponent -= is_fraction;
    }
  }
  wire::DecimalValue decimal;
  if (significand == 0) return decimal;
  if (*position == 'e') exponent += std::stoi(position + 1);
  for (; significand % 10 == 0; significand /= 10) ++exponent;
  decimal.set_is_negative(buffer[0] == '-');
  decimal.set_significand(significand);
  decimal.set_exponent(exponent);
  return decimal;
}

std::optional<wire::GrammarNode> MakeNumberNode(const NumberRange& range) {
  for (int scale = 0; scale <= kMaxNumberScale; ++scale) {
    if (auto node = MakeScaledNode(range, scale)) return node;
  }
  return std::nullopt;
}

}  // namespace moeserve
