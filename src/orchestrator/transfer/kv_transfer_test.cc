// Two schedulers exchange KV pages through a fake network.

#include <deque>
#include <numeric>
#include <random>

#include "base/status_testing.h"
#include "model/model_testing.h"
#include "model/reference/token_loop.h"
#include "orchestrator/execution/local_expert_client_testing.h"
#include "orchestrator/scheduling/scheduler.h"

namespace moeserve {
namespace {

constexpr TenantId kTransferTenant = 5;

struct PeerCall {
  std::string address;
  wire::KvRequest request;
  KvPeers::ReplyHandler on_reply;
};

class FakePeers : public KvPeers {
 public:
  explicit FakePeers(std::deque<PeerCall>& calls) : calls_(calls) {}

  void SendRequest(const std::string& address, wire::KvRequest request,
                   ReplyHandler on_reply) override {
    calls_.push_back({address, std::move(request), std::move(on_reply)});
  }

 private:
  std::deque<PeerCall>& calls_;
};

class KvTransferTest : public testing::Test {
 protected:
  struct Node {
    explicit Node(KvTransferTest& test)
        : kv_cache(
              *KvPagePool::Create(test.decoder_.GetKvPageShape(), 32 << 20),
              32 << 20),
          scheduler(test.event_loop_, test.decoder_, kv_cache, test.experts_,
                    task_pool,
                    {.gap_limit = std::chrono::hours(1),
                     .first_token_limit = std::chrono::hours(1)},
                    std::make_unique<FakePeers>(test.calls_)) {}

    KvCache kv_cache;
    TaskPool task_pool{1, "test"};
    Scheduler scheduler;
    KvPageServer& server = scheduler.kv_exchange().server();
  };

  void AnswerCall() {
    const PeerCall call = std::move(calls_.front());
    calls_.pop_front();
    absl::StatusOr<wire::KvReply> reply =
        call.address == "draining"
            ? target_.server.HandleRequest(call.request, /*is_draining=*/true)
            : (call.address == "source" ? source_ : target_)
                  .server.HandleRequest(call.request, /*is_draining=*/false);
    if (alter_reply_) alter_reply_(reply);
    call.on_reply(reply);
  }

  void RunUntil(const std::function<bool()>& condition) {
    while (!condition()) {
      if (!calls_.empty()) {
        AnswerCall();
        continue;
      }
      event_loop_.run_one();
      for (const auto& call : std::exchange(experts_.pending_calls(), {})) {
        std::vector<int> rows(call.batch->row_count);
        std::iota(rows.begin(), rows.end(), 0);
        call.handlers.on_rows_complete(rows);
      }
    }
  }

  std::vector<TokenId> DrawTokens(int token_count) {
    std::vector<TokenId> tokens(token_count);
    for (TokenId& token : tokens)
      token = random_() % model_.config().vocabulary_size;
    return tokens;
  }

  SequenceRequest MakeRequest(std::vector<TokenId> prompt, int max_tokens,
                              std::string prefix_source = "") {
    return {
        .tenant = kTransferTenant,
        .generation = {.prompt = std::move(prompt),
                       .max_tokens = max_tokens,
                       .sampling = {.seed = 3, .top_logprob_count = 0},
                       .ignore_eos = true},
        .publication_time = wire::PUBLICATION_TIME_LAST_TOKEN,
        .prefix_source = std::move(prefix_source),
        .on_admission = [](int /*cached_token_count*/) {},
        .on_token =
            [this, max_tokens](int position, const SampledToken& token) {
              last_token_ = token;
              return position + 1 < max_tokens;
            },
        .on_failure = [](const absl::Status& status) { EXPECT_OK(status); }};
  }

  // Checks the last token and its logprob against the reference.
  void FinishSequence(const Sequence& sequence) {
    RunUntil([&] { return sequence.is_stopped(); });
    ASSERT_OK_AND_ASSIGN(const ReferenceOutput expected,
                         RunReference(model_, sequence.request.generation));
    EXPECT_EQ(last_token_, expected.tokens.back());
  }

  // Returns the cached tokens of `prompt` on the target.
  int RunOnTarget(std::vector<TokenId> prompt,
                  TenantId tenant = kTransferTenant) {
    SequenceRequest request = MakeRequest(std::move(prompt), 2, "source");
    request.tenant = tenant;
    const auto sequence = target_.scheduler.StartSequence(std::move(request));
    FinishSequence(*sequence);
    target_.scheduler.ReleaseSequence(*sequence);
    return sequence->cached_token_count;
  }

  std::shared_ptr<Sequence> ComputeHistory(Node& node,
                                           std::vector<TokenId> tokens) {
    auto sequence =
        node.scheduler.StartSequence(MakeRequest(std::move(tokens), 1));
    RunUntil([&] { return sequence->is_stopped(); });
    return sequence;
  }

  // Caches `tokens`, and returns the prompt of their next turn.
  std::vector<TokenId> CacheHistory(Node& node, std::vector<TokenId> tokens) {
    const auto sequence = ComputeHistory(node, std::move(tokens));
    node.scheduler.PublishPrefix(*sequence, 0);
    node.scheduler.ReleaseSequence(*sequence);
    return sequence->tokens;
  }

