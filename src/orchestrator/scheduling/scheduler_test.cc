#include "orchestrator/scheduling/scheduler.h"

#include <list>
#include <numeric>
#include <random>

#include "base/status_testing.h"
#include "model/model_testing.h"
#include "model/reference/token_loop.h"
#include "orchestrator/execution/local_expert_client_testing.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""h;
using std::chrono_literals::operator""ms;

struct Stream {
  GenerationRequest request;
  std::shared_ptr<Sequence> sequence;
  std::vector<SampledToken> tokens;
  absl::Status failure;
};

class SchedulerTest : public testing::Test {
 protected:
  void CreateScheduler(int thread_count, int cohort_count,
                       size_t kv_memory_bytes = 256 << 20) {
    kv_cache_.emplace(*KvPagePool::Create(model_.decoder->GetKvPageByteSize(),
                                          kv_memory_bytes),
                      kv_memory_bytes);
    scheduler_.reset();
    task_pool_.emplace(thread_count, "test");
    scheduler_.emplace(
        event_loop_, *model_.decoder, *kv_cache_, experts_, *task_pool_,
        SchedulerOptions{.threads = {thread_count},
                         .cohort_count = cohort_count,
                         .gap_limit = gap_limit_,
                         .first_token_limit = first_token_limit_});
  }

  GenerationRequest MakeRequest(int prompt_size, int max_tokens) {
    GenerationRequest request{
        .max_tokens = max_tokens,
        .sampling = {.seed = random_(), .top_logprob_count = 0},
        .ignore_eos = true};
    for (int index = 0; index < prompt_size; ++index) {
      request.prompt.push_back(random_() % model_.config().vocabulary_size);
    }
    return request;
  }

  absl::StatusOr<Stream*> StartStream(
      const GenerationRequest& request,
      const std::vector<SampledToken>& known = {}) {
    Stream& stream = streams_.emplace_back(Stream{request, nullptr, known});
    SequenceRequest sequence_request{
        .generation = request,
        .is_recovery = !known.empty(),
        .stall_time = stall_time_,
        .can_wait = can_wait_,
        .is_tenant_flooding = is_tenant_flooding_,
        .on_token =
            [&stream](int position, const SampledToken& token) {
              EXPECT_EQ(position, stream.tokens.size());
              stream.tokens.push_back(token);
              return stream.tokens.size() < stream.request.max_tokens;
            },
        .on_failure =
            [&stream](const absl::Status& status) { stream.failure = status; }};
    for (const SampledToken& token : known) {
      sequence_request.known_tokens.push_back(token.token);
    }
    ASSIGN_OR_RETURN(stream.sequence,
                     scheduler_->StartSequence(std::move(sequence_request)));
    return &stream;
  }

  LocalExpertClient::Call TakeCall(size_t index) {
    std::vector<LocalExpertClient::Call>& calls = experts_.pending_calls();
    LocalExpertClient::Call call = std::move(calls[index]);
    calls.erase(calls.begin() + index);
    return call;
  }

  LocalExpertClient::Call WaitForCall() {
    while (experts_.pending_calls().empty()) event_loop_.run_one();
    return TakeCall(0);
  }

  static void CompleteRows(const LocalExpertClient::Call& call, int begin,
                           int end) {
    std::vector<int> rows(end - begin);
    std::iota(rows.begin(), rows.end(), begin);
    if (!rows.empty()) call.handlers.on_rows_complete(rows);
  }

  // Answers calls in random order, so that cohorts overtake each other.
  void RunUntil(const std::function<bool()>& condition) {
    while (!condition()) {
      const size_t call_count = experts_.pending_calls().size();
      if (call_count == 0) {
        event_loop_.run_one();
        continue;
      }
      const LocalExpertClient::Call call = TakeCall(random_() % call_count);
      const int split_row = random_() % call.batch->row_count;
      CompleteRows(call, split_row, call.batch->row_count);
      CompleteRows(call, 0, split_row);
      event_loop_.poll();
    }
  }

  void RunUntilIdle() {
    RunUntil([this] {
      const SchedulerStatistics statistics = scheduler_->GetStatistics();
      return statistics.running_sequence_count == 0 &&
             statistics.utilization == 0;
    });
  }

  void ExpectReferenceTokens(const Stream& stream) {
    ASSERT_OK_AND_ASSIGN(const ReferenceOutput expected,
                         RunReference(model_, stream.request));
    EXPECT_EQ(stream.tokens, expected.tokens);
  }

  Duration gap_limit_ = 1h;
  Duration first_token_limit_ = 1000h;
  Duration stall_time_{};  // Of the next streams.
  bool can_wait_ = false;
  bool is_tenant_flooding_ = false;
  std::mt19937 random_{1};
  boost::asio::io_context event_loop_;
  const ReferenceModel model_ = *ReferenceModel::Load(GetTinyModelDirectory());
  std::optional<KvCache> kv_cache_;
  LocalExpertClient experts_{model_};
  std::list<Stream> streams_;
  std::optional<TaskPool> task_pool_;
  std::optional<Scheduler> scheduler_;
};

