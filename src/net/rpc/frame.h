#ifndef MOESERVE_NET_RPC_FRAME_H_
#define MOESERVE_NET_RPC_FRAME_H_

#include <google/protobuf/message_lite.h>

#include <cstddef>
#include <cstdint>

#include "absl/status/statusor.h"
#include "base/buffer.h"

namespace moeserve {

inline constexpr size_t kMaxFramePayloadSize = size_t{16} << 20;

// A receiver ignores types that it does not know.
enum class MessageType : uint16_t {
  // Connection management; see net/rpc/handshake.proto.
  kHello = 1,
  kAuthentication = 2,
  kKeepalive = 3,
  // See net/rpc/datagram_channel.h.
  kNumberedFrame = 4,
  kResendRequest = 5,
  kPathProbe = 6,
  // Between nodes and controllers; see protocol/cluster/cluster.proto.
  kNodeMessage = 16,
  kControllerMessage = 17,
  // Between gateways and orchestrators; see protocol/session/session.proto.
  kSessionCommands = 32,
  kSessionEvents = 33,
  // Between orchestrators; see protocol/session/kv_transfer.proto.
  kKvRequest = 34,
  kKvReply = 35,
  // Between orchestrators; see protocol/session/pair.proto.
  kPairRequest = 36,
  kPairReply = 37,
  // Between orchestrators and expert hosts; see protocol/expert/.
  kExpertCall = 48,
  kExpertReply = 49,
  kExpertControl = 50,
  kReplyReceiver = 51,
  kForwardedCall = 52,
  // Between gateways; see gateway/quota/quota.proto.
  kQuotaReports = 64,
  // From a gateway to a peer, or through an orchestrator to a gateway or a
  // controller; see storage/ledger/owner.proto.
  kOwnerCall = 65,
  kOwnerReply = 66,
  // Between gateways; see gateway/capacity.proto.
  kGatewayCapacity = 70,
  // Between gateways and orchestrators; see protocol/relay/relay.proto.
  kSpoolUpdate = 80,
  kSpoolHandoff = 81,
  kSpoolHandoffReply = 82,
};

// One message. It travels as one or more fragments; see docs/protocol.md.
struct Frame {
  MessageType type;
  SharedBuffer payload;  // Aligned for any scalar type.
};

SharedBuffer SerializeMessage(const google::protobuf::MessageLite& message);

// Returns DataLoss if the payload is not a valid `message`.
absl::Status ParseMessage(const Frame& frame,
                          google::protobuf::MessageLite& message);

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_FRAME_H_
