#ifndef MOESERVE_NET_RPC_FRAME_DECODER_H_
#define MOESERVE_NET_RPC_FRAME_DECODER_H_

#include <optional>
#include <span>
#include <utility>

#include "base/priority.h"
#include "net/rpc/fragment.h"

namespace moeserve {

// Verifies the fragments of a byte stream and reassembles their frames. A large
// payload is received directly into its own buffer. Performs no I/O.
class FrameDecoder {
 public:
  FrameDecoder(size_t max_payload_size, PayloadChecksum checksum);

  void set_max_payload_size(size_t size) { max_payload_size_ = size; }

  // Returns where to put the next bytes of the stream. Not empty if the last
  // call of TakeFrame() returned no frame.
  std::span<std::byte> GetReceiveBuffer();
  void CommitReceivedBytes(size_t byte_count);

  // Returns the next complete frame, if any. After an error the stream is
  // unusable.
  absl::StatusOr<std::optional<Frame>> TakeFrame();

  // Covers the fragments that TakeFrame() has parsed since the last call.
  CreditUpdate TakeCreditUpdate() { return std::exchange(credit_update_, {}); }

 private:
  struct PartialFrame {
    Frame frame;
    size_t verified_size = 0;
  };

  absl::Status StartFragment();
  absl::Status ValidateHeader(const FragmentHeader& header) const;
  absl::StatusOr<std::optional<Frame>> FinishFragment();

  size_t max_payload_size_;
  const PayloadChecksum checksum_;
  SharedBuffer staging_;
  size_t staging_begin_ = 0;
  size_t staging_end_ = 0;
  std::optional<FragmentHeader> header_;  // Set while a fragment is incomplete.
  std::span<std::byte> missing_bytes_;    // The rest of that fragment.
  ByPriority<std::optional<PartialFrame>> partial_frames_;
  CreditUpdate credit_update_;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_FRAME_DECODER_H_