struct Shape {
  int thread_count;
  int cohort_count;
};

class SchedulerShapeTest : public SchedulerTest,
                           public testing::WithParamInterface<Shape> {};

TEST_P(SchedulerShapeTest, MatchesReferenceAndBillingFormula) {
  CreateScheduler(GetParam().thread_count, GetParam().cohort_count);
  int64_t expected_call_count = 0;
  for (const int prompt_size : {1, 2, 63, 64, 65, 129, 300, 5, 40, 1}) {
    const int max_tokens = 1 + random_() % 70;
    ASSERT_OK(StartStream(MakeRequest(prompt_size, max_tokens)));
    expected_call_count += CountExpertCalls(model_.config().layer_count,
                                            prompt_size, 0, max_tokens);
  }

  RunUntilIdle();

  for (const Stream& stream : streams_) ExpectReferenceTokens(stream);
  EXPECT_EQ(experts_.expert_call_count(), expected_call_count);
}

INSTANTIATE_TEST_SUITE_P(Shapes, SchedulerShapeTest,
                         testing::Values(Shape{1, 1}, Shape{3, 2},
                                         Shape{8, 6}));

TEST_F(SchedulerTest, PipelinesChunksOfOnePromptInAnyReplyOrder) {
  CreateScheduler(1, 4);
  ASSERT_OK_AND_ASSIGN(const Stream* stream, StartStream(MakeRequest(2500, 3)));
  EXPECT_GT(scheduler_->GetStatistics().cohort_count, 1);

  RunUntilIdle();

  ExpectReferenceTokens(*stream);
}

TEST_F(SchedulerTest, PrefixIsReusedOnlyAfterItIsPublished) {
  CreateScheduler(2, 2);
  GenerationRequest request = MakeRequest(200, 4);
  ASSERT_OK_AND_ASSIGN(const Stream* first, StartStream(request));
  scheduler_->PublishPrefix(*first->sequence);  // Ignored before a token.
  RunUntilIdle();
  ASSERT_OK_AND_ASSIGN(const Stream* unpublished, StartStream(request));
  EXPECT_EQ(unpublished->sequence->cached_token_count, 0);
  RunUntilIdle();

  scheduler_->PublishPrefix(*first->sequence);
  request.prompt[150] ^= 1;
  ASSERT_OK_AND_ASSIGN(const Stream* diverging, StartStream(request));
  request.prompt.resize(128);
  ASSERT_OK_AND_ASSIGN(const Stream* contained, StartStream(request));
  RunUntilIdle();

  EXPECT_EQ(diverging->sequence->cached_token_count, 150);
  EXPECT_EQ(contained->sequence->cached_token_count, 127);
  ExpectReferenceTokens(*diverging);
  ExpectReferenceTokens(*contained);
}

TEST_F(SchedulerTest, ReplayContinuesWithIdenticalTokens) {
  CreateScheduler(2, 2);
  const GenerationRequest request = MakeRequest(50, 40);
  ASSERT_OK_AND_ASSIGN(ReferenceOutput known, RunReference(model_, request));
  known.tokens.resize(25);

  ASSERT_OK_AND_ASSIGN(const Stream* stream,
                       StartStream(request, known.tokens));
  RunUntilIdle();

  ExpectReferenceTokens(*stream);
}

TEST_F(SchedulerTest, SlowRowDelaysOnlyItsOwnStream) {
  gap_limit_ = 50ms;
  CreateScheduler(1, 1);
  ASSERT_OK_AND_ASSIGN(const Stream* first, StartStream(MakeRequest(1, 10)));
  ASSERT_OK_AND_ASSIGN(const Stream* second, StartStream(MakeRequest(1, 10)));
  LocalExpertClient::Call slow_call = WaitForCall();
  for (; slow_call.batch->row_count < 2; slow_call = WaitForCall()) {
    CompleteRows(slow_call, 0, 1);
  }

  CompleteRows(slow_call, 0, 1);
  RunUntil([&] {
    return first->tokens.size() == 10 || second->tokens.size() == 10;
  });
  EXPECT_EQ(scheduler_->GetStatistics().running_sequence_count, 1);
  CompleteRows(slow_call, 1, 2);
  RunUntilIdle();

  ExpectReferenceTokens(*first);
  ExpectReferenceTokens(*second);
}

