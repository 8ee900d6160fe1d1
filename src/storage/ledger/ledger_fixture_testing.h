#ifndef MOESERVE_STORAGE_LEDGER_LEDGER_FIXTURE_TESTING_H_
#define MOESERVE_STORAGE_LEDGER_LEDGER_FIXTURE_TESTING_H_

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/status_testing.h"
#include "base/temporary_directory_testing.h"
#include "storage/ledger/ledger.h"
#include "storage/ledger/postgres_testing.h"
#include "storage/postgres/connection.h"

namespace moeserve {

// Returns the tokens 100, 101, ...
std::vector<TokenId> MakeTokens(int token_count);

// Settles the request `id` as failed with the error code "code", under epoch 1.
void ReportTokens(postgres::Connection& connection, const std::string& id,
                  int token_count);

// Runs each step of maintenance once. Returns true if work remains.
absl::StatusOr<bool> RunMaintenance(postgres::Connection& connection,
                                    const LedgerOptions& options);

// Returns the usage of a request from LedgerTest::MakeRequest().
Usage GetExpectedUsage(int token_count);

// Gives each test an empty database with one tenant.
class LedgerTest : public testing::Test {
 protected:
  // A Ledger on its own event loop, which stands for one gateway.
  struct Gateway {
    boost::asio::io_context event_loop;
    std::unique_ptr<Ledger> ledger;
    std::vector<OwnerNotice> notices;
    bool is_frozen = false;  // RunUntil() then skips its event loop.
  };

  static void SetUpTestSuite();
  static void TearDownTestSuite() { postgres_.reset(); }
  void SetUp() override;

  Gateway& AddGateway(Ledger::Relay relay = nullptr);
  virtual std::unique_ptr<Ledger> CreateLedger(
      boost::asio::io_context& event_loop, Ledger::Listener listener);

  // Runs the event loops. Returns false if `condition` stays false for 60 s.
  bool RunUntil(const std::function<bool()>& condition);

  // Calls a method of Ledger and waits for its callback.
  template <typename Value, typename... Arguments>
  absl::StatusOr<Value> Call(Gateway& gateway, auto method,
                             Arguments... arguments) {
    std::optional<absl::StatusOr<Value>> result;
    std::invoke(
        method, *gateway.ledger, arguments...,
        [&](absl::StatusOr<Value> value) { result = std::move(value); });
    RunUntil([&] { return result.has_value(); });
    return result.value_or(absl::DeadlineExceededError("no callback"));
  }

  NewRequest MakeRequest() const;

  // These add a test failure on an error.
  Ownership Accept(Gateway& gateway, const NewRequest& request);
  Ownership Accept(Gateway& gateway) { return Accept(gateway, MakeRequest()); }
  void CommitCheckpoint(Gateway& gateway, const Ownership& ownership,
                        int token_count);
  Claim TakeOver(Gateway& gateway, const std::string& id);
  PeriodUsage GetUsage(Gateway& gateway, Period period = {});
  int64_t QueryInteger(const std::string& statement) const;

  absl::StatusOr<Claim> TryTakeOver(Gateway& gateway, const std::string& id);
  absl::StatusOr<RequestRecord> Find(Gateway& gateway, const std::string& id);
  absl::StatusOr<Outcome> Settle(
      Gateway& gateway, const Ownership& ownership, int token_count,
      RequestStatus status = RequestStatus::kCompleted);
  bool WaitForStatus(Gateway& gateway, const std::string& id,
                     RequestStatus status);

  static inline std::unique_ptr<TestPostgres> postgres_;
  LedgerOptions options_;
  TenantId tenant_id_ = 0;
  std::string key_id_;

 private:
  TemporaryDirectory temporary_directory_;
  prometheus::Registry metrics_;
  std::vector<std::unique_ptr<Gateway>> gateways_;
};

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_LEDGER_FIXTURE_TESTING_H_
