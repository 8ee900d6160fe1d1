#include "model/grammar/number_range.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "model/grammar/grammar.h"

namespace moeserve {
namespace {

constexpr int kDefaultNumberScale = 6;
// A range with fewer values gets more fraction digits.
constexpr int64_t kMinValueCount = 1000;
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
  const int64_t limit = range.is_integer || range.multiple_of
                            ? kMaxExactInteger
                            : kMaxScaledNumber;
  const int64_t minimum = ScaleLowerBound(range.minimum, unit, limit);
  const int64_t maximum = -ScaleLowerBound(-range.maximum, unit, limit);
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

std::optional<wire::GrammarNode> MakeNumberNode(const NumberRange& range) {
  const bool has_fixed_step = range.is_integer || range.multiple_of;
  std::optional<wire::GrammarNode> best;
  for (int scale = 0; scale <= kMaxNumberScale; ++scale) {
    std::optional<wire::GrammarNode> node = MakeScaledNode(range, scale);
    if (!node) continue;
    best = std::move(node);
    if (has_fixed_step || (scale >= kDefaultNumberScale &&
                           best->maximum() - best->minimum() >= kMinValueCount))
      break;
  }
  return best;
}

}  // namespace moeserve