TEST_F(SchedulerTest, FailedCallEndsStreamWithoutToken) {
  CreateScheduler(1, 1);
  ASSERT_OK_AND_ASSIGN(const Stream* stream, StartStream(MakeRequest(100, 5)));

  WaitForCall().handlers.on_failure(absl::UnavailableError("no expert host"));
  RunUntilIdle();

  EXPECT_THAT(stream->failure,
              HasError(absl::StatusCode::kUnavailable, "no expert host"));
  EXPECT_THAT(stream->tokens, testing::IsEmpty());
}

TEST_F(SchedulerTest, StopFreesMemoryWhileCallIsPending) {
  CreateScheduler(1, 1);
  ASSERT_OK_AND_ASSIGN(Stream * stream, StartStream(MakeRequest(100, 5)));
  const LocalExpertClient::Call unanswered_call = WaitForCall();

  scheduler_->StopSequence(*std::exchange(stream->sequence, nullptr));
  RunUntilIdle();

  EXPECT_EQ(kv_cache_->pool().used_page_count(), 0);
  EXPECT_EQ(kv_cache_->GetReservedFraction(), 0);
}

TEST_F(SchedulerTest, RefusesRequestThatExceedsKvMemory) {
  CreateScheduler(1, 1, /*kv_memory_bytes=*/8 << 20);
  ASSERT_OK(StartStream(MakeRequest(1, 4000)));

  EXPECT_THAT(StartStream(MakeRequest(1, 4000)),
              HasError(absl::StatusCode::kResourceExhausted, "KV memory"));
}

TEST_F(SchedulerTest, ReplayPrecedesLaterRequest) {
  first_token_limit_ = 2000ms;
  CreateScheduler(1, 1);
  const Stream* replay = nullptr;
  // Fills the window, so that the last replay waits in the queue.
  while (replay == nullptr || replay->sequence->scheduled_count > 0) {
    replay =
        StartStream(MakeRequest(500, 5), {SampledToken{.token = 9}}).value();
  }
  ASSERT_OK_AND_ASSIGN(const Stream* later, StartStream(MakeRequest(10, 5)));

  RunUntil([&] { return later->sequence->scheduled_count > 0; });

  EXPECT_GT(replay->sequence->scheduled_count, 500);
}

TEST_F(SchedulerTest, FloodingTenantLeavesWindowToLaterRequest) {
  CreateScheduler(1, 1);
  is_tenant_flooding_ = true;
  ASSERT_OK(StartStream(MakeRequest(2500, 2)));
  EXPECT_EQ(scheduler_->GetStatistics().cohort_count, 1);

  is_tenant_flooding_ = false;
  ASSERT_OK_AND_ASSIGN(const Stream* later, StartStream(MakeRequest(50, 2)));
  EXPECT_EQ(later->sequence->scheduled_count, 50);

  RunUntilIdle();
  for (const Stream& stream : streams_) ExpectReferenceTokens(stream);
}

TEST_F(SchedulerTest, FloodingTenantWaitsForOtherPrefillButDoesNotStarve) {
  CreateScheduler(1, 1);
  ASSERT_OK(StartStream(MakeRequest(10, 2)));
  const LocalExpertClient::Call unanswered_call = WaitForCall();
  is_tenant_flooding_ = true;
  ASSERT_OK_AND_ASSIGN(const Stream* deferred, StartStream(MakeRequest(10, 2)));
  EXPECT_EQ(deferred->sequence->scheduled_count, 0);

  RunUntil([&] { return deferred->tokens.size() == 2; });

  ExpectReferenceTokens(*deferred);
}

TEST_F(SchedulerTest, FloodingTenantGetsSmallShareOfOrdinaryCohorts) {
  CreateScheduler(1, 1);
  ASSERT_OK_AND_ASSIGN(const Stream* ordinary,
                       StartStream(MakeRequest(3000, 2)));
  ASSERT_LT(ordinary->sequence->scheduled_count, 3000);
  is_tenant_flooding_ = true;
  ASSERT_OK_AND_ASSIGN(const Stream* first, StartStream(MakeRequest(10, 2)));
  ASSERT_OK_AND_ASSIGN(const Stream* second, StartStream(MakeRequest(500, 2)));

  RunUntil([&] { return ordinary->sequence->scheduled_count >= 3000; });

  EXPECT_GE(first->sequence->scheduled_count, 10);
  EXPECT_LT(second->sequence->scheduled_count, 500);
  RunUntilIdle();
  for (const Stream& stream : streams_) ExpectReferenceTokens(stream);
}

TEST_F(SchedulerTest, ShortDeferredPromptsStartWhenDecodingEnds) {
  CreateScheduler(1, 1);
  is_tenant_flooding_ = true;
  ASSERT_OK_AND_ASSIGN(const Stream* decoding, StartStream(MakeRequest(5, 3)));
  RunUntil([&] { return !decoding->tokens.empty(); });
  ASSERT_OK(StartStream(MakeRequest(5, 2)));
  ASSERT_OK(StartStream(MakeRequest(5, 2)));

  RunUntilIdle();

  for (const Stream& stream : streams_) ExpectReferenceTokens(stream);
}

