#include "protocol/session/refusal_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace moeserve {
namespace {

constexpr double kLongTimeConstantSeconds = 5;
constexpr double kShortTimeConstantSeconds = 1;
// The long-term fraction counts up to this multiple of the short-term one. It
// then outlasts the intervals between the refusals of a mild overload, but ends
// within 10 s of a fivefold one.
constexpr double kMaxLongTermFactor = 60;

}  // namespace

void RefusalMeter::RecordOffer(double work, bool is_refused) {
  for (WorkSums* sums : {&long_term_work_, &short_term_work_})
    (is_refused ? sums->refused : sums->admitted) += work;
}

double RefusalMeter::AdvanceTime(TimePoint now) {
  const double seconds = ToSeconds(now - std::exchange(update_time_, now));
  short_term_work_.Scale(std::exp(-seconds / kShortTimeConstantSeconds));
  const double factor = std::exp(-seconds / kLongTimeConstantSeconds);
  long_term_work_.Scale(factor);
  return factor;
}

double RefusalMeter::GetRefusedFraction() const {
  return std::min(long_term_work_.GetRefusedFraction(),
                  kMaxLongTermFactor * short_term_work_.GetRefusedFraction());
}

// The 1 keeps the fraction defined, and lets it decay while nothing arrives.
double RefusalMeter::WorkSums::GetRefusedFraction() const {
  return refused / (admitted + refused + 1);
}

void RefusalMeter::WorkSums::Scale(double factor) {
  admitted *= factor;
  refused *= factor;
}

}  // namespace moeserve
