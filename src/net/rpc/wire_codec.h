#ifndef MOESERVE_NET_RPC_WIRE_CODEC_H_
#define MOESERVE_NET_RPC_WIRE_CODEC_H_

#include <optional>
#include <string>
#include <vector>

#include "net/rpc/connection.h"
#include "net/rpc/frame_decoder.h"
#include "net/rpc/frame_encoder.h"
#include "net/rpc/preamble.h"
#include "net/rpc/tls_session.h"

namespace moeserve {

// Converts between frames and the bytes of one socket: the preamble, then
// fragments, inside TLS unless both sides have `allows_plaintext`. Performs no
// I/O.
class WireCodec {
 public:
  WireCodec(Connection::Side side, std::string cluster_secret,
            bool allows_plaintext);

  // Raises the size limit of received frames from that of the handshake,
  // to a payload that follows `header_size` bytes.
  // Requires that a frame has been received.
  void AllowLargeFrames(size_t header_size = 0) {
    decoder_->set_max_payload_size(kMaxFramePayloadSize + header_size);
  }

  // Requires an established TLS session.
  std::string ExportKey(std::string_view label) const {
    return tls_->ExportKey(label);
  }

  // Whether the preambles and any TLS handshake are complete.
  bool CanQueueFrames() const {
    return encoder_ && (!tls_ || tls_->is_established());
  }
  // Both require CanQueueFrames().
  void QueueFrame(MessageType type, std::span<const SharedBuffer> parts,
                  Priority priority);
  size_t queued_byte_count() const { return encoder_->queued_byte_count(); }

  // Returns the bytes to write next, valid until any other call. Input can
  // produce output too, also when TakeFrame() fails.
  std::span<const boost::asio::const_buffer> GetSendBuffers(TimePoint now);
  void CommitSentBytes(size_t byte_count);

  // As in FrameDecoder. Call TakeFrame() until it returns no frame before
  // receiving more.
  std::span<std::byte> GetReceiveBuffer();
  void CommitReceivedBytes(size_t byte_count);
  absl::StatusOr<std::optional<Frame>> TakeFrame(TimePoint now);

  // Excludes the bytes of an incomplete TLS record, whose size may be damaged.
  uint64_t received_plaintext_size() const { return received_plaintext_size_; }

 private:
  absl::Status HandlePreamble();
  // Returns false if more input is needed.
  absl::StatusOr<bool> DecryptRecord();

  const Connection::Side side_;
  const std::string cluster_secret_;
  const bool allows_plaintext_;
  Preamble peer_preamble_{};
  size_t received_preamble_size_ = 0;
  uint64_t received_plaintext_size_ = 0;

  // Set by the peer's preamble.
  std::optional<FrameEncoder> encoder_;
  std::optional<FrameDecoder> decoder_;
  std::optional<TlsSession> tls_;

  SharedBuffer ciphertext_buffer_;
  std::string_view unread_ciphertext_;  // In ciphertext_buffer_.
  // The preamble or TLS records. They precede unsent_fragments_.
  std::string unsent_bytes_;
  boost::asio::const_buffer unsent_bytes_buffer_;
  std::vector<boost::asio::const_buffer> unsent_fragments_;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_WIRE_CODEC_H_
