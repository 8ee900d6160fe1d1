#include "storage/ledger/spool_adopter.h"

#include <algorithm>
#include <filesystem>

#include "storage/ledger/ledger_fixture_testing.h"

namespace moeserve {
namespace {

class SpoolAdopterTest : public LedgerTest {
 protected:
  // Returns the records that `gateway` would send to a new replica.
  static std::string CopySpool(Gateway& gateway) {
    SpoolChangeLog& change_log = gateway.ledger->spool_change_log();
    change_log.ResetReplica(0);
    std::string bytes;
    for (const SpoolChange& change :
         change_log.TakeChanges(0, /*should_include_writes=*/true)) {
      bytes.append(change.record->data(), kSpoolRecordSize);
    }
    return bytes;
  }

  static std::string MakeUnknownRecords(int record_count) {
    std::string bytes;
    for (int index = 0; index < record_count; ++index) {
      const EncodedSpoolRecord record =
          EncodeSpoolRecord({"unknown-" + std::to_string(index), 1, 1, 5});
      bytes.append(record.data(), record.size());
    }
    return bytes;
  }

  bool WaitForEmptySpool(Gateway& gateway) {
    return RunUntil([&] { return CopySpool(gateway).empty(); });
  }
};

TEST_F(SpoolAdopterTest, BillsTheNewestCopyOnceAlthoughItsOwnerIsAlive) {
  Gateway& owner = AddGateway();
  Gateway& adopter = AddGateway();
  const Ownership ownership = Accept(owner);
  owner.is_frozen = true;
  postgres_->Kill();
  owner.ledger->Checkpoint(ownership, MakeTokens(3));
  const std::string old_copy = CopySpool(owner);
  std::optional<absl::StatusOr<Outcome>> outcome;
  owner.ledger->Settle(ownership, MakeTokens(7), {},
                       [&](const auto& result) { outcome = result; });
  const std::string new_copy = CopySpool(owner);

  for (const std::string& copy : {old_copy, new_copy, new_copy, old_copy}) {
    EXPECT_TRUE(adopter.ledger->AdoptSpoolRecords(copy));
    EXPECT_TRUE(owner.ledger->AdoptSpoolRecords(copy));
  }

  EXPECT_EQ(CopySpool(adopter), new_copy);
  EXPECT_EQ(CopySpool(owner), new_copy);
  EXPECT_TRUE(RunUntil([&] { return adopter.ledger->IsCommitStalled(); }));
  ASSERT_OK(postgres_->Restart());
  ASSERT_TRUE(WaitForEmptySpool(adopter));
  EXPECT_EQ(GetUsage(adopter), GetExpectedUsage(7));
  owner.is_frozen = false;
  ASSERT_TRUE(RunUntil([&] { return outcome.has_value(); }));
  ASSERT_OK(*outcome);
  EXPECT_EQ((*outcome)->usage, GetExpectedUsage(7));
  EXPECT_EQ(GetUsage(adopter), GetExpectedUsage(7));
  EXPECT_EQ(Find(adopter, ownership.request_id)->tokens, MakeTokens(7));
}

TEST_F(SpoolAdopterTest, UsesHalfOfTheSpoolAndKeepsUnknownRecordsInAFile) {
  options_.spool_slot_count = 8;
  Gateway& gateway = AddGateway();

  EXPECT_FALSE(gateway.ledger->AdoptSpoolRecords(MakeUnknownRecords(5)));
  EXPECT_EQ(CopySpool(gateway), "");
  EXPECT_TRUE(gateway.ledger->AdoptSpoolRecords(MakeUnknownRecords(4)));

  ASSERT_TRUE(WaitForEmptySpool(gateway));
  EXPECT_EQ(GetUsage(gateway), Usage());
  std::vector<uintmax_t> file_sizes;
  for (const auto& entry :
       std::filesystem::directory_iterator(options_.spool_directory)) {
    file_sizes.push_back(entry.file_size());
  }
  EXPECT_EQ(std::ranges::count(file_sizes, 4 * kSpoolRecordSize), 1);
}

}  // namespace
}  // namespace moeserve
