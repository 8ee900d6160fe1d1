#include <fmt/format.h>

#include <boost/json/parse.hpp>

#include "gateway/gateway_fixture_testing.h"
#include "gmock/gmock.h"

namespace moeserve {
namespace {

class LargeResponseTest : public GatewayFixture {
 protected:
  static constexpr size_t kPieceSize = 1000;

  // The client takes `write_limit` pieces.
  FakeExchange& SendBody(const std::string& body,
                         uint64_t write_limit = FakeExchange::kNoLimit) {
    FakeExchange& client = Send("POST", "/v1/completions", body);
    client.set_max_piece_size(kPieceSize);
    client.SetWriteLimit(write_limit);
    return client;
  }

  // Its first event has 16 kB of ids, and then the text.
  static std::string MakeLongEventBody() {
    return fmt::format(
        R"({{"prompt":[{}],"max_tokens":3,"stream":true,"echo":true,)"
        R"("return_token_ids":true}})",
        fmt::join(std::vector<int>(4000, 900), ","));
  }

  void WaitUntilBlocked(const FakeExchange& client) {
    WaitUntil([&] { return client.IsWriteBlocked(); });
    WaitForEnd(Send("GET", "/v1/usage"));  // Lets further turns run.
  }

  // Returns the number of backlog turns until `client` has its status.
  int CountTurnsUntilResponse(const FakeExchange& client) {
    int turn_count = 0;
    WaitUntil([&] {
      backlog_loop_.restart();
      turn_count += backlog_loop_.poll_one();
      return client.has_response();
    });
    return turn_count;
  }

  // From then on, a backlog turn runs only when `backlog_loop_` is polled.
  void SuspendBacklogQueue() {
    context_->backlog_queue =
        std::make_shared<TimeSlicedQueue>(backlog_loop_, Duration::zero());
  }

