#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/open_transaction_testing.h"

namespace moeserve {
namespace {

class FinalUsageTest : public LedgerTest {
 protected:
  bool IsUsageFinal(Gateway& gateway, const Ownership& ownership) {
    return Find(gateway, ownership.request_id).value().is_usage_final;
  }

  void EndResumeWindow() {
    OpenTransaction(options_.url, "SELECT delete_content('0', 10)").Commit();
  }
};

TEST_F(FinalUsageTest, FailedRequestIsFinalAfterItsResumeWindow) {
  Gateway& gateway = AddGateway();
  const Ownership ownership = Accept(gateway);
  ASSERT_OK(Settle(gateway, ownership, 3, RequestStatus::kFailed));
  EXPECT_FALSE(IsUsageFinal(gateway, ownership));

  EndResumeWindow();

  EXPECT_TRUE(IsUsageFinal(gateway, ownership));
}

TEST_F(FinalUsageTest, EveryOwnerMustSettleEvenAfterTheResumeWindow) {
  Gateway& gateway = AddGateway();
  const Ownership first = Accept(gateway);
  const Ownership second =
      TakeOver(gateway, first.request_id).ownership.value();
  QueryInteger("SELECT 0, end_without_owner(streams) FROM streams");
  EndResumeWindow();

  for (const Ownership& ownership : {first, second}) {
    EXPECT_FALSE(IsUsageFinal(gateway, first));
    Settle(gateway, ownership, ownership.epoch, RequestStatus::kFailed)
        .IgnoreError();
  }

  EXPECT_TRUE(IsUsageFinal(gateway, first));
  EXPECT_EQ(GetUsage(gateway), GetExpectedUsage(2));
}

TEST_F(FinalUsageTest, ExitedOwnerIsFinalAfterTheReplayOfItsSpool) {
  Gateway& owner = AddGateway();
  const Ownership ownership = Accept(owner);
  const std::filesystem::path spool_directory = options_.spool_directory;
  options_.spool_directory += "-other";
  Gateway& other = AddGateway();
  owner.is_frozen = true;
  QueryInteger("SELECT 0, end_without_owner(streams) FROM streams");
  EndResumeWindow();
  owner.ledger->Checkpoint(ownership, MakeTokens(4));
  owner.ledger.reset();
  EXPECT_FALSE(IsUsageFinal(other, ownership));

  options_.spool_directory = spool_directory;
  AddGateway();

  EXPECT_TRUE(IsUsageFinal(other, ownership));
  EXPECT_EQ(GetUsage(other), GetExpectedUsage(4));
}

TEST_F(FinalUsageTest, ReplayIntoALedgerThatLacksTheRequestIsNotFinal) {
  Gateway& owner = AddGateway();
  const Ownership ownership = Accept(owner);
  const std::filesystem::path spool_directory = options_.spool_directory;
  options_.spool_directory += "-other";
  Gateway& other = AddGateway();
  owner.is_frozen = true;
  QueryInteger("SELECT 0, end_without_owner(streams) FROM streams");
  EndResumeWindow();
  owner.ledger->Checkpoint(ownership, MakeTokens(4));
  owner.ledger.reset();
  options_.spool_directory = spool_directory;
  OpenTransaction(options_.url,
                  "CREATE TABLE backup AS TABLE requests; DELETE FROM requests")
      .Commit();
  AddGateway().ledger.reset();
  OpenTransaction(options_.url, "INSERT INTO requests TABLE backup").Commit();

  EXPECT_FALSE(IsUsageFinal(other, ownership));

  AddGateway();
  EXPECT_TRUE(IsUsageFinal(other, ownership));
  EXPECT_EQ(GetUsage(other), GetExpectedUsage(4));
}

}  // namespace
}  // namespace moeserve
