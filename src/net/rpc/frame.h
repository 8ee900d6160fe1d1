#ifndef MOESERVE_NET_RPC_FRAME_H_
#define MOESERVE_NET_RPC_FRAME_H_

#include <google/protobuf/message_lite.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "absl/status/statusor.h"
#include "base/buffer.h"

namespace moeserve {

inline constexpr uint16_t kProtocolVersion = 1;
inline constexpr size_t kMaxFramePayloadSize = size_t{16} << 20;

// A receiver ignores types that it does not know.
enum class MessageType : uint16_t {
  // Connection management; see net/rpc/handshake.proto.
  kHello = 1,
  kAuthentication = 2,
  kKeepalive = 3,
  // Between nodes and controllers; see protocol/cluster/cluster.proto.
  kNodeMessage = 16,
  kControllerMessage = 17,
  // Between gateways and orchestrators; see protocol/session/session.proto.
  kSessionCommands = 32,
  kSessionEvents = 33,
  // Between orchestrators and expert hosts; see protocol/expert/.
  kExpertCall = 48,
  kExpertReply = 49,
  kExpertControl = 50,
  // Between gateways; see gateway/quota/quota.proto and
  // storage/ledger/owner.proto.
  kQuotaReports = 64,
  kOwnerCall = 65,
  kOwnerReply = 66,
};

// Precedes every payload, in little-endian byte order.
struct FrameHeader {
  uint16_t version;
  MessageType type;
  uint32_t payload_size;
  // Covers the fields above, so a damaged size is detected before it is used.
  uint64_t header_checksum;
  uint64_t payload_checksum;
};

struct Frame {
  MessageType type;
  SharedBuffer payload;  // Aligned for any scalar type.
};

// Returns the header of a frame whose payload is the concatenation of `parts`.
FrameHeader MakeFrameHeader(MessageType type,
                            std::span<const SharedBuffer> parts);

SharedBuffer SerializeMessage(const google::protobuf::MessageLite& message);

// Returns DataLoss if the payload is not a valid `message`.
absl::Status ParseMessage(const Frame& frame,
                          google::protobuf::MessageLite& message);

// Splits a byte stream into verified frames. A large payload is received
// directly into its own buffer. Not thread-safe.
class FrameDecoder {
 public:
  explicit FrameDecoder(size_t max_payload_size);

  void set_max_payload_size(size_t size) { max_payload_size_ = size; }

  // Returns where to put the next bytes of the stream. Not empty if the last
  // call of TakeFrame() returned no frame.
  std::span<std::byte> GetReceiveBuffer();
  void CommitReceivedBytes(size_t byte_count);

  // Returns the next complete frame, if any. After an error the stream is
  // unusable.
  absl::StatusOr<std::optional<Frame>> TakeFrame();

 private:
  absl::Status StartFrame();

  size_t max_payload_size_;
  SharedBuffer staging_;
  size_t staging_begin_ = 0;
  size_t staging_end_ = 0;
  std::optional<FrameHeader> header_;  // Set while a payload is incomplete.
  SharedBuffer payload_;
  size_t received_payload_size_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_FRAME_H_
