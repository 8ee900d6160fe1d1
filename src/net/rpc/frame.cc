#include "net/rpc/frame.h"

namespace moeserve {

SharedBuffer SerializeMessage(const google::protobuf::MessageLite& message) {
  SharedBuffer buffer(message.ByteSizeLong());
  message.SerializeWithCachedSizesToArray(
      reinterpret_cast<uint8_t*>(buffer.data()));
  return buffer;
}

absl::Status ParseMessage(const Frame& frame,
                          google::protobuf::MessageLite& message) {
  if (message.ParseFromArray(frame.payload.data(), frame.payload.size())) {
    return absl::OkStatus();
  }
  return absl::DataLossError("payload is not a valid " + message.GetTypeName());
}

}  // namespace moeserve