TEST_F(SchedulerTest, DeferredPromptsRefuseOnlyFloodingTenants) {
  first_token_limit_ = 1000ms;
  CreateScheduler(1, 1, /*kv_memory_bytes=*/size_t{4} << 30);
  is_tenant_flooding_ = true;
  absl::Status status;
  while (status.ok()) status = StartStream(MakeRequest(500, 2)).status();
  EXPECT_THAT(status,
              HasError(absl::StatusCode::kResourceExhausted, "prefill queue"));

  is_tenant_flooding_ = false;
  EXPECT_OK(StartStream(MakeRequest(500, 2)));
}

TEST_F(SchedulerTest, StopRemovesQueuedPromptFromPrefillDelay) {
  CreateScheduler(1, 1);
  const auto get_delay = [this] {
    return ToSeconds(scheduler_->GetStatistics().prefill_delay);
  };
  while (get_delay() == 0) ASSERT_OK(StartStream(MakeRequest(3000, 2)));
  const double initial_delay = get_delay();
  ASSERT_OK_AND_ASSIGN(const Stream* last, StartStream(MakeRequest(3000, 2)));
  ASSERT_GT(get_delay(), initial_delay);

  scheduler_->StopSequence(*last->sequence);
  EXPECT_NEAR(get_delay(), initial_delay, 1e-6);

  for (const Stream& stream : streams_)
    scheduler_->StopSequence(*stream.sequence);
  EXPECT_EQ(get_delay(), 0);
}

TEST_F(SchedulerTest, BoundsReplayQueueAndServesLongestStallFirst) {
  CreateScheduler(1, 1, /*kv_memory_bytes=*/size_t{4} << 30);
  can_wait_ = true;
  const std::vector<SampledToken> known = {{.token = 9}};
  const Stream* last = nullptr;
  absl::StatusOr<Stream*> started;
  while ((started = StartStream(MakeRequest(500, 5), known)).ok()) {
    last = *started;
  }
  EXPECT_THAT(started,
              HasError(absl::StatusCode::kResourceExhausted, "prefill queue"));

  can_wait_ = false;
  stall_time_ = 1h;
  ASSERT_OK_AND_ASSIGN(const Stream* oldest,
                       StartStream(MakeRequest(500, 5), known));
  RunUntil([&] { return oldest->sequence->scheduled_count > 0; });

  EXPECT_EQ(last->sequence->scheduled_count, 0);
}

TEST_F(SchedulerTest, PrefillFinishesBesideDecodingThatIsAlwaysLate) {
  gap_limit_ = std::chrono::microseconds(1);
  CreateScheduler(1, 1);
  ASSERT_OK(StartStream(MakeRequest(5, 200)));
  const GenerationRequest request = MakeRequest(2000, 3);
  // A replay, because a new request would be refused.
  ASSERT_OK_AND_ASSIGN(const Stream* replay,
                       StartStream(request, {{.token = 9}}));

  RunUntilIdle();

  ExpectReferenceTokens(streams_.front());
  EXPECT_EQ(replay->tokens.size(), 3);
}

TEST_F(SchedulerTest, LatestPrefillStartMeetsEveryDeadline) {
  CreateScheduler(1, 1);
  const CostModel cost_model(model_.config());
  const double prompt_cost = cost_model.GetTotalCost(0, 100);
  PrefillQueue queue(cost_model);
  EXPECT_EQ(queue.GetLatestStartTime(prompt_cost), TimePoint::max());
  for (const Duration deadline : {10000ms, 11500ms}) {
    queue.Add(
        std::make_shared<Sequence>(
            SequenceRequest{.generation = MakeRequest(100, 2)}, *kv_cache_),
        TimePoint(deadline));
  }

  EXPECT_EQ(queue.GetLatestStartTime(prompt_cost), TimePoint(9000ms));
  EXPECT_EQ(queue.GetLatestStartTime(prompt_cost / 2), TimePoint(7500ms));
}

TEST_F(SchedulerTest, FullPrefillQueueRefusesNewRequestButNotRecovery) {
  gap_limit_ = 50ms;
  first_token_limit_ = 1ms;
  CreateScheduler(1, 1);
  const GenerationRequest request = MakeRequest(1000, 5);
  while (scheduler_->GetStatistics().prefill_delay == Duration::zero()) {
    ASSERT_OK(StartStream(request));
  }

  EXPECT_THAT(StartStream(request),
              HasError(absl::StatusCode::kResourceExhausted, "prefill queue"));
  EXPECT_OK(StartStream(request, {SampledToken{.token = 9}}));
}

}  // namespace
}  // namespace moeserve