  std::mt19937 random_{1};
  boost::asio::io_context event_loop_;
  const ReferenceModel model_ = *ReferenceModel::Load(GetTinyModelDirectory());
  const Decoder& decoder_ = *model_.decoder;
  LocalExpertClient experts_{model_};
  std::deque<PeerCall> calls_;
  Node source_{*this};
  Node target_{*this};
  std::function<void(absl::StatusOr<wire::KvReply>&)> alter_reply_;
  SampledToken last_token_;
};

TEST_F(KvTransferTest, NextTurnComputesOnlyWhatTheSourceLacks) {
  for (const int history_size : {64, 65, 127, 130, 700}) {
    const auto prompt = CacheHistory(source_, DrawTokens(history_size));
    const int64_t initial_count = experts_.expert_call_count();

    EXPECT_EQ(RunOnTarget(prompt), history_size);

    // One prompt token and one output token.
    EXPECT_LE(
        experts_.expert_call_count() - initial_count,
        2 * model_.config().layer_count * model_.config().experts_per_token);
  }
}

TEST_F(KvTransferTest, FetchesOnlyThePagesAfterTheLocalOnes) {
  const std::vector<TokenId> history = DrawTokens(200);
  CacheHistory(target_, {history.begin(), history.begin() + 140});

  EXPECT_EQ(RunOnTarget(CacheHistory(source_, history)), 200);

  EXPECT_EQ(target_.scheduler.GetStatistics().fetched_token_count, 200 - 128);
}

TEST_F(KvTransferTest, KeepsALocalPrefixThatIsLongerThanTheFetchedOne) {
  const std::vector<TokenId> history = DrawTokens(120);
  CacheHistory(source_, {history.begin(), history.begin() + 70});

  EXPECT_EQ(RunOnTarget(CacheHistory(target_, history)), 120);
}

TEST_F(KvTransferTest, AnotherTenantGetsNothing) {
  const auto prompt = CacheHistory(source_, DrawTokens(100));

  EXPECT_EQ(RunOnTarget(prompt, kTransferTenant + 1), 0);
}

TEST_F(KvTransferTest, NewRequestWaitsForTheBillAndGetsOnlyBilledPositions) {
  const auto first =
      source_.scheduler.StartSequence(MakeRequest(DrawTokens(100), 10));
  RunUntil([&] { return first->is_stopped(); });
  int pending_count = 0;
  alter_reply_ = [&](const absl::StatusOr<wire::KvReply>& reply) {
    if (!reply->is_pending() || ++pending_count < 2) return;
    source_.scheduler.PublishPrefix(*first, 4);
    source_.scheduler.ReleaseSequence(*first);
  };

  EXPECT_EQ(RunOnTarget(first->tokens), 104);
}

TEST_F(KvTransferTest, ReplayTakesThePagesOfAStreamThatStillRuns) {
  SequenceRequest request = MakeRequest(DrawTokens(50), 60);
  request.generation.sampling.adjustments.frequency_penalty = 0.5;
  const auto stream = source_.scheduler.StartSequence(request);
  RunUntil([&] { return stream->tokens.size() == 75; });
  request.known_tokens.assign(stream->tokens.begin() + 50,
                              stream->tokens.end() - 2);
  request.reason = wire::START_REASON_RECOVERY;
  request.prefix_source = "source";

  const auto replay = target_.scheduler.StartSequence(request);
  AnswerCall();
  source_.scheduler.ReleaseSequence(*stream);

  FinishSequence(*replay);
  EXPECT_EQ(target_.scheduler.GetStatistics().prefilled_token_count, 1);
}

TEST_F(KvTransferTest, FailureKeepsTheVerifiedPagesAndComputesTheRest) {
  using Fault = std::function<void(absl::StatusOr<wire::KvReply>&)>;
  const std::vector<Fault> faults = {
      [](auto& reply) { reply = absl::DeadlineExceededError("no reply"); },
      [](auto& reply) { (*reply->mutable_pages()->mutable_data())[7] ^= 1; },
      [](auto& reply) { reply->mutable_pages()->mutable_data()->pop_back(); },
      [](auto& reply) { reply->mutable_pages()->set_end_position(1 << 30); },
      [](auto& reply) { reply->mutable_pages()->set_first_page_index(-1); }};
  const auto prompt = CacheHistory(source_, DrawTokens(700));

  for (const Fault& fault : faults) {
    int verified_count = 0;
    alter_reply_ = [&](absl::StatusOr<wire::KvReply>& reply) {
      if (verified_count > 0) return fault(reply);
      verified_count = reply->pages().end_position();
    };

    const int cached_count = RunOnTarget(prompt);

    EXPECT_EQ(cached_count, verified_count);
    EXPECT_LT(cached_count, 700);
  }
  EXPECT_EQ(target_.scheduler.GetStatistics().failed_fetch_count,
            faults.size());
}

TEST_F(KvTransferTest, CancelFreesTheMemoryAtOnceAndDiscardsTheLateReply) {
  const auto prompt = CacheHistory(source_, DrawTokens(100));
  const auto sequence =
      target_.scheduler.StartSequence(MakeRequest(prompt, 2, "source"));
  EXPECT_GT(target_.kv_cache.GetReservedFraction(), 0);

  target_.scheduler.ReleaseSequence(*sequence);
  EXPECT_EQ(target_.kv_cache.GetReservedFraction(), 0);
  AnswerCall();

  EXPECT_EQ(target_.kv_cache.pool().used_page_count(), 0);
  EXPECT_EQ(source_.kv_cache.GetReservedFraction(), 0);
}

TEST_F(KvTransferTest, FetchesNothingWithoutMemoryForTheWholePrompt) {
  const auto prompt = CacheHistory(source_, DrawTokens(100));
  const int position_count = target_.kv_cache.GetPositionCapacity() - 64;
  KvCache::PageTable other_table(target_.kv_cache, position_count);
  ASSERT_TRUE(other_table.TryReserve(position_count));

  target_.scheduler.StartSequence(MakeRequest(prompt, 2, "source"));

  EXPECT_THAT(calls_, testing::IsEmpty());
}

TEST_F(KvTransferTest, FullTargetRefusesARetriedRequestWithoutAFetch) {
  const auto prompt = CacheHistory(source_, DrawTokens(100));
  for (int index = 0; index < 200; ++index)
    target_.scheduler.StartSequence(MakeRequest({1}, 1000));
  RunUntil([&] {
    return target_.scheduler.GetStatistics().free_position_count < 0 &&
           target_.kv_cache.GetReservedFraction() > 0.92;
  });
  SequenceRequest request = MakeRequest(prompt, 2, "source");
  request.wait_time = std::chrono::minutes(20);
  absl::Status failure;
  request.on_failure = [&](const absl::Status& status) { failure = status; };

  const auto sequence = target_.scheduler.StartSequence(std::move(request));

  EXPECT_THAT(calls_, testing::IsEmpty());
  RunUntil([&] { return !failure.ok(); });
  EXPECT_TRUE(absl::IsResourceExhausted(failure));
}

TEST_F(KvTransferTest, MessageHasNoByteOfAnUnwrittenPosition) {
  const auto encode_on_recycled_pages = [&](int filler) {
    {
      std::vector<KvPage> pages(4);
      for (KvPage& page : pages) {
        page = source_.kv_cache.pool().Allocate();
        const KvPageShape shape = decoder_.GetKvPageShape();
        for (size_t block = 0; block < shape.block_count; ++block) {
          std::memset(page.get() + block * shape.GetBlockStride(), filler,
                      shape.block_size);
        }
      }
    }
    const auto sequence = ComputeHistory(source_, std::vector<TokenId>(39, 7));
    wire::KvRequest request;
    request.set_tenant_id(kTransferTenant);
    request.mutable_tokens()->Add(sequence->tokens.begin(),
                                  sequence->tokens.end());
    request.mutable_fetch()->set_is_replay(true);
    const wire::KvPages message =
        source_.server.HandleRequest(request, /*is_draining=*/false)->pages();
    EXPECT_EQ(message.end_position(), 39);
    source_.scheduler.ReleaseSequence(*sequence);
    return message.data();
  };

  EXPECT_TRUE(encode_on_recycled_pages(0) == encode_on_recycled_pages(0xff));
}

TEST_F(KvTransferTest, ChecksumCoversTheTenantAndTheTokens) {
  std::vector<TokenId> tokens = CacheHistory(source_, DrawTokens(70));
  const KvPageCodec codec(decoder_);
  const wire::KvPages message = codec.Encode(
      kTransferTenant, tokens,
      source_.kv_cache.prefix_cache().PeekPrefix(kTransferTenant, tokens),
      /*first_page_index=*/1);
  EXPECT_OK(codec.Verify(kTransferTenant, tokens, message));

  EXPECT_FALSE(codec.Verify(kTransferTenant + 1, tokens, message).ok());
  tokens[0] ^= 1;
  EXPECT_FALSE(codec.Verify(kTransferTenant, tokens, message).ok());
}

TEST_F(KvTransferTest, HandoffSendsEveryHistoryToAPeerThatIsNotDraining) {
  std::vector<TokenId> history = DrawTokens(700);
  const auto long_prompt = CacheHistory(source_, history);
  history.resize(200);
  history[150] ^= 1;
  const auto branch_prompt = CacheHistory(source_, history);
  FakePeers peers(calls_);
  CacheHandoff handoff(decoder_, source_.kv_cache.prefix_cache(), peers);

  do {
    handoff.SendNewHistories(std::vector<std::string>{"draining", "target"});
    if (!calls_.empty()) AnswerCall();
  } while (handoff.is_sending());
  source_.kv_cache.prefix_cache().EvictPagesUnusedSince(Clock::now());

  EXPECT_EQ(target_.kv_cache.CountCachedPages(), 11 + 2);
  EXPECT_EQ(RunOnTarget(long_prompt), 700);
  EXPECT_EQ(RunOnTarget(branch_prompt), 200);
}

}  // namespace
}  // namespace moeserve
