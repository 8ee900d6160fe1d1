#include "gateway/spool_replicator.h"

#include <map>

#include "net/rpc/event_loop_testing.h"
#include "net/rpc/fake_connection_testing.h"
#include "protocol/relay/relay.pb.h"

namespace moeserve {
namespace {

class SpoolReplicatorTest : public testing::Test {
 protected:
  void WriteRecord(uint32_t slot_index) {
    change_log_.RecordWrite(slot_index, EncodeSpoolRecord({.request_id = "a"}));
  }

  // Returns whether each slot of the next update has a record.
  std::map<uint32_t, bool> WaitForUpdate(FakeConnection& orchestrator) {
    EXPECT_TRUE(RunUntil(
        event_loop_, [&] { return orchestrator.GetQueuedByteCount() > 0; }));
    std::map<uint32_t, bool> slots;
    for (const auto& update : orchestrator.TakeMessages<wire::SpoolUpdate>()) {
      for (const wire::SpoolSlot& slot : update.slots())
        slots[slot.index()] = !slot.record().empty();
    }
    return slots;
  }

  std::vector<Frame> SendHandoff() {
    EXPECT_OK(replicator_.HandleOrchestratorFrame(
        *remote_,
        {MessageType::kSpoolHandoff, SerializeMessage(wire::SpoolHandoff())}));
    return remote_->TakeFrames();
  }

  RelayTargets ListOrchestrators() const {
    RelayTargets targets{{"1", local_.get()}};
    if (remote_->is_open()) targets["2"] = remote_.get();
    if (other_remote_->is_open()) targets["3"] = other_remote_.get();
    return targets;
  }

  boost::asio::io_context event_loop_;
  const std::shared_ptr<FakeConnection> local_ =
      std::make_shared<FakeConnection>(/*is_local=*/true);
  const std::shared_ptr<FakeConnection> remote_ =
      std::make_shared<FakeConnection>(/*is_local=*/false);
  const std::shared_ptr<FakeConnection> other_remote_ =
      std::make_shared<FakeConnection>(/*is_local=*/false);
  SpoolChangeLog change_log_;
  bool is_commit_stalled_ = false;
  bool can_adopt_ = true;
  SpoolReplicator replicator_{
      event_loop_,
      {.change_log = change_log_,
       .is_commit_stalled = [this] { return is_commit_stalled_; },
       .adopt_records =
           [this](std::string_view /*bytes*/) {
             if (can_adopt_) WriteRecord(9);
             return can_adopt_;
           },
       .list_orchestrators = [this] { return ListOrchestrators(); }}};
};

TEST_F(SpoolReplicatorTest, SendsRecordsOnlyWhileCommitsStall) {
  using Slots = std::map<uint32_t, bool>;
  WriteRecord(0);
  event_loop_.run_one();  // The timer.
  EXPECT_TRUE(remote_->TakeFrames().empty());

  is_commit_stalled_ = true;
  EXPECT_EQ(WaitForUpdate(*remote_), (Slots{{0, true}}));
  EXPECT_EQ(WaitForUpdate(*other_remote_), (Slots{{0, true}}));

  is_commit_stalled_ = false;
  change_log_.RecordErasure(0);
  WriteRecord(0);
  WriteRecord(1);
  EXPECT_EQ(WaitForUpdate(*remote_), (Slots{{0, false}}));
  EXPECT_EQ(WaitForUpdate(*other_remote_), (Slots{{0, false}}));
  EXPECT_TRUE(local_->TakeFrames().empty());
}

TEST_F(SpoolReplicatorTest, SendsEveryRecordAgainAfterTheLossOfItsReplica) {
  constexpr uint32_t kRecordCount = 131072;  // More than fit one frame.
  is_commit_stalled_ = true;
  for (uint32_t index = 0; index < kRecordCount; ++index) WriteRecord(index);
  EXPECT_EQ(WaitForUpdate(*remote_).size(), kRecordCount);

  remote_->Abandon();

  EXPECT_EQ(WaitForUpdate(*local_).size(), kRecordCount);
}

TEST_F(SpoolReplicatorTest, KeepsTheErasuresOfAReplicaWhenTheOtherIsLost) {
  using Slots = std::map<uint32_t, bool>;
  is_commit_stalled_ = true;
  WriteRecord(0);
  WriteRecord(1);
  WaitForUpdate(*remote_);
  WaitForUpdate(*other_remote_);

  change_log_.RecordErasure(0);
  remote_->Abandon();

  EXPECT_EQ(WaitForUpdate(*other_remote_), (Slots{{0, false}}));
  EXPECT_EQ(WaitForUpdate(*local_), (Slots{{1, true}}));
}

TEST_F(SpoolReplicatorTest, SendsOneReplicaToTheOnlyOrchestrator) {
  remote_->Abandon();
  other_remote_->Abandon();
  is_commit_stalled_ = true;
  WriteRecord(0);

  event_loop_.run_one();  // The timer.

  EXPECT_EQ(local_->TakeFrames().size(), 1);
}

TEST_F(SpoolReplicatorTest, ReplicatesAdoptedRecordsBeforeItConfirmsThem) {
  const std::vector<Frame> frames = SendHandoff();

  ASSERT_EQ(frames.size(), 2);
  EXPECT_EQ(frames[0].type, MessageType::kSpoolUpdate);
  wire::OpaqueReply reply;
  ASSERT_OK(ParseMessage(frames[1], reply));
  EXPECT_FALSE(reply.has_failed());

  can_adopt_ = false;
  ASSERT_OK(ParseMessage(SendHandoff().at(0), reply));
  EXPECT_TRUE(reply.has_failed());
}

}  // namespace
}  // namespace moeserve
