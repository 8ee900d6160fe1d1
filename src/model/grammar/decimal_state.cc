#include "model/grammar/decimal_state.h"

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "boost/multiprecision/cpp_int.hpp"

namespace moeserve {
namespace {

using BigInteger =
    boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>,
                                  boost::multiprecision::et_off>;

// Digits that only an exponent can make valid end here.
constexpr int kMaxScaledDigitCount = 24;
constexpr int kMaxExponentZeroCount = 4;  // Leading zeros.
// Magnitudes below 10^-5 and from 10^15 on are usually written with an
// exponent.
constexpr int kMinPlainOrder = -4;
constexpr int kMaxPlainOrder = 15;
constexpr int kUnboundedExponent = 100'000'000;

// Returns `value` in units of 10^`unit`, which must not exceed `exponent`.
BigInteger ScaleInteger(const BigInteger& value, int exponent, int unit) {
  return exponent == unit ? value
                          : value * pow(BigInteger(10), exponent - unit);
}

BigInteger ScaleDecimal(const wire::DecimalValue& value, int unit) {
  const BigInteger magnitude =
      ScaleInteger(value.significand(), value.exponent(), unit);
  return value.is_negative() ? -magnitude : magnitude;
}

BigInteger ParseDigits(const std::string& digits) {
  return digits.empty() ? BigInteger() : BigInteger(digits);
}

// Returns the least n with |value| < 10^n, for a value that is not zero.
int ComputeOrder(const wire::DecimalValue& value) {
  int order = value.exponent();
  for (uint64_t rest = value.significand(); rest > 0; rest /= 10) ++order;
  return order;
}

int GetFinestExponent(const wire::DecimalRange& range) {
  return std::min({range.minimum().exponent(), range.maximum().exponent(),
                   range.step().exponent()});
}

// The values of a range that have one sign. Zero has both.
class MagnitudeRange {
 public:
  MagnitudeRange(const wire::DecimalRange& range, bool is_negative)
      : range_(range) {
    if (is_negative ? range.has_maximum() : range.has_minimum())
      lower_ = is_negative ? &range.maximum() : &range.minimum();
    if (is_negative ? range.has_minimum() : range.has_maximum())
      upper_ = is_negative ? &range.minimum() : &range.maximum();
    const auto has_other_sign = [is_negative](const wire::DecimalValue* value) {
      return value->significand() > 0 && value->is_negative() != is_negative;
    };
    if (lower_ != nullptr &&
        (has_other_sign(lower_) || lower_->significand() == 0)) {
      lower_ = nullptr;
    }
    is_empty_ = upper_ != nullptr && has_other_sign(upper_);
    excludes_zero_ = is_negative && range.is_canonical();
  }

  // Returns true if a value is in [first, end) times 10^`exponent`.
  bool HasValue(const BigInteger& first, const std::optional<BigInteger>& end,
                int exponent) const {
    if (is_empty_) return false;
    const int unit = std::min(exponent, GetFinestExponent(range_));
    BigInteger value = ScaleInteger(first, exponent, unit);
    if (excludes_zero_ && value == 0) value = 1;
    if (lower_ != nullptr)
      value = std::max(value, abs(ScaleDecimal(*lower_, unit)));
    if (range_.has_step()) {
      const BigInteger step = ScaleDecimal(range_.step(), unit);
      value = (value + step - 1) / step * step;
    }
    return (!end || value < ScaleInteger(*end, exponent, unit)) &&
           (upper_ == nullptr || value <= abs(ScaleDecimal(*upper_, unit)));
  }

  bool is_empty() const { return is_empty_; }
  const wire::DecimalValue* lower() const { return lower_; }  // Null for 0.
  const wire::DecimalValue* upper() const { return upper_; }  // Or null.