  boost::asio::io_context backlog_loop_;
  const std::string body_ = MakeBody(1000, R"("logprobs":0,"n":2,"seed":1)");
};

TEST_F(LargeResponseTest, BodyIsWrittenAsFastAsItIsRead) {
  const FakeExchange& whole =
      WaitForEnd(Send("POST", "/v1/completions", body_));
  FakeExchange& client = SendBody(body_, /*write_limit=*/3);

  WaitUntilBlocked(client);

  EXPECT_EQ(client.response().body.size(), 3 * kPieceSize);
  EXPECT_EQ(client.content_length(), whole.response().body.size());
  client.SetWriteLimit(FakeExchange::kNoLimit);
  EXPECT_EQ(WaitForEnd(client).response().body.size(), client.content_length());
  EXPECT_EQ(client.GetBodyField("/choices"), whole.GetBodyField("/choices"));
  ExpectRecord(client.GetHeader("x-request-id"), "completed", CountCalls(2000));
}

TEST_F(LargeResponseTest, EachTurnOfTheEventLoopWritesABoundedPart) {
  const FakeExchange& client =
      SendBody(MakeBody(1000, R"("logprobs":0,"n":32)"));
  size_t max_turn_size = 0;

  for (size_t size = 0; !client.is_released();) {
    event_loop_.run_one();
    if (!client.has_response()) continue;
    const size_t previous_size =
        std::exchange(size, client.response().body.size());
    max_turn_size = std::max(max_turn_size, size - previous_size);
  }

  EXPECT_GT(client.response().body.size(), 1'000'000);
  EXPECT_LT(max_turn_size, 140'000);
}

TEST_F(LargeResponseTest, EachBacklogTurnMeasuresABoundedByteCount) {
  SuspendBacklogQueue();
  // Four choices have fewer tokens than a turn may decode.
  const FakeExchange& client =
      SendBody(MakeBody(1000, R"("logprobs":0,"n":4)"));

  const int turn_count = CountTurnsUntilResponse(client);

  EXPECT_GT(client.content_length(), 140'000);
  EXPECT_GE(turn_count, client.content_length() / 140'000.0);
}

TEST_F(LargeResponseTest, EachBacklogTurnMeasuresABoundedTokenCount) {
  SuspendBacklogQueue();
  const FakeExchange& client = SendBody(MakeBody(1000, R"("n":32)"));

  // A turn ends with the choice that exceeds 4,096 tokens.
  EXPECT_GE(CountTurnsUntilResponse(client), 32 / 5.0);
}

TEST_F(LargeResponseTest, BodyThatIsCancelledDuringItsMeasurementGets409) {
  SuspendBacklogQueue();
  FakeExchange& client = SendBody(MakeBody(1000, R"("logprobs":0,"n":32)"));
  WaitUntil([this] {
    backlog_loop_.restart();
    return backlog_loop_.poll_one() == 1;
  });
  const std::string id = context_->owners.begin()->first.first;

  const FakeExchange& cancel =
      WaitForEnd(Send("POST", "/v1/requests/" + id + "/cancel"));

  EXPECT_EQ(cancel.GetBodyField("/status"), "cancelled");
  EXPECT_EQ(WaitForEnd(client).response().status, 409);
  EXPECT_EQ(client.GetBodyField("/error/code"), "request_cancelled");
  ExpectRecord(id, "cancelled", 0);
}

TEST_F(LargeResponseTest, BodyThatEndsEarlyIsBilledItsDeliveredPieces) {
  FakeExchange& client = SendBody(body_, /*write_limit=*/20);
  WaitUntilBlocked(client);
  ASSERT_THAT(client.response().body, testing::HasSubstr("token_logprobs"));

  client.Disconnect();

  ExpectRecord(WaitForEnd(client).GetHeader("x-request-id"), "failed",
               CountCalls(1000));
}

TEST_F(LargeResponseTest, CancelResetsABodyThatIsNotRead) {
  FakeExchange& client = SendBody(body_, /*write_limit=*/20);
  WaitUntilBlocked(client);
  const std::string id = client.GetHeader("x-request-id");

  WaitForEnd(Send("POST", "/v1/requests/" + id + "/cancel"));

  EXPECT_FALSE(WaitForEnd(client).IsConnected());
  ExpectRecord(id, "cancelled", CountCalls(1000));
}

TEST_F(LargeResponseTest, CancelledStreamCompletesItsEventBeforeItsEnd) {
  FakeExchange& client = SendBody(MakeLongEventBody(), /*write_limit=*/2);
  WaitUntilBlocked(client);
  ASSERT_EQ(client.write_count(), 2);
  const std::string id = client.GetHeader("x-request-id");

  DeliverOwnerNotice(*context_, {id, context_->owners.begin()->first.second},
                     OwnerNotice::kCancelRequested);
  client.SetWriteLimit(FakeExchange::kNoLimit);

  const std::string text =
      fmt::format("{}", fmt::join(WaitForEnd(client).events(), ""));
  EXPECT_EQ(boost::json::parse(text.substr(text.find('{'))).at("position"), 0);
  EXPECT_THAT(client.terminal_events(),
              testing::HasSubstr(R"("completion_tokens":1,)"));
}

TEST_F(LargeResponseTest, CancelWaitsForNoPartOfAnEventAfterItsBilledText) {
  SetQuota(/*max_streams=*/1, kUnlimited);
  FakeExchange& client = StartStream(3);
  client.set_max_piece_size(180);  // Between the text and the event's end.
  client.SetWriteLimit(1);
  WaitUntilBlocked(client);
  const std::string id = client.GetHeader("x-request-id");

  const FakeExchange& cancel =
      WaitForEnd(Send("POST", "/v1/requests/" + id + "/cancel"));

  EXPECT_EQ(cancel.GetBodyField("/usage/completion_tokens"), 1);
  ASSERT_TRUE(client.IsConnected());
  EXPECT_EQ(WaitForEnd(StartStream(1)).response().status, 429);
  client.SetWriteLimit(FakeExchange::kNoLimit);
  EXPECT_THAT(WaitForEnd(client).events().back(),
              testing::EndsWith("\"position\":0}\n\n"));
  EXPECT_THAT(client.terminal_events(), testing::EndsWith("[DONE]\n\n"));
}

TEST_F(LargeResponseTest, CountsTheTextThatWaitsForLaterPieces) {
  const std::string body = fmt::format(
      R"({{"input":"","max_output_tokens":1,"text":{{"format":{{)"
      R"("type":"json_schema","schema":{{}},"description":"{}"}}}},"stream":)",
      std::string(50'000, 'a'));
  for (const char* suffix : {"true}", "false}"}) {
    FakeExchange& client = Send("POST", "/v1/responses", body + suffix);
    client.set_max_piece_size(kPieceSize);
    client.SetWriteLimit(1);

    WaitUntilBlocked(client);

    EXPECT_GT(client.pending_byte_count(), 50'000);
    client.SetWriteLimit(FakeExchange::kNoLimit);
    EXPECT_EQ(WaitForEnd(client).pending_byte_count(), 0);
  }
}

TEST_F(LargeResponseTest, LongEventIsNotBilledBeforeItsText) {
  FakeExchange& client = SendBody(MakeLongEventBody(), /*write_limit=*/2);
  WaitUntilBlocked(client);

  client.Disconnect();

  ExpectRecord(WaitForEnd(client).GetHeader("x-request-id"), "failed", 0);
}

}  // namespace
}  // namespace moeserve
