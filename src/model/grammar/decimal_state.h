#ifndef MOESERVE_MODEL_GRAMMAR_DECIMAL_STATE_H_
#define MOESERVE_MODEL_GRAMMAR_DECIMAL_STATE_H_

#include <cstdint>
#include <string>

#include "model/grammar/grammar.pb.h"

namespace moeserve {

// Returns true if the step of `range` is an integer.
bool HasOnlyIntegers(const wire::DecimalRange& range);

// Returns true if `range` has at least `count` values.
bool HasValueCount(const wire::DecimalRange& range, int count);

// Returns whether `left` is less than `right`.
bool IsLess(const wire::DecimalValue& left, const wire::DecimalValue& right);

// The progress within a DECIMAL node. It consumes a byte only if the number can
// still be completed, by exact arithmetic.
//
// An exponent can bring almost any digits into a range, and a model that has
// written an invalid number would be forced to add one. So a number starts
// like a valid one without an exponent, and an integer has no point. A range of
// only very small or very large values is exempt, but a discrete value in it
// must be in scientific notation with a first digit that is not valid by
// itself.
class DecimalState {
 public:
  bool ConsumeByte(const wire::DecimalRange& range, int byte);
  bool IsComplete(const wire::DecimalRange& range) const;
  // Returns true after the first digit and before an exponent.
  bool is_in_significand() const {
    return phase_ >= Phase::kInteger && phase_ <= Phase::kFraction;
  }
  bool is_in_integer_part() const { return phase_ == Phase::kInteger; }

 private:
  enum class Phase : uint8_t {
    kStart,
    kSign,
    kInteger,
    kPoint,
    kFraction,
    kExponentStart,
    kExponentSign,
    kExponent
  };

  // Empty if `first` exceeds `last`.
  struct ExponentRange {
    int first = 1;
    int last = 0;
  };

  bool ConsumeDigit(const wire::DecimalRange& range, int byte);
  bool ConsumeExponentByte(int byte);
  DecimalState AppendDigit(int byte) const;
  // These two apply before the exponent.
  bool CanComplete(const wire::DecimalRange& range) const;
  bool CanReachRange(const wire::DecimalRange& range,
                     bool allows_exponent) const;
  // Returns the exponents with which the digits so far are a value of `range`.
  ExponentRange ComputeExponents(const wire::DecimalRange& range) const;

  std::string digits_;  // Without leading zeros.
  int integer_digit_count_ = 0;
  int fraction_digit_count_ = 0;
  ExponentRange exponents_;  // The valid magnitudes, once the sign is known.
  int exponent_ = 0;
  int8_t exponent_zero_count_ = 0;
  Phase phase_ = Phase::kStart;
  bool is_negative_ = false;
  bool is_first_digit_valid_ = false;  // Known from the point on.
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_DECIMAL_STATE_H_