 private:
  const wire::DecimalRange& range_;
  const wire::DecimalValue* lower_ = nullptr;
  const wire::DecimalValue* upper_ = nullptr;
  bool is_empty_;
  bool excludes_zero_;
};

// Compares `digits` times 10^`exponent` with the magnitude of `bound`.
int CompareWithBound(const BigInteger& digits, int exponent,
                     const wire::DecimalValue& bound) {
  const int unit = std::min(exponent, bound.exponent());
  return ScaleInteger(digits, exponent, unit)
      .compare(abs(ScaleDecimal(bound, unit)));
}

// Returns the least exponent that makes `digits`, which are not zero, a
// multiple of `step`.
int ComputeMinStepExponent(const std::string& digits,
                           const wire::DecimalValue& step) {
  const size_t size = digits.find_last_not_of('0') + 1;
  int exponent = step.exponent() - static_cast<int>(digits.size() - size);
  if (step.significand() == 1) return exponent;
  BigInteger remainder = ParseDigits(digits.substr(0, size));
  // A significand has fewer than 64 factors of 2 or 5.
  for (int count = 0; count < 64; ++count, ++exponent, remainder *= 10) {
    remainder %= step.significand();
    if (remainder == 0) return exponent;
  }
  return kUnboundedExponent + 1;
}

bool IsDiscrete(const wire::DecimalRange& range) {
  return range.has_step() || (range.has_minimum() && range.has_maximum() &&
                              !IsLess(range.minimum(), range.maximum()));
}

// Returns true if each value with the sign is usually written with an exponent.
bool NeedsExponent(const wire::DecimalRange& range, bool is_negative) {
  const MagnitudeRange magnitudes(range, is_negative);
  const wire::DecimalValue* lower = magnitudes.lower();
  const wire::DecimalValue* upper = magnitudes.upper();
  return (lower != nullptr && ComputeOrder(*lower) > kMaxPlainOrder) ||
         (upper != nullptr && upper->significand() > 0 &&
          ComputeOrder(*upper) < kMinPlainOrder);
}

}  // namespace

bool HasOnlyIntegers(const wire::DecimalRange& range) {
  return range.has_step() && range.step().exponent() >= 0;
}

bool HasValueCount(const wire::DecimalRange& range, int count) {
  if (!range.has_minimum() || !range.has_maximum() || count == 0) return true;
  const int unit = GetFinestExponent(range);
  BigInteger first = ScaleDecimal(range.minimum(), unit);
  const BigInteger last = ScaleDecimal(range.maximum(), unit);
  if (!range.has_step()) return count == 1 ? first <= last : first < last;
  const BigInteger step = ScaleDecimal(range.step(), unit);
  first += (step - first % step) % step;
  return first + (count - 1) * step <= last;
}

bool IsLess(const wire::DecimalValue& left, const wire::DecimalValue& right) {
  const int unit = std::min(left.exponent(), right.exponent());
  return ScaleDecimal(left, unit) < ScaleDecimal(right, unit);
}

bool DecimalState::ConsumeByte(const wire::DecimalRange& range, int byte) {
  if (phase_ >= Phase::kExponentStart) return ConsumeExponentByte(byte);
  if (byte >= '0' && byte <= '9') return ConsumeDigit(range, byte);
  if (byte == '-' && phase_ == Phase::kStart) {
    // Otherwise a model that starts a negative number is forced to write -0.
    if (range.has_minimum() && !IsLess(range.minimum(), {})) return false;
    is_negative_ = true;
    phase_ = Phase::kSign;
    return CanComplete(range);
  }
  if (range.is_canonical()) return false;
  if (byte == '.' && phase_ == Phase::kInteger) {
    if (HasOnlyIntegers(range) && !NeedsExponent(range, is_negative_))
      return false;
    is_first_digit_valid_ = integer_digit_count_ == 1 && IsComplete(range);
    phase_ = Phase::kPoint;
    return CanComplete(range);
  }
  if ((byte != 'e' && byte != 'E') ||
      (phase_ != Phase::kInteger && phase_ != Phase::kFraction)) {
    return false;
  }
  phase_ = Phase::kExponentStart;
  exponents_ = ComputeExponents(range);
  return exponents_.first <= exponents_.last;
}

bool DecimalState::IsComplete(const wire::DecimalRange& range) const {
  if (phase_ == Phase::kExponent)
    return exponent_ >= exponents_.first && exponent_ <= exponents_.last;
  if (phase_ != Phase::kInteger && phase_ != Phase::kFraction) return false;
  const auto [first, last] = ComputeExponents(range);
  return first <= 0 && last >= 0;
}

bool DecimalState::ConsumeDigit(const wire::DecimalRange& range, int byte) {
  if (phase_ == Phase::kInteger && digits_.empty()) return false;
  DecimalState next = AppendDigit(byte);
  if (!next.CanComplete(range)) return false;
  const int count = integer_digit_count_ + fraction_digit_count_;
  const bool is_within_bounds =
      count < range.max_digit_count() &&
      (count < kMaxScaledDigitCount ||
       next.CanReachRange(range, /*allows_exponent=*/false));
  if (!is_within_bounds && phase_ != Phase::kPoint) {
    // Only a digit that brings the end closer remains.
    const auto [first, last] = ComputeExponents(range);
    if (range.is_canonical() ? IsComplete(range) : first <= last) return false;
    for (int digit = '1'; byte == '0' && digit <= '9'; ++digit) {
      if (AppendDigit(digit).CanComplete(range)) return false;
    }
  }
  *this = std::move(next);
  return true;
}

DecimalState DecimalState::AppendDigit(int byte) const {
  DecimalState next = *this;
  if (byte != '0' || !digits_.empty()) next.digits_.push_back(byte);
  const bool is_fraction = phase_ >= Phase::kPoint;
  ++(is_fraction ? next.fraction_digit_count_ : next.integer_digit_count_);
  next.phase_ = is_fraction ? Phase::kFraction : Phase::kInteger;
  return next;
}

bool DecimalState::ConsumeExponentByte(int byte) {
  auto& [first, last] = exponents_;
  if (phase_ == Phase::kExponentStart) {
    if (byte == '-') exponents_ = {-last, -first};
    first = std::max(first, 0);
    phase_ = Phase::kExponentSign;
    if (byte == '-' || byte == '+') return first <= last;
  }
  if (byte < '0' || byte > '9' || first > last) return false;
  phase_ = Phase::kExponent;
  exponent_ = exponent_ * 10 + (byte - '0');
  if (exponent_ == 0) return ++exponent_zero_count_ <= kMaxExponentZeroCount;
  for (int unit = 1; exponent_ * unit <= last; unit *= 10) {
    if ((exponent_ + 1) * unit > first) return true;
  }
  return false;
}

bool DecimalState::CanComplete(const wire::DecimalRange& range) const {
  const bool is_scientific = integer_digit_count_ == 1 &&
                             !is_first_digit_valid_ &&
                             std::ssize(digits_) > fraction_digit_count_;
  return CanReachRange(range, !range.is_canonical() &&
                                  NeedsExponent(range, is_negative_) &&
                                  (is_scientific || !IsDiscrete(range)));
}

bool DecimalState::CanReachRange(const wire::DecimalRange& range,
                                 bool allows_exponent) const {
  if (!range.has_minimum() && !range.has_maximum() && !range.has_step())
    return true;
  const MagnitudeRange magnitudes(range, is_negative_);
  if (phase_ == Phase::kSign || (allows_exponent && digits_.empty()))
    return magnitudes.HasValue(0, std::nullopt, 0);
  const BigInteger digits = ParseDigits(digits_);
  if (!allows_exponent && (phase_ != Phase::kInteger || digits_.empty()))
    return magnitudes.HasValue(digits, digits + 1, -fraction_digit_count_);
  const wire::DecimalValue* upper = magnitudes.upper();
  if (upper == nullptr) return true;
  // With a lower exponent than these two, ten times the value is valid too.
  const int last = ComputeOrder(*upper) - std::ssize(digits_);
  return std::ranges::any_of(std::array{last - 1, last}, [&](int exponent) {
    return (allows_exponent || exponent >= 0) &&
           magnitudes.HasValue(digits, digits + 1, exponent);
  });
}

DecimalState::ExponentRange DecimalState::ComputeExponents(
    const wire::DecimalRange& range) const {
  const MagnitudeRange magnitudes(range, is_negative_);
  const wire::DecimalValue* lower = magnitudes.lower();
  const wire::DecimalValue* upper = magnitudes.upper();
  if (magnitudes.is_empty()) return {};
  if (digits_.empty()) {
    if (lower != nullptr) return {};
    return {-range.max_exponent(), range.max_exponent()};
  }
  int first = range.has_step() ? ComputeMinStepExponent(digits_, range.step())
                               : -kUnboundedExponent;
  int last = kUnboundedExponent;
  if (lower != nullptr) {
    const int exponent = ComputeOrder(*lower) - std::ssize(digits_);
    first =
        std::max(first, exponent + (CompareWithBound(ParseDigits(digits_),
                                                     exponent, *lower) < 0));
  }
  if (upper != nullptr) {
    if (upper->significand() == 0) return {};
    last = ComputeOrder(*upper) - std::ssize(digits_);
    last -= CompareWithBound(ParseDigits(digits_), last, *upper) > 0;
  }
  if (first > last) return {};
  first += fraction_digit_count_;
  last += fraction_digit_count_;
  return {std::max(first, std::min(-range.max_exponent(), last)),
          std::min(last, std::max(range.max_exponent(), first))};
}

}  // namespace moeserve
