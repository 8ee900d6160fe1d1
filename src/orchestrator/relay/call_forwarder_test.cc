#include "orchestrator/relay/call_forwarder.h"

#include <memory>

#include "net/rpc/fake_connection_testing.h"

namespace moeserve {
namespace {

// Field 15, which no opaque message knows, with the bytes "abc".
constexpr std::string_view kUnknownField = "z\003abc";

class CallForwarderTest : public testing::Test {
 protected:
  static constexpr uint64_t kCallId = 77;

  void SendCall() {
    wire::OpaqueCall call;
    ASSERT_TRUE(call.ParseFromString(std::string(kUnknownField)));
    call.set_call_id(kCallId);
    ASSERT_OK(forwarder_.HandleGatewayFrame(
        *caller_, {MessageType::kOwnerCall, SerializeMessage(call)}));
  }

  // Returns the reply to the one call that `target` has got.
  static Frame MakeReply(FakeConnection& target, bool has_failed) {
    const wire::OpaqueCall call = target.TakeMessages<wire::OpaqueCall>().at(0);
    EXPECT_TRUE(call.SerializeAsString().ends_with(kUnknownField));
    wire::OpaqueReply reply;
    EXPECT_TRUE(reply.ParseFromString(std::string(kUnknownField)));
    reply.set_call_id(call.call_id());
    reply.set_has_failed(has_failed);
    return {MessageType::kOwnerReply, SerializeMessage(reply)};
  }

  void ExpectReply(bool has_failed) {
    const auto replies = caller_->TakeMessages<wire::OpaqueReply>();
    ASSERT_EQ(replies.size(), 1);
    EXPECT_EQ(replies[0].call_id(), kCallId);
    EXPECT_EQ(replies[0].has_failed(), has_failed);
    EXPECT_EQ(replies[0].SerializeAsString().ends_with(kUnknownField),
              !has_failed);
  }

  boost::asio::io_context event_loop_;
  const std::shared_ptr<FakeConnection> caller_ =
      std::make_shared<FakeConnection>();
  FakeConnection gateway_;
  FakeConnection controller_;
  CallForwarder forwarder_{
      event_loop_,
      [this] {
        return RelayTargets{{"1", caller_.get()}, {"2", &gateway_}};
      },
      [this] {
        return RelayTargets{{"1", &controller_}};
      }};
};

TEST_F(CallForwarderTest, ForwardsToAnotherGateway) {
  SendCall();

  ASSERT_OK(forwarder_.HandleGatewayFrame(
      gateway_, MakeReply(gateway_, /*has_failed=*/false)));

  ExpectReply(/*has_failed=*/false);
  EXPECT_TRUE(controller_.TakeFrames().empty());
}

TEST_F(CallForwarderTest, ReturnsTheControllersResultIfTheGatewayFails) {
  for (const bool has_failed : {false, true}) {
    SendCall();

    ASSERT_OK(forwarder_.HandleGatewayFrame(
        gateway_, MakeReply(gateway_, /*has_failed=*/true)));
    ASSERT_OK(
        forwarder_.HandleControllerFrame(MakeReply(controller_, has_failed)));

    ExpectReply(has_failed);
  }
}

}  // namespace
}  // namespace moeserve
