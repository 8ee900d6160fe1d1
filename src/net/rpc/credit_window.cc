#include "net/rpc/credit_window.h"

#include <algorithm>

#include "absl/strings/str_cat.h"

namespace moeserve {
namespace {

// Bounds the time for which a path that has become longer is underused.
constexpr Duration kMinRoundTripLifetime = std::chrono::seconds(10);

}  // namespace

bool CreditWindow::RecordFragment(size_t byte_count, TimePoint now) {
  sent_offset_ += byte_count;
  const uint64_t start_offset =
      requests_.empty() ? read_offset_ : requests_.back().end_offset;
  if (sent_offset_ - start_offset < size_ / 2) return false;
  requests_.push_back({sent_offset_, GetUnreadByteCount(), now});
  return true;
}

absl::Status CreditWindow::AddCredit(size_t byte_count, TimePoint now) {
  if (byte_count > GetUnreadByteCount()) {
    return absl::DataLossError(absl::StrCat("credit must be at most ",
                                            GetUnreadByteCount(),
                                            " bytes; got ", byte_count));
  }
  read_offset_ += byte_count;
  while (!requests_.empty() && requests_.front().end_offset <= read_offset_) {
    UpdateSize(requests_.front(), now);
    requests_.pop_front();
  }
  return absl::OkStatus();
}

void CreditWindow::UpdateSize(const CreditRequest& request, TimePoint now) {
  const Duration round_trip = std::max(now - request.send_time, Duration(1));
  // Above the minimum size, an expiry would count the window's own queue as
  // path delay, and the window would double each time.
  if (round_trip < min_round_trip_ ||
      (size_ == min_size_ && now > min_round_trip_expiry_)) {
    min_round_trip_ = round_trip;
    min_round_trip_expiry_ = now + kMinRoundTripLifetime;
  }
  const double bytes_per_second =
      request.unread_byte_count / ToSeconds(round_trip);
  const auto target_size =
      static_cast<size_t>(2 * bytes_per_second * ToSeconds(min_round_trip_));
  // One late answer removes at most a quarter.
  size_ =
      std::clamp(std::max(target_size, size_ - size_ / 4), min_size_, kMaxSize);
}

}  // namespace moeserve
