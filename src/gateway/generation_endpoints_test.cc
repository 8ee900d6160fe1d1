#include <fmt/format.h>

#include <future>

#include "base/status_testing.h"
#include "gateway/gateway_fixture_testing.h"
#include "gateway/request_errors.h"

namespace moeserve {
namespace {

using testing::EndsWith;

using GenerationEndpointsTest = GatewayFixture;

constexpr char kNoStream[] = R"("stream":false)";

HttpHeaders MakeKeyHeaders() { return {{"idempotency-key", "key-1"}}; }

TEST_F(GenerationEndpointsTest, BillsBodyOnlyWhenAcknowledged) {
  for (const bool is_acknowledged : {true, false}) {
    FakeExchange& client =
        Send("POST", "/v1/completions", MakeBody(3, kNoStream));
    client.SetAcknowledgementLimit(is_acknowledged ? 1 : 0);
    WaitUntil([&] { return client.has_response(); });

    client.Disconnect();

    ExpectRecord(WaitForEnd(client).GetHeader("x-request-id"),
                 is_acknowledged ? "completed" : "failed",
                 is_acknowledged ? CountCalls(3) : 0);
  }
}

class CpuLimitTest : public GatewayFixture {
 protected:
  void SetMinCpuLimit(int64_t call_rate = 5000) {
    ASSERT_OK(PutTestTenant(
        ledger_url_, {.name = "tenant", .expert_calls_per_second = call_rate}));
    WaitUntil([&] {
      return ledger_->tenants()
                 ->FindByName("tenant")
                 ->expert_calls_per_second == call_rate;
    });
  }

  static std::string MakeArrayBody(const std::string& prompt,
                                   const std::string& fields) {
    return fmt::format(R"({{"max_tokens":1,"prompt":[{}],{}}})",
                       fmt::join(std::vector<std::string>(32, prompt), ","),
                       fields);
  }

