#include "gateway/commit_wait.h"

#include <utility>

namespace moeserve {
namespace {

// An owner renews its lease every second, and the age includes the delay of its
// writes. So a punctual renewal follows all writes that were due before it.
constexpr Duration kMaxPunctualRenewalAge = std::chrono::milliseconds(1500);

}  // namespace

CommitWait::State CommitWait::RecordRenewalAge(TimePoint now,
                                               Duration renewal_age,
                                               Duration write_delay) {
  const TimePoint renewal_time = now - renewal_age;
  // An outage between two reads hides the lateness of a renewal.
  const bool has_skipped_renewal =
      renewal_time - std::exchange(renewal_time_, renewal_time) >
      kMaxPunctualRenewalAge;
  if (renewal_age > kMaxPunctualRenewalAge) {
    punctual_start_time_.reset();
  } else if (!punctual_start_time_ ||
             (has_skipped_renewal && !std::exchange(has_restarted_, true))) {
    punctual_start_time_ = now;
  } else if (renewal_time >= *punctual_start_time_ + write_delay) {
    return State::kCommitted;
  }
  if (now < start_time_ + kOwnerTimeout || punctual_start_time_)
    return State::kPending;
  // A slow ledger makes every renewal late.
  return renewal_time >= start_time_ + write_delay ? State::kCommitted
                                                   : State::kTimedOut;
}

}  // namespace moeserve
