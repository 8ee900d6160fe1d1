#include "bench/load_generator.h"

#include <thread>

#include "bench/fake_server_testing.h"
#include "gmock/gmock.h"

namespace moeserve::bench {

namespace {

using testing::ElementsAre;

class LoadGeneratorTest : public testing::Test {
 protected:
  void Start(int request_count, ClientOptions client = {}) {
    const Trace trace(request_count, {.prompt = {1}, .max_tokens = 2});
    generator_.emplace(deployment_, Load{.trace = trace},
                       LoadOptions{.client = client,
                                   .routing = Routing::kLeastLoaded,
                                   .window = {0, 1}},
                       start_time_);
  }

  template <typename Predicate>
  void WaitUntil(Predicate predicate) {
    const TimePoint deadline = Clock::now() + std::chrono::seconds(30);
    while (!predicate()) {
      ASSERT_LT(Clock::now(), deadline);
      std::this_thread::yield();
    }
  }

  void WaitForTokens(int count) {
    WaitUntil([&] { return generator_->progress().token_count == count; });
  }

  std::vector<RequestRecord> WaitForRecords() {
    WaitUntil([&] { return generator_->progress().active_count == 0; });
    return generator_->Finish();
  }

  FakeServer server_;
  FakeServer other_server_;
  Deployment deployment_{
      .servers = {server_.GetAddress(), other_server_.GetAddress()},
      .tenants = {{"tenant-0", "key"}}};
  TimePoint start_time_ = Clock::now();
  std::optional<LoadGenerator> generator_;
};

TEST_F(LoadGeneratorTest, TimesEachTokenWhenItsChunkArrives) {
  Start(1);
  FakeServer::Connection connection = server_.Accept();
  connection.SendHeader();
  connection.SendToken(0);
  WaitForTokens(1);
  const double between_tokens_s = ToSeconds(Clock::now() - start_time_);
  connection.SendToken(1);
  connection.SendEnd(2);

  const RequestRecord record = WaitForRecords().at(0);

  EXPECT_EQ(record.outcome, Outcome::kCompleted);
  EXPECT_EQ(record.violation, "");
  EXPECT_THAT(record.token_times_s, ElementsAre(testing::Lt(between_tokens_s),
                                                testing::Gt(between_tokens_s)));
}

TEST_F(LoadGeneratorTest, SendsWithoutWaitingForEarlierResponses) {
  Start(2);
  const FakeServer::Connection unanswered = server_.Accept();
  other_server_.Accept().Send("HTTP/1.1 503 X\r\nRetry-After: 7\r\n\r\n{}");
  WaitUntil([&] { return generator_->progress().active_count == 1; });

  const std::vector<RequestRecord> records = generator_->Finish();

  EXPECT_EQ(records.at(0).outcome, Outcome::kUnfinished);
  EXPECT_EQ(records.at(1).outcome, Outcome::kOverloaded);
  EXPECT_EQ(records.at(1).retry_after_s, 7);
}

TEST_F(LoadGeneratorTest, StreamWithoutTerminalEventIsAMiss) {
  Start(1);
  FakeServer::Connection connection = server_.Accept();
  connection.SendHeader();
  connection.SendToken(0);
  connection.Send("0\r\n\r\n");

  EXPECT_EQ(WaitForRecords().at(0).outcome, Outcome::kDisconnected);
  EXPECT_EQ(generator_->progress().measured_miss_count, 1);
}

TEST_F(LoadGeneratorTest, SilentConnectionTimesOut) {
  Start(1, {.read_timeout = Duration::zero()});

  EXPECT_EQ(WaitForRecords().at(0).error, "read timeout");
}

TEST_F(LoadGeneratorTest, SkipsAddressesThatRefuseTheConnection) {
  boost::asio::io_context event_loop;
  const boost::asio::ip::tcp::socket refusing_socket(
      event_loop, {boost::asio::ip::address_v4::loopback(), 0});
  deployment_.servers[0].endpoints.resize(100,
                                          refusing_socket.local_endpoint());
  Start(1);

  server_.Accept().Send("HTTP/1.1 503 X\r\n\r\n{}");

  EXPECT_EQ(WaitForRecords().at(0).outcome, Outcome::kOverloaded);
}

TEST_F(LoadGeneratorTest, ResumesAfterTheLastPositionOnTheNextServer) {
  Start(1, {.is_resume_enabled = true});
  {
    FakeServer::Connection broken = server_.Accept();
    broken.SendHeader();
    broken.SendToken(0);
    broken.Send("40\r\ndata: {\"id\"");
  }
  FakeServer::Connection resumed = other_server_.Accept();
  resumed.SendHeader();
  resumed.SendToken(1);
  resumed.SendEnd(2);

  const RequestRecord record = WaitForRecords().at(0);

  EXPECT_EQ(resumed.request().target(),
            "/v1/requests/cmpl-1/stream?starting_after=0");
  EXPECT_THAT(record.tokens, ElementsAre(0, 1));
  EXPECT_EQ(record.violation, "");
  EXPECT_EQ(record.resume_count, 1);
}

}  // namespace

}  // namespace moeserve::bench
