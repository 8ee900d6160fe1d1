#include "storage/ledger/schema.h"

#include <future>

#include "storage/ledger/ledger_fixture_testing.h"

namespace moeserve {
namespace {

using absl::StatusCode;
using SchemaTest = LedgerTest;

TEST_F(SchemaTest, ConcurrentNodesMigrateOnce) {
  ASSERT_OK_AND_ASSIGN(options_.url, postgres_->CreateDatabase());
  std::vector<std::future<absl::Status>> results(8);
  for (auto& result : results) {
    result = std::async(std::launch::async,
                        [this] { return OpenLedger(options_.url).status(); });
  }
  for (auto& result : results) EXPECT_OK(result.get());
  EXPECT_EQ(QueryInteger("SELECT count(*) FROM leadership"), 1);
}

TEST_F(SchemaTest, RefusesANewerSchema) {
  QueryInteger("INSERT INTO migrations VALUES (999) RETURNING version");
  boost::asio::io_context event_loop;
  prometheus::Registry metrics;
  EXPECT_THAT(Ledger::Create(event_loop, options_, metrics, {}),
              HasError(StatusCode::kFailedPrecondition, "version 999"));
}

TEST_F(SchemaTest, AMalformedUrlIsNotQuoted) {
  const absl::Status status =
      OpenLedger("postgres//user:hunter2@host").status();
  EXPECT_THAT(status, HasError(StatusCode::kInvalidArgument, "ledger URL"));
  EXPECT_THAT(status.ToString(), testing::Not(testing::HasSubstr("hunter2")));
}

}  // namespace
}  // namespace moeserve
