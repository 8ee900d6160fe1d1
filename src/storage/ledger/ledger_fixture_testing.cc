#include "storage/ledger/ledger_fixture_testing.h"

#include <ctime>
#include <numeric>

#include "base/status_macros.h"
#include "storage/ledger/maintenance.h"
#include "storage/ledger/request_store.h"
#include "storage/ledger/retention_store.h"
#include "storage/ledger/schema.h"

namespace moeserve {
namespace {

template <typename Value>
Value GetValue(const absl::StatusOr<Value>& result) {
  EXPECT_OK(result);
  return result.value_or(Value());
}

}  // namespace

std::vector<TokenId> MakeTokens(int token_count) {
  std::vector<TokenId> tokens(token_count);
  std::iota(tokens.begin(), tokens.end(), 100);
  return tokens;
}

void ReportTokens(postgres::Connection& connection, const std::string& id,
                  int token_count) {
  const std::vector<TokenId> tokens = MakeTokens(token_count);
  wire::RequestProgress item;
  item.set_request_id(id);
  item.set_epoch(1);
  item.mutable_tokens()->Add(tokens.begin(), tokens.end());
  item.set_status("failed");
  item.set_error_code("code");
  ASSERT_OK(RecordProgress(connection, {&item, 1}));
}

absl::StatusOr<bool> RunMaintenance(postgres::Connection& connection,
                                    const LedgerOptions& options) {
  ASSIGN_OR_RETURN(const RetentionPolicy policy,
                   ResolveRetentionFlags(connection, options));
  bool has_more_work = false;
  for (const std::string_view step : kMaintenanceSteps) {
    ASSIGN_OR_RETURN(
        const bool has_step_work,
        RunMaintenanceStep(connection, step, options.lease_duration, policy));
    has_more_work |= has_step_work;
  }
  return has_more_work;
}

Usage GetExpectedUsage(int token_count) {
  return {.requests = 1,
          .prompt_tokens = 10,
          .cached_tokens = 3,
          .completion_tokens = token_count,
          .expert_calls = token_count == 0
                              ? 0
                              : 4 * (23 * (10 - 3 - 1) + 24 * token_count)};
}

void LedgerTest::SetUpTestSuite() {
  ASSERT_OK_AND_ASSIGN(postgres_, TestPostgres::Create());
}

void LedgerTest::SetUp() {
  ASSERT_NE(postgres_, nullptr);
  options_.timeout = options_.settlement_timeout = std::chrono::seconds(30);
  options_.spool_directory = temporary_directory_.path() / "spool";
  ASSERT_OK_AND_ASSIGN(options_.url, postgres_->CreateDatabase());
  const PutTenantResult created =
      GetValue(PutTestTenant(options_.url, {.name = "a"}));
  tenant_id_ = created.tenant.id;
  key_id_ = GetApiKeyId(created.api_key.value_or(""));
}

LedgerTest::Gateway& LedgerTest::AddGateway(Ledger::Relay relay) {
  Gateway& gateway = *gateways_.emplace_back(std::make_unique<Gateway>());
  const auto on_notice = [&gateway](const Ownership&, OwnerNotice notice) {
    gateway.notices.push_back(notice);
  };
  gateway.ledger =
      CreateLedger(gateway.event_loop,
                   {.on_owner_notice = on_notice, .relay = std::move(relay)});
  return gateway;
}

std::unique_ptr<Ledger> LedgerTest::CreateLedger(
    boost::asio::io_context& event_loop, Ledger::Listener listener) {
  return Ledger::Create(event_loop, options_, metrics_, std::move(listener))
      .value();
}

bool LedgerTest::RunUntil(const std::function<bool()>& condition) {
  const TimePoint deadline = Clock::now() + std::chrono::seconds(60);
  while (!condition()) {
    if (Clock::now() > deadline) return false;
    for (const auto& gateway : gateways_) {
      if (gateway->is_frozen) continue;
      gateway->event_loop.run_for(std::chrono::milliseconds(1));
    }
  }
  return true;
}

NewRequest LedgerTest::MakeRequest() const {
  return {.id = GenerateRequestId("cmpl-"),
          .tenant_id = tenant_id_,
          .created_time = std::time(nullptr),
          .body_hash = "hash",
          .seed = -7,
          .model_fingerprint = ~uint64_t{1},
          .rates = {92, 96},
          .prompt_token_count = 10,
          .cached_token_count = 3,
          .payload = std::string("\0\xff payload", 10)};
}

Ownership LedgerTest::Accept(Gateway& gateway, const NewRequest& request) {
  RunUntil([&] { return gateway.ledger->IsAvailable(); });
  const Claim claim = GetValue(Call<Claim>(gateway, &Ledger::Accept, request));
  EXPECT_TRUE(claim.ownership.has_value());
  return claim.ownership.value_or(Ownership());
}

void LedgerTest::CommitCheckpoint(Gateway& gateway, const Ownership& ownership,
                                  int token_count) {
  gateway.ledger->Checkpoint(ownership, MakeTokens(token_count));
  EXPECT_TRUE(RunUntil([&] { return !gateway.ledger->HasPendingWrites(); }));
}

Claim LedgerTest::TakeOver(Gateway& gateway, const std::string& id) {
  RunUntil([&] { return gateway.ledger->IsAvailable(); });
  return GetValue(TryTakeOver(gateway, id));
}

absl::StatusOr<Claim> LedgerTest::TryTakeOver(Gateway& gateway,
                                              const std::string& id) {
  return Call<Claim>(gateway, [&](Ledger& ledger, auto callback) {
    ledger.TakeOver(tenant_id_, id, key_id_, callback);
  });
}

PeriodUsage LedgerTest::GetUsage(Gateway& gateway, Period period) {
  return GetValue(
      Call<PeriodUsage>(gateway, &Ledger::GetUsage, tenant_id_, period));
}

int64_t LedgerTest::QueryInteger(const std::string& statement) const {
  const auto result = OpenLedger(options_.url).value().Execute(statement);
  EXPECT_OK(result);
  return result.ok() ? result->GetRow(0).ReadInteger() : -1;
}

absl::StatusOr<RequestRecord> LedgerTest::Find(Gateway& gateway,
                                               const std::string& id) {
  return Call<RequestRecord>(
      gateway, &Ledger::FindRequest,
      RequestQuery{.tenant_id = tenant_id_, .id = id, .include_payload = true});
}

absl::StatusOr<Outcome> LedgerTest::Settle(Gateway& gateway,
                                           const Ownership& ownership,
                                           int token_count,
                                           RequestStatus status) {
  return Call<Outcome>(gateway, &Ledger::Settle, ownership,
                       MakeTokens(token_count),
                       Settlement{status, {"code", "message"}});
}

bool LedgerTest::WaitForStatus(Gateway& gateway, const std::string& id,
                               RequestStatus status) {
  return RunUntil([&] {
    const auto record = Find(gateway, id);
    return record.ok() && record->status == status;
  });
}

}  // namespace moeserve
