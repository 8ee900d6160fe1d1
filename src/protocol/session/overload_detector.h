#ifndef MOESERVE_PROTOCOL_SESSION_OVERLOAD_DETECTOR_H_
#define MOESERVE_PROTOCOL_SESSION_OVERLOAD_DETECTOR_H_

#include <algorithm>
#include <utility>

namespace moeserve {

// Distinguishes an overload from a burst, by a token bucket of refusals.
class OverloadDetector {
 public:
  // The bucket holds `max_refusal_count` tokens, and each admission adds
  // `refusal_fraction`.
  OverloadDetector(double refusal_fraction, int max_refusal_count)
      : refusal_fraction_(refusal_fraction), max_debt_(max_refusal_count) {}

  void RecordAdmission() { debt_ = std::max(0.0, debt_ - refusal_fraction_); }

  void RecordRefusal() {
    debt_ = std::min(debt_, max_debt_) + 1;
    has_recent_refusal_ = true;
  }

  // Starts or extends an overload that another node has detected. It lasts for
  // at least `admission_count` admissions, unless it expires.
  void RecordOverload(int admission_count) {
    debt_ = std::max(debt_, max_debt_ + admission_count * refusal_fraction_);
    has_recent_refusal_ = true;
  }

  // Ends an overload if neither of those has run since the previous call.
  void ExpireRefusals() {
    if (!std::exchange(has_recent_refusal_, false)) debt_ = 0;
  }

  bool IsOverloaded() const { return debt_ > max_debt_; }

 private:
  const double refusal_fraction_;
  const double max_debt_;
  double debt_ = 0;  // Tokens taken from the bucket.
  bool has_recent_refusal_ = false;
};

}  // namespace moeserve

#endif  // MOESERVE_PROTOCOL_SESSION_OVERLOAD_DETECTOR_H_
