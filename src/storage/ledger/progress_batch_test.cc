// The batches of record_progress(), whose plain items share their statements.

#include <future>

#include "storage/ledger/ledger_fixture_testing.h"
#include "storage/ledger/open_transaction_testing.h"
#include "storage/ledger/owner_call.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

class ProgressBatchTest : public LedgerTest {
 protected:
  // Has the tokens [start, end). It is a checkpoint if `status` is empty.
  static wire::RequestProgress MakeItem(const Ownership& ownership, int start,
                                        int end,
                                        const std::string& status = "") {
    const std::vector<TokenId> tokens = MakeTokens(end);
    wire::RequestProgress item;
    item.set_request_id(ownership.request_id);
    item.set_epoch(ownership.epoch);
    item.set_start_position(start);
    item.mutable_tokens()->Add(tokens.begin() + start, tokens.end());
    if (!status.empty()) item.set_status(status);
    item.set_error_code("code");
    return item;
  }

  // Returns the status, tokens and error code of each item's result.
  std::vector<std::string> WriteItems(
      const std::vector<wire::RequestProgress>& items) const {
    postgres::Connection connection = OpenLedger(options_.url).value();
    const auto claims = RecordProgress(connection, items).value();
    std::vector<std::string> results(claims.size());
    for (size_t index = 0; index < claims.size(); ++index) {
      if (!claims[index]) continue;
      const RequestRecord& record = claims[index]->record;
      EXPECT_EQ(record.id, items[index].request_id());
      results[index] = std::string(GetStatusName(record.status)) + "," +
                       std::to_string(record.usage.completion_tokens) + "," +
                       record.error.code;
    }
    return results;
  }

  bool WaitForBlockedTransaction() {
    return RunUntil([&] {
      return QueryInteger(
                 "SELECT count(*) FROM pg_locks WHERE NOT granted "
                 "AND locktype = 'transactionid'") > 0;
    });
  }
};

TEST_F(ProgressBatchTest, ReplyShowsWhetherTheLeaseHasANotice) {
  Gateway& gateway = AddGateway();
  const Ownership ownership = Accept(gateway);
  ASSERT_OK_AND_ASSIGN(auto connection, OpenLedger(options_.url));
  ASSERT_OK(connection.ExecuteScript(
      "INSERT INTO notices (lease_id, request_id, epoch, is_superseded) "
      "VALUES (1, 'id', 1, false)"));
  wire::OwnerCall call;
  *call.add_progress() = MakeItem(ownership, 0, 2);

  RowLockFilter lock_filter;
  for (const LeaseId lease_id : {1, 2}) {
    call.set_lease_id(lease_id);
    ASSERT_OK_AND_ASSIGN(const auto reply,
                         ExecuteOwnerCall(connection, lock_filter, call));
    EXPECT_EQ(reply.has_no_notice(), lease_id == 2);
    EXPECT_TRUE(reply.settled().empty());
  }
}

TEST_F(ProgressBatchTest, MixedBatchAndItsRepeatBillEachTokenOnce) {
  Gateway& gateway = AddGateway();
  std::vector<Ownership> owners(7);
  for (Ownership& ownership : owners) ownership = Accept(gateway);
  const Ownership resumer = *TakeOver(gateway, owners[3].request_id).ownership;
  QueryInteger("UPDATE streams SET is_cancel_requested = true WHERE id = '" +
               owners[4].request_id + "' RETURNING 1");
  const std::vector<wire::RequestProgress> items = {
      MakeItem(owners[6], 0, 2),
      MakeItem(owners[6], 2, 4, "completed"),
      MakeItem(owners[5], 3, 5, "completed"),  // Leaves a gap.
      MakeItem(owners[4], 0, 6, "failed"),
      MakeItem(resumer, 0, 7, "completed"),
      MakeItem(owners[3], 0, 8, "failed"),
      MakeItem(owners[2], 0, 9, "failed"),
      MakeItem(owners[1], 0, 10),
      MakeItem(owners[0], 0, 11, "completed")};

  for (int repeat = 0; repeat < 2; ++repeat) {
    EXPECT_THAT(WriteItems(items),
                testing::ElementsAre("", "completed,4,", "completed,5,",
                                     "cancelled,6,", "completed,8,", "",
                                     "failed,9,code", "", "completed,11,"));
    const PeriodUsage usage = GetUsage(gateway);
    EXPECT_EQ(usage.requests, 6);
    EXPECT_EQ(usage.completion_tokens, 4 + 5 + 6 + 8 + 9 + 11);
    EXPECT_EQ(Find(gateway, owners[1].request_id)->tokens, MakeTokens(10));
  }
}

TEST_F(ProgressBatchTest, SettlementThatWaitsForATakeoverIsSuperseded) {
  Gateway& gateway = AddGateway();
  const Ownership ownership = Accept(gateway);
  OpenTransaction takeover(options_.url, "UPDATE streams SET epoch = 2");
  auto results = std::async(std::launch::async, [&] {
    return WriteItems({MakeItem(ownership, 0, 5, "failed")});
  });
  EXPECT_TRUE(WaitForBlockedTransaction());

  takeover.Commit();

  EXPECT_THAT(results.get(), testing::ElementsAre(""));
  ASSERT_OK_AND_ASSIGN(const auto record, Find(gateway, ownership.request_id));
  EXPECT_EQ(record.status, RequestStatus::kRunning);
  EXPECT_EQ(record.tokens, MakeTokens(5));
}

TEST_F(ProgressBatchTest, LocksPlainAndOtherItemsInTheOrderOfIds) {
  Gateway& gateway = AddGateway();
  std::vector<Ownership> owners(4);
  for (Ownership& ownership : owners) ownership = Accept(gateway);
  std::ranges::sort(owners, {}, &Ownership::request_id);
  OpenTransaction blocker(options_.url, "SELECT FROM streams WHERE id = '" +
                                            owners[2].request_id +
                                            "' FOR UPDATE");
  auto results = std::async(std::launch::async, [&] {
    return WriteItems({MakeItem(owners[3], 0, 1), MakeItem(owners[2], 0, 1),
                       MakeItem(owners[1], 4, 5), MakeItem(owners[0], 0, 1)});
  });
  EXPECT_TRUE(WaitForBlockedTransaction());

  EXPECT_EQ(
      QueryInteger("SELECT (array_agg(id) = ARRAY['" + owners[3].request_id +
                   "'])::integer FROM (SELECT id FROM streams FOR UPDATE "
                   "SKIP LOCKED) AS unlocked"),
      1);

  blocker.Commit();
  results.get();
}

}  // namespace
}  // namespace moeserve
