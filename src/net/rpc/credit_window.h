#ifndef MOESERVE_NET_RPC_CREDIT_WINDOW_H_
#define MOESERVE_NET_RPC_CREDIT_WINDOW_H_

#include <cstddef>
#include <cstdint>
#include <deque>

#include "absl/status/status.h"
#include "base/clock.h"

namespace moeserve {

// Limits the background bytes that the peer has not read, wherever they are
// queued, to about twice the bandwidth-delay product. Performs no I/O.
class CreditWindow {
 public:
  // Twice the bandwidth-delay product of 13 Gbit/s and 10 ms.
  static constexpr size_t kMaxSize = size_t{32} << 20;

  explicit CreditWindow(size_t min_size)
      : min_size_(min_size), size_(min_size) {}

  // If false, a credit request is pending, so credit will arrive.
  bool CanSend() const {
    return GetUnreadByteCount() < size_ || requests_.empty();
  }

  // Returns whether this fragment must request credit, as one does in every
  // half window for which no credit has arrived with other traffic.
  [[nodiscard]] bool RecordFragment(size_t byte_count, TimePoint now);

  // Fails if `byte_count` exceeds the unread bytes.
  absl::Status AddCredit(size_t byte_count, TimePoint now);

  size_t size() const { return size_; }

 private:
  struct CreditRequest {
    uint64_t end_offset;
    size_t unread_byte_count;
    TimePoint send_time;
  };

  size_t GetUnreadByteCount() const { return sent_offset_ - read_offset_; }
  void UpdateSize(const CreditRequest& request, TimePoint now);

  const size_t min_size_;
  size_t size_;
  uint64_t sent_offset_ = 0;
  uint64_t read_offset_ = 0;
  std::deque<CreditRequest> requests_;  // Unanswered, the oldest first.
  Duration min_round_trip_ = Duration::max();
  TimePoint min_round_trip_expiry_;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_CREDIT_WINDOW_H_
