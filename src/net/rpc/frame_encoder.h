#ifndef MOESERVE_NET_RPC_FRAME_ENCODER_H_
#define MOESERVE_NET_RPC_FRAME_ENCODER_H_

#include <boost/asio/buffer.hpp>
#include <deque>
#include <span>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "base/priority.h"
#include "net/rpc/credit_window.h"
#include "net/rpc/fragment.h"

namespace moeserve {

// Queues frames and splits them into fragments: urgent ones first, background
// ones as credit allows. Copies no payload and performs no I/O.
class FrameEncoder {
 public:
  // A fragment has at most a quarter of `min_window_size` bytes.
  FrameEncoder(size_t min_window_size, PayloadChecksum checksum);

  void QueueFrame(MessageType type, std::span<const SharedBuffer> parts,
                  Priority priority);

  absl::Status ApplyCreditUpdate(const CreditUpdate& update, TimePoint now);

  // Appends the bytes of the next write, if any, to `buffers`. They are valid
  // until the next call. A batch ends once it has a full fragment's bytes.
  void EncodeBatch(TimePoint now,
                   std::vector<boost::asio::const_buffer>& buffers);

  // Includes one header for each queued frame.
  size_t queued_byte_count() const { return queued_byte_count_; }

 private:
  using Parts = absl::InlinedVector<SharedBuffer, 3>;

  struct QueuedFrame {
    MessageType type;
    Parts parts;
    uint32_t size = 0;
    uint32_t sent_size = 0;
  };

  struct Fragment {
    FragmentHeader header;
    Parts parts;
  };

  Fragment TakeFragment(Priority priority, TimePoint now);
  void FinishHeader(Fragment& fragment);

  const uint32_t max_fragment_size_;
  const PayloadChecksum checksum_;
  CreditWindow window_;
  ByPriority<std::deque<QueuedFrame>> queues_;
  size_t queued_byte_count_ = 0;
  std::vector<Fragment> batch_;
  size_t unsent_credit_ = 0;
  bool is_credit_requested_ = false;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_FRAME_ENCODER_H_
