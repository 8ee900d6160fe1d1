#ifndef MOESERVE_NET_RPC_DATAGRAM_CHANNEL_H_
#define MOESERVE_NET_RPC_DATAGRAM_CHANNEL_H_

#include <deque>
#include <functional>
#include <map>
#include <span>
#include <string>

#include "absl/container/inlined_vector.h"
#include "net/rpc/datagram_format.h"

namespace moeserve {

// Carries the frames of a connection over two paths, and delivers each once, in
// the order of its priority. Expert calls and replies are datagrams, which need
// no acknowledgement of their own. The reliable stream carries other frames,
// what exceeds the window, and everything from a loss until a probe succeeds,
// so TCP controls any congestion.
//
// There is no retransmission timer. Any later frame reveals a loss to the
// receiver, which requests the frame; callers ping when a reply is late.
// Performs no I/O.
class DatagramChannel {
 public:
  struct Options {
    std::string send_secret;
    std::string receive_secret;
    size_t datagram_size = 0;  // As in DatagramWriter.
    // Limits the unacknowledged payload. At most kMaxDatagramFrameSize.
    size_t window_size = 0;
  };
  struct Handlers {
    // As DatagramWriter::WriteFunction.
    std::function<bool(std::span<const std::byte>)> write_datagrams;
    std::function<void(MessageType, std::span<const SharedBuffer>, Priority)>
        send_to_stream;
    // May call SendFrame(). The Receive methods return its error.
    std::function<absl::Status(Frame)> on_frame;
  };

  DatagramChannel(const Options& options, Handlers handlers);

  void SendFrame(MessageType type, std::span<const SharedBuffer> parts,
                 Priority priority);

  // Tests the path with datagrams of the full size, unless it is known to work.
  // Call it at the start and then periodically.
  void ProbePath();

  // Pass the datagrams that have arrived before any frame of the stream, which
  // would otherwise make them count as lost.
  absl::Status ReceiveDatagrams(std::span<const std::byte> bytes);
  absl::Status ReceiveStreamFrame(const Frame& frame);

  // The frames that were sent as datagrams.
  uint64_t datagram_frame_count() const { return datagram_frame_count_; }

 private:
  using Parts = absl::InlinedVector<SharedBuffer, 3>;

  struct SentFrame {
    NumberedHeader header;
    Parts parts;
  };
  struct Lane {
    uint64_t sent_count = 0;
    uint64_t delivered_count = 0;
    std::deque<SentFrame> unacknowledged_frames;  // Those sent as datagrams.
    std::map<uint64_t, Frame> reordered_frames;   // By frame number.
  };

  void FillState(NumberedHeader& header) const;
  void SendToStream(NumberedHeader header, std::span<const SharedBuffer> parts);
  absl::Status ResendFrames(const SharedBuffer& request_bytes);
  void SuspendDatagrams();
  absl::Status ApplyState(const NumberedHeader& header);
  absl::Status DeliverFrames(NumberedFrame frame);

  const size_t window_size_;
  const Handlers handlers_;
  DatagramWriter writer_;
  DatagramReader reader_;
  ByPriority<Lane> lanes_;

  uint64_t datagram_frame_count_ = 0;
  size_t unacknowledged_byte_count_ = 0;
  uint32_t probe_number_ = 1;
  bool is_path_confirmed_ = false;  // The peer has received `probe_number_`.

  // The peer's datagram frames that were received or requested again.
  uint64_t known_datagram_frame_count_ = 0;
  uint32_t received_probe_number_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_DATAGRAM_CHANNEL_H_
