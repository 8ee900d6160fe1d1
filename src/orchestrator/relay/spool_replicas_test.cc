#include "orchestrator/relay/spool_replicas.h"

#include <algorithm>
#include <map>
#include <memory>

#include "net/rpc/event_loop_testing.h"
#include "net/rpc/fake_connection_testing.h"

namespace moeserve {
namespace {

class SpoolReplicasTest : public testing::Test {
 protected:
  static constexpr size_t kCapacity = 3;

  absl::Status SendUpdate(const std::map<uint32_t, std::string>& records) {
    wire::SpoolUpdate update;
    for (const auto& [index, record] : records) {
      wire::SpoolSlot& slot = *update.add_slots();
      slot.set_index(index);
      slot.set_record(record);
    }
    return replicas_.HandleFrame(
        owner_, {MessageType::kSpoolUpdate, SerializeMessage(update)});
  }

  // Answers the one handoff that `gateway` has got, and returns its bytes in
  // ascending order.
  std::string AnswerHandoff(FakeConnection& gateway, bool has_failed) {
    const auto handoffs = gateway.TakeMessages<wire::SpoolHandoff>();
    EXPECT_EQ(handoffs.size(), 1);
    wire::OpaqueReply reply;
    reply.set_call_id(handoffs.at(0).call_id());
    reply.set_has_failed(has_failed);
    EXPECT_OK(replicas_.HandleFrame(
        gateway, {MessageType::kSpoolHandoffReply, SerializeMessage(reply)}));
    std::string bytes = handoffs[0].records();
    std::ranges::sort(bytes);
    return bytes;
  }

  boost::asio::io_context event_loop_;
  FakeConnection owner_;
  FakeConnection first_gateway_;
  FakeConnection second_gateway_;
  SpoolReplicas replicas_{
      event_loop_,
      [this] {
        return RelayTargets{{"1", &first_gateway_}, {"2", &second_gateway_}};
      },
      kCapacity};
};

TEST_F(SpoolReplicasTest, HandsOffLastRecordsOnlyAfterTheirConnectionCloses) {
  ASSERT_OK(SendUpdate({{0, "a"}, {1, "b"}, {2, "c"}}));
  ASSERT_OK(SendUpdate({{0, "d"}, {1, ""}}));
  replicas_.HandOffOrphans();
  EXPECT_TRUE(first_gateway_.TakeFrames().empty());

  replicas_.RemoveConnection(owner_);
  replicas_.HandOffOrphans();
  replicas_.HandOffOrphans();

  EXPECT_EQ(AnswerHandoff(first_gateway_, /*has_failed=*/false), "cd");
  EXPECT_EQ(replicas_.record_count(), 0);
}

TEST_F(SpoolReplicasTest, KeepsOrphansUntilAGatewayAdoptsThem) {
  ASSERT_OK(SendUpdate({{0, "a"}}));
  replicas_.RemoveConnection(owner_);

  // The first gateway ignores the handoff, and the second refuses it.
  ASSERT_TRUE(RunUntil(event_loop_, [this] {
    replicas_.HandOffOrphans();
    return second_gateway_.GetQueuedByteCount() > 0;
  }));
  EXPECT_EQ(first_gateway_.TakeFrames().size(), 1);
  EXPECT_EQ(AnswerHandoff(second_gateway_, /*has_failed=*/true), "a");
  replicas_.HandOffOrphans();

  EXPECT_EQ(AnswerHandoff(first_gateway_, /*has_failed=*/false), "a");
  EXPECT_EQ(replicas_.record_count(), 0);
}

TEST_F(SpoolReplicasTest, BoundsItsMemoryAndStillUpdatesTheRecordsThatItHas) {
  ASSERT_OK(SendUpdate({{0, "a"}, {1, "b"}, {2, "c"}, {3, "d"}}));
  ASSERT_OK(SendUpdate({{2, "e"}, {4, "f"}}));
  EXPECT_TRUE(
      absl::IsInvalidArgument(SendUpdate({{0, std::string(257, 'g')}})));
  EXPECT_EQ(replicas_.record_count(), kCapacity);

  replicas_.RemoveConnection(owner_);
  replicas_.HandOffOrphans();

  EXPECT_EQ(AnswerHandoff(first_gateway_, /*has_failed=*/false), "abe");
}

}  // namespace
}  // namespace moeserve
