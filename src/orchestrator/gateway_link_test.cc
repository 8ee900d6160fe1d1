#include "orchestrator/gateway_link.h"

#include <numeric>

#include "base/status_testing.h"
#include "model/grammar/grammar_testing.h"
#include "model/model_testing.h"
#include "net/rpc/fake_connection_testing.h"
#include "orchestrator/execution/local_expert_client_testing.h"
#include "protocol/session/conversion.h"
#include "protocol/session/limits.h"

namespace moeserve {
namespace {

class GatewayLinkTest : public testing::Test {
 protected:
  void RunUntil(const std::function<bool()>& condition) {
    while (!condition()) {
      event_loop_.run_one();
      for (const auto& call : std::exchange(experts_.pending_calls(), {})) {
        std::vector<int> rows(call.batch->row_count);
        std::iota(rows.begin(), rows.end(), 0);
        call.handlers.on_rows_complete(rows);
      }
    }
  }

  boost::asio::io_context event_loop_;
  const ReferenceModel model_ = *ReferenceModel::Load(GetTinyModelDirectory());
  const Tokenizer tokenizer_ = *Tokenizer::Load(GetTinyModelDirectory());
  KvCache kv_cache_{
      *KvPagePool::Create(model_.decoder->GetKvPageShape(), 16 << 20), 8 << 20};
  LocalExpertClient experts_{model_};
  TaskPool task_pool_{1, "test"};
  Scheduler scheduler_{event_loop_, *model_.decoder, kv_cache_,
                       experts_,    task_pool_,      {}};
  DetachedSessions detached_sessions_;
};

TEST_F(GatewayLinkTest, RemovesDetachedSessionThatLacksMemoryToContinue) {
  ASSERT_OK_AND_ASSIGN(std::unique_ptr<Session> session,
                       Session::Start(scheduler_, tokenizer_, "request",
                                      {.generation = {.prompt = {1},
                                                      .max_tokens = 1000,
                                                      .ignore_eos = true}}));
  session->Attach(0, {.on_admission = [](int /*cached_token_count*/) {},
                      .on_token = [](auto&&... /*token*/) {}});
  const Sequence& sequence = session->sequence();
  RunUntil([&] { return !sequence.is_waiting(); });
  const int reserved_count = sequence.page_table.GetReservedPositionCount();
  const int free_count = kv_cache_.GetPositionCapacity() - reserved_count;
  KvCache::PageTable other_pages(kv_cache_, free_count);
  ASSERT_TRUE(other_pages.TryReserve(free_count));
  RunUntil([&] { return sequence.tokens.size() == reserved_count; });
  ASSERT_TRUE(detached_sessions_.Add(std::move(session), Clock::now()));
  RunUntil([&] { return sequence.is_stopped(); });
  // The event loop does not run again, so the link needs no connection.
  const auto link = std::make_shared<GatewayLink>(
      GatewayLink::Dependencies{event_loop_, model_.config(), tokenizer_,
                                scheduler_, detached_sessions_, /*get_load=*/{},
                                [](const ExpertSignature& /*counts*/) {}},
      nullptr);
  wire::SessionCommands commands;
  wire::StartSession& start = *commands.add_commands()->mutable_start();
  start.set_request_id("request");
  *start.mutable_request() = ConvertToWire(sequence.request.generation);

  ASSERT_OK(link->HandleFrame(
      {MessageType::kSessionCommands, SerializeMessage(commands)}));

  EXPECT_EQ(link->GetSessionCount(), 0);
  EXPECT_EQ(kv_cache_.pool().used_page_count(), 0);
}

TEST_F(GatewayLinkTest, DetachedSessionContinuesOnlyARequestWithItsOutput) {
  const SequenceRequest kept_request{
      .tenant = 1,
      .generation = {.prompt = {1, 2}, .max_tokens = 3, .ignore_eos = true}};
  const auto can_take = [&](void (*change_request)(SequenceRequest&)) {
    auto session =
        Session::Start(scheduler_, tokenizer_, "id", kept_request).value();
    std::vector<TokenId> tokens;
    session->Attach(0, {.on_admission = [](int /*cached_token_count*/) {},
                        .on_token =
                            [&](int /*position*/, const SampledToken& token,
                                FinishReason /*reason*/) {
                              tokens.push_back(token.token);
                            }});
    RunUntil([&] { return tokens.size() == 3; });
    EXPECT_TRUE(detached_sessions_.Add(std::move(session), Clock::now()));
    SequenceRequest request = kept_request;
    request.known_tokens = {tokens[0]};
    change_request(request);
    const bool is_taken = detached_sessions_.Take("id", request) != nullptr;
    EXPECT_THAT(detached_sessions_.ListRequestIds(), testing::IsEmpty());
    return is_taken;
  };

  EXPECT_TRUE(can_take(
      [](auto& request) { request.reason = wire::START_REASON_RECOVERY; }));
  EXPECT_FALSE(can_take([](auto& request) { ++request.tenant; }));
  EXPECT_FALSE(can_take([](auto& request) { ++request.known_tokens[0]; }));
  EXPECT_FALSE(can_take([](auto& request) { ++request.generation.prompt[1]; }));
  EXPECT_FALSE(
      can_take([](auto& request) { ++request.generation.sampling.seed; }));
  EXPECT_FALSE(
      can_take([](auto& request) { request.generation.stop_tokens = {5}; }));
}

TEST_F(GatewayLinkTest, IdleLinkGetsFewerReportsUntilItsNextCommands) {
  const auto connection = std::make_shared<FakeConnection>();
  const auto link = std::make_shared<GatewayLink>(
      GatewayLink::Dependencies{event_loop_, model_.config(), tokenizer_,
                                scheduler_, detached_sessions_,
                                [] { return wire::OrchestratorLoad(); }},
      connection);
  const TimePoint start_time = Clock::now();
  const auto count_messages = [&](bool is_idle, int delay_ms) {
    wire::SessionCommands commands;
    commands.set_is_idle(is_idle);
    EXPECT_OK(link->HandleFrame(
        {MessageType::kSessionCommands, SerializeMessage(commands)}));
    link->QueueReport({});
    link->SendReportIfDue(start_time + std::chrono::milliseconds(delay_ms));
    event_loop_.restart();
    event_loop_.poll();
    return connection->TakeFrames().size();
  };

  EXPECT_EQ(count_messages(/*is_idle=*/false, 0), 1);
  EXPECT_EQ(count_messages(/*is_idle=*/true, 1000), 0);
  EXPECT_TRUE(connection->has_slow_keepalives());
  EXPECT_EQ(count_messages(/*is_idle=*/false, 0), 1);
  EXPECT_FALSE(connection->has_slow_keepalives());
}

TEST_F(GatewayLinkTest, KeepsTheTokensOfADetachedSessionLongerThanItsMemory) {
  ASSERT_OK_AND_ASSIGN(std::unique_ptr<Session> session,
                       Session::Start(scheduler_, tokenizer_, "request",
                                      {.generation = {.prompt = {1},
                                                      .max_tokens = 3,
                                                      .ignore_eos = true}}));
  int token_count = 0;
  session->Attach(0, {.on_admission = [](int /*cached_token_count*/) {},
                      .on_token = [&](auto&&... /*token*/) { ++token_count; }});
  RunUntil([&] { return token_count == 3; });
  const TimePoint now = Clock::now();
  ASSERT_TRUE(detached_sessions_.Add(std::move(session), now));

  detached_sessions_.RemoveExpired(now + kDetachedSessionLifetime);

  RunUntil([&] { return kv_cache_.pool().used_page_count() == 0; });
  EXPECT_THAT(detached_sessions_.ListRequestIds(),
              testing::ElementsAre("request"));
  const auto connection = std::make_shared<FakeConnection>();
  const auto link = std::make_shared<GatewayLink>(
      GatewayLink::Dependencies{event_loop_, model_.config(), tokenizer_,
                                scheduler_, detached_sessions_,
                                [] { return wire::OrchestratorLoad(); }},
      connection);
  link->SendDetachedRequestIds({"request"});
  event_loop_.restart();
  event_loop_.poll();
  const wire::SessionEvents events =
      connection->TakeMessages<wire::SessionEvents>().at(0);
  ASSERT_EQ(events.detached_sessions_size(), 1);
  EXPECT_EQ(events.detached_sessions(0).token_count(), 3);

  detached_sessions_.RemoveExpired(now + kDetachedTokenLifetime);
  EXPECT_THAT(detached_sessions_.ListRequestIds(), testing::IsEmpty());
}

TEST_F(GatewayLinkTest, FlushesReportsOnlyIfARequiredOneIsUnsent) {
  const auto connection = std::make_shared<FakeConnection>();
  const auto link = std::make_shared<GatewayLink>(
      GatewayLink::Dependencies{event_loop_, model_.config(), tokenizer_,
                                scheduler_, detached_sessions_},
      connection);
  wire::RoutingReport report;
  report.add_page_changes(2);
  const TimePoint marker_time = Clock::now() - std::chrono::nanoseconds(1);
  const auto count_flushed_messages = [&](TimePoint required_time) {
    link->QueueReport(report);
    link->FlushReports(required_time);
    return connection->TakeMessages<wire::SessionEvents>().size();
  };

  EXPECT_EQ(count_flushed_messages(TimePoint::min()), 0);
  EXPECT_EQ(count_flushed_messages(marker_time), 1);
  EXPECT_EQ(count_flushed_messages(marker_time), 0);
  EXPECT_EQ(count_flushed_messages(Clock::now()), 1);
}

TEST_F(GatewayLinkTest, DetachedReplaySendsItsKnownTokensUnlessItHasLogprobs) {
  for (const std::optional<int> logprob_count :
       {std::optional<int>(), std::optional(0)}) {
    ASSERT_OK_AND_ASSIGN(
        std::unique_ptr<Session> session,
        Session::Start(
            scheduler_, tokenizer_, "request",
            {.generation = {.prompt = {1},
                            .max_tokens = 3,
                            .sampling = {.top_logprob_count = logprob_count},
                            .ignore_eos = true},
             .known_tokens = {900, 901},
             .reason = wire::START_REASON_RECOVERY}));
    std::vector<TokenId> tokens;
    const Session::Receiver receiver{
        .on_admission = [](int /*cached_token_count*/) {},
        .on_token =
            [&](int /*position*/, const SampledToken& token,
                FinishReason /*reason*/) { tokens.push_back(token.token); }};
    session->Attach(2, receiver);
    RunUntil([&] { return !tokens.empty(); });
    const TokenId last_token = std::exchange(tokens, {}).front();
    session->Detach();

    ASSERT_EQ(session->CanAttach(1), !logprob_count);
    if (logprob_count) continue;
    session->Attach(1, receiver);

    EXPECT_THAT(tokens, testing::ElementsAre(901, last_token));
  }
}

TEST_F(GatewayLinkTest, ReattachesInBoundedFramesAsFastAsTheGatewayReads) {
  constexpr int kTokenCount = 3100;
  wire::SessionCommands commands;
  // 1,024 logprobs make 18 MB of each session's tokens.
  for (const std::string request_id : {"first", "second", "third"}) {
    ASSERT_OK_AND_ASSIGN(
        std::unique_ptr<Session> session,
        Session::Start(scheduler_, tokenizer_, request_id,
                       {.generation = {.prompt = {1},
                                       .max_tokens = kTokenCount,
                                       .sampling = {.top_logprob_count = 1024},
                                       .ignore_eos = true},
                        .unpaced_token_count = kTokenCount}));
    int token_count = 0;
    session->Attach(0,
                    {.on_admission = [](int /*cached_token_count*/) {},
                     .on_token = [&](auto&&... /*token*/) { ++token_count; }});
    RunUntil([&] { return token_count == kTokenCount; });
    wire::StartSession& start = *commands.add_commands()->mutable_start();
    *start.mutable_request() =
        ConvertToWire(session->sequence().request.generation);
    ASSERT_TRUE(detached_sessions_.Add(std::move(session), Clock::now()));
    start.set_session_id(commands.commands_size());
    start.set_request_id(request_id);
    start.set_reason(wire::START_REASON_RECOVERY);
  }
  const auto connection = std::make_shared<FakeConnection>();
  const auto link = std::make_shared<GatewayLink>(
      GatewayLink::Dependencies{event_loop_, model_.config(), tokenizer_,
                                scheduler_, detached_sessions_,
                                [] { return wire::OrchestratorLoad(); },
                                [](const ExpertSignature& /*counts*/) {}},
      connection);

  ASSERT_OK(link->HandleFrame(
      {MessageType::kSessionCommands, SerializeMessage(commands)}));
  event_loop_.restart();
  event_loop_.poll();

  int token_count = 0;
  for (const wire::SessionEvents& events :
       connection->TakeMessages<wire::SessionEvents>()) {
    for (const wire::GeneratedToken& token : events.tokens())
      ASSERT_EQ(token.position(), token_count++ % kTokenCount);
  }
  EXPECT_EQ(token_count, 2 * kTokenCount);
  EXPECT_THAT(detached_sessions_.ListRequestIds(),
              testing::ElementsAre("third"));
}

class ConnectedGatewayLinkTest : public GatewayLinkTest {
 protected:
  wire::StartSession& AddStart(const GenerationRequest& request) {
    wire::StartSession& start = *commands_.add_commands()->mutable_start();
    start.set_session_id(++last_session_id_);
    start.set_tenant_weight(1);
    start.set_reason(wire::START_REASON_RECOVERY);
    *start.mutable_request() =
        ConvertToWire(request, GrammarEncoding::kOmitted);
    return start;
  }

