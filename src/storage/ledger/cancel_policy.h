#ifndef MOESERVE_STORAGE_LEDGER_CANCEL_POLICY_H_
#define MOESERVE_STORAGE_LEDGER_CANCEL_POLICY_H_

#include <chrono>

#include "base/clock.h"

namespace moeserve {

// Decides when a cancel that polls the ledger may supersede a silent owner: the
// ledger must have answered promptly for 3 s, or else the owner may be cut off
// by the same fault. See journal/design/ledger-protocol.md.
class CancelPolicy {
 public:
  explicit CancelPolicy(TimePoint now)
      : last_reply_time_(now), responsive_start_time_(now) {}

  void RecordReply(TimePoint now) {
    if (now - last_reply_time_ > kMaxReplyInterval)
      responsive_start_time_ = now;
    last_reply_time_ = now;
  }

  bool CanSupersede() const {
    return last_reply_time_ - responsive_start_time_ >= kOwnerTimeout;
  }

  // Returns true once the cancel must answer with a provisional record. Only a
  // live owner that waits for its client takes this long.
  bool IsOverdue() const {
    return last_reply_time_ - responsive_start_time_ >= kAnswerTimeout;
  }

 private:
  static constexpr Duration kMaxReplyInterval = std::chrono::seconds(1);
  static constexpr Duration kOwnerTimeout = std::chrono::seconds(3);
  static constexpr Duration kAnswerTimeout = std::chrono::milliseconds(4800);

  TimePoint last_reply_time_;
  TimePoint responsive_start_time_;
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_CANCEL_POLICY_H_