  // Sends arrays of 32 prompts with `fields`.
  void ExpectRefusalAfterArrays(int array_count, const std::string& fields) {
    SetMinCpuLimit();
    const std::string body = MakeArrayBody("[1]", fields);
    for (int index = 0; index < array_count; ++index)
      Send("POST", "/v1/completions", body);

    const FakeExchange& last =
        WaitForEnd(Send("POST", "/v1/completions", body));

    EXPECT_EQ(WaitForEnd(clients_.front()).response().status, 200);
    EXPECT_THAT(last.response().body, testing::HasSubstr("limit of CPU time"));
  }
};

TEST_F(CpuLimitTest, CountsTheBiasesOfEachPrompt) {
  std::string fields = R"("logit_bias":{"0":-100)";
  for (int token = 1; token < 8100; ++token)
    fields += fmt::format(R"(,"{}":-100)", token);
  ExpectRefusalAfterArrays(1, fields + "}");
}

TEST_F(CpuLimitTest, CountsTheStopStringsOfEachPrompt) {
  const std::vector<std::string> stop_strings(16, std::string(256, 'x'));
  ExpectRefusalAfterArrays(
      40, fmt::format(R"("stop":["{}"])", fmt::join(stop_strings, R"(",")")));
}

TEST_F(CpuLimitTest, CountsTheCachedTokensOfEachPrompt) {
  SetMinCpuLimit(/*call_rate=*/1000);
  orchestrator_->cached_token_count = 4032;
  const std::string body = MakeArrayBody(
      fmt::format("[{}]", fmt::join(std::vector<int>(4033, 9), ",")),
      kNoStream);
  for (int index = 0; index < 14; ++index)
    Send("POST", "/v1/completions", body);
  for (FakeExchange& client : clients_) WaitForEnd(client);

  WaitForEnd(Send("POST", "/v1/completions", body));

  EXPECT_TRUE(std::ranges::any_of(clients_, [](const FakeExchange& client) {
    return client.response().body.find("cached prompt tokens") !=
           std::string::npos;
  }));
}

TEST_F(CpuLimitTest, CountsPromptsThatNeedNoModel) {
  SetMinCpuLimit();
  const std::string body =
      MakeArrayBody("[1]", R"("echo":true,"max_completion_tokens":0)");
  for (int index = 0; index < 60; ++index)
    Send("POST", "/v1/completions", body);

  EXPECT_THAT(WaitForEnd(clients_.back()).response().body,
              testing::HasSubstr("limit of CPU time"));
  EXPECT_EQ(WaitForEnd(clients_.front()).response().status, 200);
}

TEST_F(CpuLimitTest, ReservesTheCopiesOfAPromptUntilTheRequestEnds) {
  SetMinCpuLimit();
  const TenantId tenant_id = tenant_.tenant.id;
  FakeExchange& client =
      Send("POST", "/v1/completions",
           fmt::format(R"({{"prompt":[{}],"n":32,"echo":true,"logprobs":20}})",
                       fmt::join(std::vector<int>(4000, 9), ",")));

  WaitUntil([&] { return responders_->size() == 1; });

  EXPECT_TRUE(worker_.IsOverCpuLimit(tenant_id));
  EXPECT_FALSE(client.has_response());
  client.Disconnect();
  WaitForEnd(client);
  EXPECT_FALSE(worker_.IsOverCpuLimit(tenant_id));
}

TEST_F(CpuLimitTest, CountsStreamedRereadsAndRefusesResumes) {
  SetMinCpuLimit();
  const std::string id =
      WaitForEnd(StartStream(4000)).GetHeader("x-request-id");

  while (clients_.size() < 2000 && clients_.back().response().status == 200) {
    for (int index = 0; index < 50; ++index) Resume(id, -1);
    for (FakeExchange& client : clients_) WaitForEnd(client);
  }

  EXPECT_THAT(clients_.back().response().body,
              testing::HasSubstr("limit of CPU time"));
}

TEST_F(CpuLimitTest, CountsTheFormattingOfRereads) {
  SetMinCpuLimit();
  const std::string body = MakeBody(4000, R"("ignore_eos":true)");
  const auto is_refused = [](const FakeExchange& client) {
    return client.response().body.find("limit of CPU time") !=
           std::string::npos;
  };
  WaitForEnd(Send("POST", "/v1/completions", body, MakeKeyHeaders()));

  while (clients_.size() < 2000 && std::ranges::none_of(clients_, is_refused)) {
    for (int index = 0; index < 200; ++index)
      Send("POST", "/v1/completions", body, MakeKeyHeaders());
    for (FakeExchange& client : clients_) WaitForEnd(client);
  }

  EXPECT_TRUE(std::ranges::any_of(clients_, is_refused));
}

// 12 arrays are the calls of 8 s.
TEST_F(CpuLimitTest, AdmitsTheCachedTokensOfASmallQuota) {
  SetMinCpuLimit();
  orchestrator_->cached_token_count = 4032;
  const std::string body = MakeArrayBody(
      fmt::format("[{}]", fmt::join(std::vector<int>(4033, 9), ",")),
      kNoStream);

  for (int index = 0; index < 12; ++index) {
    ASSERT_EQ(
        WaitForEnd(Send("POST", "/v1/completions", body)).response().status,
        200);
  }
}

TEST_F(GenerationEndpointsTest, CountsUnacknowledgedResponseAsStream) {
  SetQuota(/*max_streams=*/1, kUnlimited);
  const auto count_free_slots = [this] {
    return quotas_.GetState(tenant_.tenant.id, 0, Clock::now())
        .remaining_streams;
  };
  for (const char* fields : {kNoStream, R"("stream":true)"}) {
    FakeExchange& client = Send("POST", "/v1/completions", MakeBody(3, fields));
    client.SetAcknowledgementLimit(0);
    WaitUntil([&] {
      return client.has_response() &&
             (!client.response().body.empty() || client.events().size() == 3);
    });

    WaitUntil([&] { return count_free_slots() == 0; });

    client.SetAcknowledgementLimit(FakeExchange::kNoLimit);
    WaitForEnd(client);
    EXPECT_EQ(count_free_slots(), 1);
  }
}

TEST_F(GenerationEndpointsTest, ReadsLateAcknowledgementsBeforeItRefuses) {
  SetQuota(/*max_streams=*/1, kUnlimited);
  for (const char* fields : {kNoStream, R"("stream":true)"}) {
    FakeExchange& client = Send("POST", "/v1/completions", MakeBody(3, fields));
    client.SetAcknowledgementLimit(0);
    WaitUntil([&] {
      return client.has_response() &&
             (!client.response().body.empty() || client.events().size() == 3) &&
             !quotas_.ListStreamCounts().empty();
    });
    EXPECT_EQ(WaitForEnd(StartStream(1)).response().status, 429);

    client.SetAcknowledgementLimit(FakeExchange::kNoLimit);  // Raises no event.
    FakeExchange& next = StartStream(1);

    EXPECT_EQ(WaitForEnd(next).response().status, 200);
    ExpectRecord(WaitForEnd(client).GetHeader("x-request-id"), "completed",
                 CountCalls(3));
  }
}

TEST_F(GenerationEndpointsTest, InterruptionResetsUnacknowledgedBody) {
  FakeExchange& client =
      Send("POST", "/v1/completions", MakeBody(3, kNoStream));
  client.SetAcknowledgementLimit(0);
  WaitUntil([&] { return client.has_response(); });

  responders_->InterruptAll(MakeUnavailableError("test_code", "interrupted"),
                            /*should_wait_for_ledger=*/true);

  EXPECT_FALSE(WaitForEnd(client).IsConnected());
  ExpectRecord(client.GetHeader("x-request-id"), "failed", 0);
}

TEST_F(GenerationEndpointsTest, FreesConnectionWhileSettlementWaits) {
  FakeExchange& client =
      Send("POST", "/v1/completions", MakeBody(3, kNoStream));
  client.SetAcknowledgementLimit(0);
  WaitUntil([&] { return client.has_response(); });
  GetPostgres()->Freeze();

  const TimePoint start_time = Clock::now();
  client.SetAcknowledgementLimit(1);

  WaitForEnd(client);
  EXPECT_GE(Clock::now() - start_time, std::chrono::milliseconds(600));
  EXPECT_EQ(responders_->size(), 1);
  GetPostgres()->Unfreeze();
  WaitUntil([this] { return responders_->size() == 0; });
  ExpectRecord(client.GetHeader("x-request-id"), "completed", CountCalls(3));
}

TEST_F(GenerationEndpointsTest, RecordsEachPromptOfBatchOnce) {
  const std::string body = R"({"prompt":[[1,900],[1,901,902]],"max_tokens":2})";
  const FakeExchange& client =
      WaitForEnd(Send("POST", "/v1/completions", body, MakeKeyHeaders()));

  const FakeExchange& repeat =
      WaitForEnd(Send("POST", "/v1/completions", body, MakeKeyHeaders()));

  EXPECT_EQ(repeat.response().body, client.response().body);
  const FakeExchange& usage = WaitForEnd(Send("GET", "/v1/usage"));
  EXPECT_EQ(usage.GetBodyField("/requests"), 2);
  EXPECT_EQ(usage.GetBodyField("/expert_calls"),
            client.GetBodyField("/usage/expert_calls"));
}

TEST_F(GenerationEndpointsTest, ConcurrentRepeatsAllCompleteAndAreBilledOnce) {
  orchestrator_->SetTokenLimit(3);
  std::vector<FakeExchange*> clients(4);
  for (FakeExchange*& client : clients)
    client = &StartStream(8, MakeKeyHeaders());
  WaitUntil([this] { return metrics_.resumed_requests.Value() >= 3; });

  orchestrator_->SetTokenLimit(8);

  for (FakeExchange* client : clients) {
    EXPECT_THAT(WaitForEnd(*client).terminal_events(), EndsWith("[DONE]\n\n"));
    EXPECT_EQ(client->events().size(), 8);
    EXPECT_EQ(client->events(), clients[0]->events());
    EXPECT_EQ(client->GetHeader("x-seed"), clients[0]->GetHeader("x-seed"));
  }
  EXPECT_EQ(GetRecordCount(), 1);
  ExpectRecord(clients[0]->GetHeader("x-request-id"), "completed",
               CountCalls(8));
}

TEST_F(GenerationEndpointsTest, RejectsIdempotencyKeyWithAnotherBody) {
  WaitForEnd(StartStream(2, MakeKeyHeaders()));

  const FakeExchange& client = WaitForEnd(StartStream(3, MakeKeyHeaders()));

  EXPECT_EQ(client.GetBodyField("/error/code"), "idempotency_key_reused");
  EXPECT_EQ(client.GetHeader("x-should-retry"), "false");
}

TEST_F(GenerationEndpointsTest, RefusesOverQuotaBeforeParsing) {
  SetQuota(1, kUnlimited);
  FakeExchange& running = StartStream(2);

  const FakeExchange& refused = Send("POST", "/v1/completions", "not JSON");

  ASSERT_TRUE(refused.is_released());
  EXPECT_EQ(refused.response().status, 429);
  WaitForEnd(running);
  EXPECT_EQ(WaitForEnd(StartStream(2)).response().status, 200);
}

TEST_F(GenerationEndpointsTest, WaitsForPeersBeyondItsShareOfTheQuota) {
  SetQuota(4, kUnlimited);
  quotas_.SetGateways(4, 4);
  FakeExchange& within_share = StartStream(2);
  FakeExchange& admitted = StartStream(2);
  FakeExchange& refused = Resume("cmpl-unknown", 0);
  ASSERT_THAT(quotas_.ListStreamCounts(),
              testing::ElementsAre(QuotaReport{tenant_.tenant.id, 1, 0}));

  quotas_.StartSync();
  quotas_.ApplyReport(1, {tenant_.tenant.id, 2, 0}, Clock::now());
  quotas_.FinishSync();

  EXPECT_EQ(WaitForEnd(within_share).response().status, 200);
  EXPECT_EQ(WaitForEnd(admitted).response().status, 200);
  EXPECT_EQ(WaitForEnd(refused).response().status, 429);
}

TEST_F(GenerationEndpointsTest, MarksRequestsOfFloodingTenant) {
  SetQuota(1, kUnlimited);
  FakeExchange& running = StartStream(2);
  for (int index = 0; index < 100; ++index) StartStream(2);
  WaitForEnd(running);

  WaitForEnd(StartStream(2));

  ASSERT_EQ(orchestrator_->starts.size(), 2);
  EXPECT_FALSE(orchestrator_->starts[0].is_tenant_flooding());
  EXPECT_TRUE(orchestrator_->starts[1].is_tenant_flooding());
}

TEST_F(GenerationEndpointsTest, ChargesQuotaOnlyForWorkThatWasDone) {
  orchestrator_->SetTokenLimit(4);
  orchestrator_->cached_token_count = 2;
  FakeExchange& abandoned = StartStream(2000);
  WaitForEvents(abandoned, 4);
  abandoned.Disconnect();
  orchestrator_->is_refusing = true;
  WaitForEnd(StartStream(2000));
  WaitForEnd(Send("POST", "/v1/completions", "{}"));
  WaitForEnd(Resume("cmpl-unknown", 0));

  EXPECT_THAT(quotas_.TakeReports(),
              testing::ElementsAre(
                  QuotaReport{tenant_.tenant.id, 0, CountCalls(4, 2)}));
}

TEST_F(GenerationEndpointsTest, HidesRequestsAndKeysOfOtherTenants) {
  const std::string id =
      WaitForEnd(StartStream(2, MakeKeyHeaders())).GetHeader("x-request-id");
  ASSERT_OK_AND_ASSIGN(tenant_, PutTestTenant(ledger_url_, {.name = "other"}));
  WaitUntil([this] { return ledger_->tenants()->tenants().size() == 2; });

  EXPECT_EQ(WaitForEnd(Send("GET", "/v1/requests/" + id)).response().status,
            404);
  EXPECT_EQ(WaitForEnd(Send("POST", "/v1/requests/" + id + "/cancel"))
                .response()
                .status,
            404);
  EXPECT_EQ(WaitForEnd(Resume(id, 0)).response().status, 404);
  EXPECT_NE(
      WaitForEnd(StartStream(2, MakeKeyHeaders())).GetHeader("x-request-id"),
      id);
}

TEST_F(GenerationEndpointsTest, RefusesLargeBodiesBeyondTenantQueueShare) {
  const std::string body = MakeBody(1, kNoStream + std::string(2 << 20, ' '));
  FakeExchange& first = Send("POST", "/v1/completions", body);
  Send("POST", "/v1/completions", body);

  EXPECT_EQ(Send("POST", "/v1/completions", body).response().status, 503);

  EXPECT_EQ(WaitForEnd(first).response().status, 200);
  EXPECT_EQ(WaitForEnd(Send("POST", "/v1/completions", body)).response().status,
            200);
}

TEST_F(GenerationEndpointsTest, DecodesReferencedAnswerWithinTenantQueueShare) {
  const FakeExchange& first = WaitForEnd(Send(
      "POST", "/v1/responses", R"({"input":"hi","max_output_tokens":500})"));
  const std::string body =
      R"({"max_output_tokens":1,"input":[{"type":"item_reference","id":"msg_)" +
      first.GetHeader("x-request-id") +
      R"("},{"role":"user","content":"more"}]})";
  std::promise<void> release;
  bool is_queue_empty = false;
  worker_.Submit(
      {.tenant = tenant_.tenant,
       .body_size = 8 << 20,
       .work = [future = release.get_future().share()] { future.wait(); },
       .on_done =
           [&] {
             is_queue_empty = true;
             return Duration::zero();
           }});

  EXPECT_EQ(WaitForEnd(Send("POST", "/v1/responses", body)).response().status,
            503);

  release.set_value();
  WaitUntil([&] { return is_queue_empty; });
  EXPECT_EQ(WaitForEnd(Send("POST", "/v1/responses", body)).response().status,
            200);
}

}  // namespace
}  // namespace moeserve