  void SendCommands() {
    ASSERT_OK(
        link_->HandleFrame({MessageType::kSessionCommands,
                            SerializeMessage(std::exchange(commands_, {}))}));
  }

  // Returns all events so far.
  const wire::SessionEvents& ReadEvents() {
    for (const auto& events : connection_->TakeMessages<wire::SessionEvents>())
      events_.MergeFrom(events);
    return events_;
  }

  const std::shared_ptr<FakeConnection> connection_ =
      std::make_shared<FakeConnection>();
  const std::shared_ptr<GatewayLink> link_ = std::make_shared<GatewayLink>(
      GatewayLink::Dependencies{event_loop_, model_.config(), tokenizer_,
                                scheduler_, detached_sessions_,
                                [] { return wire::OrchestratorLoad(); },
                                [](const ExpertSignature& /*counts*/) {}},
      connection_);
  wire::SessionCommands commands_;
  wire::SessionEvents events_;
  uint64_t last_session_id_ = 0;
};

TEST_F(ConnectedGatewayLinkTest,
       SessionUsesAStoredGrammarAndNeverRunsWithoutIt) {
  const GenerationRequest request{
      .prompt = {1},
      .max_tokens = 1,
      .grammar = CompileTestSchema(R"({"const": 7})").value()};
  wire::SetGrammar& command = *commands_.add_commands()->mutable_set_grammar();
  command.set_grammar_id(5);
  command.set_grammar(request.grammar->bytes());
  AddStart(request).set_grammar_id(5);
  AddStart(request);  // As a node without `grammar_id` reads it.
  commands_.add_commands()->mutable_set_grammar()->set_grammar_id(5);
  AddStart(request).set_grammar_id(5);

  SendCommands();

  RunUntil([&] { return ReadEvents().tokens_size() == 1; });
  EXPECT_EQ(tokenizer_.Decode(std::vector{events_.tokens(0).token()}), "7");
  EXPECT_EQ(events_.refused_size(), 2);
}

TEST_F(ConnectedGatewayLinkTest,
       ClosedReplayLeavesOnlyItsBilledPositionsInTheCache) {
  constexpr int kPromptLength = 3000;
  for (const int billed_count : {0, 1}) {
    wire::StartSession& start =
        AddStart({.prompt = std::vector<TokenId>(kPromptLength, 900),
                  .max_tokens = 500,
                  .ignore_eos = true});
    start.mutable_known_tokens()->Resize(400, 901);
    start.set_billed_token_count(billed_count);
    SendCommands();
    RunUntil([&] {
      return kv_cache_.CountCachedPages() > 0 || ReadEvents().tokens_size() > 0;
    });
    EXPECT_EQ(kv_cache_.CountCachedPages() > 0, billed_count > 0);
    EXPECT_EQ(events_.tokens().empty(), billed_count > 0);
    RunUntil([&] { return ReadEvents().tokens_size() > 0; });
    commands_.add_commands()->mutable_close()->set_session_id(last_session_id_);
    SendCommands();
    event_loop_.poll();
    ReadEvents();
    events_.Clear();
  }

  EXPECT_EQ(kv_cache_.CountCachedPages(), kPromptLength / kKvPagePositionCount);
}

TEST_F(ConnectedGatewayLinkTest, ReportsProgressOnlyAfterAPassOverAPrompt) {
  const GenerationRequest request{.prompt = std::vector<TokenId>(4000, 900),
                                  .max_tokens = 1};
  for (int index = 0; index < 2; ++index) AddStart(request).set_wait_seconds(5);
  SendCommands();
  TimePoint min_arrival_time = scheduler_.TakeMinAdvancedArrivalTime();
  link_->ReportProgress(min_arrival_time, Clock::now());

  RunUntil([&] {
    min_arrival_time = scheduler_.TakeMinAdvancedArrivalTime();
    return min_arrival_time != TimePoint::max();
  });
  EXPECT_THAT(ReadEvents().advanced_session_ids(), testing::IsEmpty());
  link_->ReportProgress(min_arrival_time, Clock::now());

  RunUntil([&] { return ReadEvents().tokens_size() == 2; });
  EXPECT_THAT(events_.advanced_session_ids(), testing::ElementsAre(1, 2));
}

}  // namespace
}  // namespace moeserve
