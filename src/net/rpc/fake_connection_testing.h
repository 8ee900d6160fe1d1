#ifndef MOESERVE_NET_RPC_FAKE_CONNECTION_TESTING_H_
#define MOESERVE_NET_RPC_FAKE_CONNECTION_TESTING_H_

#include <string>
#include <utility>
#include <vector>

#include "base/status_testing.h"
#include "net/rpc/connection.h"

namespace moeserve {

// Queues what is sent until a test takes it. Must be owned by a shared_ptr.
class FakeConnection : public Connection {
 public:
  explicit FakeConnection(bool is_local = true) : is_local_(is_local) {}

  std::vector<Frame> TakeFrames() {
    queued_byte_count_ = 0;
    return std::exchange(frames_, {});
  }

  // Requires that all queued frames are a `Message`.
  template <typename Message>
  std::vector<Message> TakeMessages() {
    std::vector<Message> messages;
    for (const Frame& frame : TakeFrames()) {
      EXPECT_LE(frame.payload.size(), kMaxFramePayloadSize);
      EXPECT_OK(ParseMessage(frame, messages.emplace_back()));
    }
    return messages;
  }

  void Close(const absl::Status& /*reason*/) override { is_open_ = false; }
  void Abandon() override { is_open_ = false; }
  void SetSlowKeepalives(bool is_slow) override {
    has_slow_keepalives_ = is_slow;
  }
  bool has_slow_keepalives() const { return has_slow_keepalives_; }
  bool is_open() const override { return is_open_; }
  bool was_opened() const override { return true; }
  bool is_local() const override { return is_local_; }
  const std::string& peer_address() const override { return peer_address_; }
  TimePoint last_receive_time() const override { return {}; }
  size_t GetQueuedByteCount() const override { return queued_byte_count_; }

 private:
  void SendParts(MessageType type, std::span<const SharedBuffer> parts,
                 Priority /*priority*/) override {
    frames_.push_back({type, parts[0]});
    queued_byte_count_ += parts[0].size();
  }

  const bool is_local_;
  bool is_open_ = true;
  bool has_slow_keepalives_ = false;
  std::vector<Frame> frames_;
  size_t queued_byte_count_ = 0;
  std::string peer_address_;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_FAKE_CONNECTION_TESTING_H_
