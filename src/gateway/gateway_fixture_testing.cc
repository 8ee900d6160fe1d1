#include "gateway/gateway_fixture_testing.h"

#include <fmt/format.h>

#include <utility>

#include "base/status_testing.h"
#include "gateway/quota_responses.h"
#include "gateway/record_routes.h"
#include "model/text/tokenizer_testing.h"

namespace moeserve {
namespace {

const ModelConfig& GetConfig() {
  static const ModelConfig config{.name = "moe-test",
                                  .layer_count = 24,
                                  .vocabulary_size = 8192,
                                  .context_length = 4096,
                                  .bos_token = kBosToken,
                                  .eos_token = kEosToken,
                                  .fingerprint = 42};
  return config;
}

}  // namespace

std::unique_ptr<TestPostgres>& GatewayFixture::GetPostgres() {
  static std::unique_ptr<TestPostgres> postgres;
  return postgres;
}

void GatewayFixture::SetUpTestSuite() {
  ASSERT_OK_AND_ASSIGN(GetPostgres(), TestPostgres::Create());
}

void GatewayFixture::SetUp() {
  ASSERT_OK_AND_ASSIGN(ledger_url_, GetPostgres()->CreateDatabase());
  ASSERT_OK_AND_ASSIGN(tenant_, PutTestTenant(ledger_url_, {.name = "tenant"}));
  ASSERT_OK_AND_ASSIGN(
      ledger_,
      Ledger::Create(event_loop_,
                     {.url = ledger_url_,
                      .spool_directory = spool_directory_.path(),
                      .settlement_timeout = std::chrono::seconds(5)},
                     registry_,
                     {.on_owner_notice = [this](const Ownership& ownership,
                                                OwnerNotice notice) {
                       DeliverOwnerNotice(*context_, ownership, notice);
                     }}));
  context_.emplace(
      RequestContext{event_loop_,
                     GetConfig(),
                     GetTestTokenizer(),
                     *ledger_,
                     fleet_.pool(),
                     quotas_,
                     metrics_,
                     {.vocabulary_size = GetConfig().vocabulary_size}});
  responders_.emplace(*context_);
  endpoints_.emplace(*context_, worker_, *responders_,
                     [](TenantId) { return std::nullopt; });
  router_.emplace(*ledger_, "admin-key");
  endpoints_->AddRoutes(*router_);
  AddRecordRoutes(*router_, *ledger_, worker_);
  WaitUntil([this] { return ledger_->IsAvailable() && ledger_->tenants(); });
}

std::string GatewayFixture::MakeBody(int max_tokens,
                                     const std::string& fields) {
  return fmt::format(R"({{"prompt":[1,900,901,902,903],"max_tokens":{},{}}})",
                     max_tokens, fields);
}

int64_t GatewayFixture::CountCalls(int token_count, int cached_token_count) {
  return GetBillingRates(GetConfig())
      .CountCalls(kPromptTokenCount, cached_token_count, token_count);
}

FakeExchange& GatewayFixture::Send(const std::string& method,
                                   const std::string& target,
                                   const std::string& body,
                                   HttpHeaders headers) {
  headers.emplace_back("authorization", "Bearer " + *tenant_.api_key);
  FakeExchange& client = clients_.emplace_back();
  router_->Dispatch({method, target, std::move(headers), body},
                    std::shared_ptr<FakeExchange>(
                        &client, std::mem_fn(&FakeExchange::Release)));
  return client;
}

FakeExchange& GatewayFixture::StartStream(int max_tokens, HttpHeaders headers) {
  return Send("POST", "/v1/completions",
              MakeBody(max_tokens, R"("stream":true)"), std::move(headers));
}

FakeExchange& GatewayFixture::Resume(const std::string& id,
                                     int starting_after) {
  return Send("GET", fmt::format("/v1/requests/{}/stream?starting_after={}", id,
                                 starting_after));
}

void GatewayFixture::WaitUntil(absl::FunctionRef<bool()> condition) {
  ASSERT_TRUE(RunUntil(event_loop_, [&] {
    for (FakeExchange& client : clients_) client.Poll();
    return condition();
  }));
}

void GatewayFixture::WaitForEvents(const FakeExchange& client,
                                   size_t event_count) {
  WaitUntil([&] { return client.events().size() >= event_count; });
}

FakeExchange& GatewayFixture::WaitForEnd(FakeExchange& client) {
  WaitUntil([&] { return client.is_released(); });
  return client;
}

void GatewayFixture::ExpectRecord(const std::string& id, const char* status,
                                  int64_t expert_calls) {
  // A body's exchange is released before its settlement if the ledger is slow.
  WaitUntil([this] { return !ledger_->HasPendingWrites(); });
  const FakeExchange& client = WaitForEnd(Send("GET", "/v1/requests/" + id));
  EXPECT_EQ(client.GetBodyField("/status"), status);
  EXPECT_EQ(client.GetBodyField("/usage/expert_calls"), expert_calls);
}

int64_t GatewayFixture::GetRecordCount() {
  return WaitForEnd(Send("GET", "/v1/requests"))
      .GetBodyField("/data")
      .as_array()
      .size();
}

void GatewayFixture::SetQuota(int64_t max_streams,
                              int64_t expert_calls_per_second) {
  quotas_.SetLimits(
      tenant_.tenant.id,
      GetQuotaLimits({.max_streams = max_streams,
                      .expert_calls_per_second = expert_calls_per_second}),
      Clock::now());
}

}  // namespace moeserve
