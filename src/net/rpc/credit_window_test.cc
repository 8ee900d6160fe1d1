#include "net/rpc/credit_window.h"

#include <algorithm>
#include <deque>
#include <utility>

#include "base/status_testing.h"

namespace moeserve {
namespace {

constexpr size_t kMinWindowSize = 512 << 10;
constexpr size_t kFragmentSize = kMinWindowSize / 4;

// A sender with unlimited data, on a path with one bottleneck queue.
class SaturatedPath {
 public:
  struct Result {
    double utilization = 0;
    double max_queued_byte_count = 0;
  };

  Result SendFor(double seconds, double bytes_per_second,
                 double round_trip_seconds) {
    Result result;
    const double fragment_seconds = kFragmentSize / bytes_per_second;
    for (const TimePoint end_time = now_ + FromSeconds(seconds);
         now_ < end_time;) {
      if (!window_.CanSend()) {
        now_ = std::max(now_, credits_.front().first);
        EXPECT_OK(window_.AddCredit(credits_.front().second, now_));
        credits_.pop_front();
        continue;
      }
      idle_time_ = std::max(idle_time_, now_) + FromSeconds(fragment_seconds);
      result.utilization += fragment_seconds / seconds;
      result.max_queued_byte_count =
          std::max(result.max_queued_byte_count,
                   ToSeconds(idle_time_ - now_) * bytes_per_second);
      uncredited_size_ += kFragmentSize;
      if (window_.RecordFragment(kFragmentSize, now_)) {
        credits_.emplace_back(idle_time_ + FromSeconds(round_trip_seconds),
                              std::exchange(uncredited_size_, 0));
      }
    }
    return result;
  }

 private:
  CreditWindow window_{kMinWindowSize};
  TimePoint now_;
  TimePoint idle_time_;  // When the bottleneck queue becomes empty.
  size_t uncredited_size_ = 0;
  std::deque<std::pair<TimePoint, size_t>> credits_;  // With arrival times.
};

TEST(CreditWindowTest, FillsEveryPathWithABoundedQueue) {
  for (const double rate : {12e6, 200e6, 1250e6}) {
    for (const double round_trip : {0.05e-3, 2.5e-3, 10e-3}) {
      SCOPED_TRACE(testing::Message()
                   << rate << " B/s, " << round_trip << " s");

      const auto result = SaturatedPath().SendFor(45, rate, round_trip);

      EXPECT_GT(result.utilization, 0.99);
      EXPECT_LT(result.max_queued_byte_count,
                rate * round_trip + 2.5 * kMinWindowSize);
    }
  }
}

TEST(CreditWindowTest, ShrinksWhenBandwidthFalls) {
  SaturatedPath path;
  path.SendFor(1, 1250e6, 10e-3);
  path.SendFor(5, 25e6, 10e-3);

  EXPECT_LT(path.SendFor(1, 25e6, 10e-3).max_queued_byte_count, kMinWindowSize);
}

TEST(CreditWindowTest, GrowsWhenRoundTripRises) {
  SaturatedPath path;
  path.SendFor(1, 200e6, 0.1e-3);
  path.SendFor(11, 200e6, 10e-3);

  EXPECT_GT(path.SendFor(5, 200e6, 10e-3).utilization, 0.99);
}

}  // namespace
}  // namespace moeserve
