#include "orchestrator/scheduling/scheduler.h"

#include <list>
#include <numeric>
#include <random>

#include "base/status_testing.h"
#include "model/kernels/instruction_set.h"
#include "model/model_testing.h"
#include "model/reference/token_loop.h"
#include "orchestrator/execution/local_expert_client_testing.h"
#include "orchestrator/execution/straggler_testing.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""h;
using std::chrono_literals::operator""ms;

constexpr size_t kTwoContextBytes = 16 << 20;

struct Stream {
  GenerationRequest request;
  std::shared_ptr<Sequence> sequence;
  std::vector<SampledToken> tokens;
  absl::Status failure;
};

class SchedulerTest : public testing::Test {
 protected:
  void CreateScheduler(int thread_count, size_t kv_memory_bytes = 256 << 20) {
    kv_cache_.emplace(
        *KvPagePool::Create(model_.decoder->GetKvPageShape(), kv_memory_bytes),
        kv_memory_bytes);
    scheduler_.reset();
    task_pool_.emplace(thread_count, "test");
    scheduler_.emplace(
        event_loop_, *model_.decoder, *kv_cache_, experts_, *task_pool_,
        SchedulerOptions{.threads = {thread_count},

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

  Stream* StartStream(const GenerationRequest& request,
                      const std::vector<SampledToken>& known = {}) {
    Stream& stream = streams_.emplace_back(Stream{request, nullptr, known});
    SequenceRequest sequence_request{
        .tenant = request_.tenant,
        .generation = request,
        .reason = known.empty() ? wire::START_REASON_NEW
                                : wire::START_REASON_RECOVERY,
        .has_alternative = request_.has_alternative,
        .wait_time = request_.wait_time,
        .unpaced_token_count = request_.unpaced_token_count,
        .is_tenant_flooding = request_.is_tenant_flooding,
        .group_id = request_.group_id,
        .publication_time = request_.publication_time,
        .on_admission = [](int /*cached_token_count*/) {},
        .on_token =
            [&stream](int position, const SampledToken& token) {
              EXPECT_EQ(position, stream.tokens.size());
              stream.tokens.push_back(token);
              return stream.tokens.size() < stream.request.max_tokens;
            },
        .on_pending_prefix = request_.on_pending_prefix,
        .on_failure =
            [&stream](const absl::Status& status) {
              stream.failure = status;
              stream.sequence.reset();
            }};
    for (const SampledToken& token : known) {
      sequence_request.known_tokens.push_back(token.token);
    }
    stream.sequence = scheduler_->StartSequence(std::move(sequence_request));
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
      return scheduler_->GetStatistics().utilization == 0 &&
             std::ranges::all_of(streams_, [](const Stream& stream) {
               return !stream.sequence || stream.sequence->is_stopped();
             });
    });
  }

  void ExpectReferenceTokens(const Stream& stream) {
    ASSERT_OK_AND_ASSIGN(const ReferenceOutput expected,
                         RunReference(model_, stream.request));
    EXPECT_EQ(stream.tokens, expected.tokens);
  }

  Duration gap_limit_ = 1h;
  Duration first_token_limit_ = 1000h;
  SequenceRequest request_;  // Further fields of the next streams.
  std::mt19937 random_{1};
  boost::asio::io_context event_loop_;
  const ReferenceModel model_ = *ReferenceModel::Load(GetTinyModelDirectory());
  std::optional<KvCache> kv_cache_;
  LocalExpertClient experts_{model_};
  std::list<Stream> streams_;
  std::optional<TaskPool> task_pool_;
  std::optional<Scheduler> scheduler_;
};

class SchedulerThreadTest : public SchedulerTest,
                            public testing::WithParamInterface<int> {};

TEST_P(SchedulerThreadTest, MatchesReferenceAndBillingFormula) {
  CreateScheduler(GetParam());
  int64_t expected_call_count = 0;
  for (const int prompt_size : {1, 2, 63, 64, 65, 129, 300, 5, 40, 1}) {
    const int max_tokens = 1 + random_() % 70;
    StartStream(MakeRequest(prompt_size, max_tokens));
    expected_call_count +=
        GetBillingRates(model_.config()).CountCalls(prompt_size, 0, max_tokens);
  }

  RunUntilIdle();

  for (const Stream& stream : streams_) ExpectReferenceTokens(stream);
  EXPECT_EQ(experts_.expert_call_count(), expected_call_count);
}

INSTANTIATE_TEST_SUITE_P(ThreadCounts, SchedulerThreadTest,
                         testing::Values(1, 3, 8));

TEST_F(SchedulerTest, PipelinesChunksOfOnePromptInAnyReplyOrder) {
  CreateScheduler(1);
  const Stream* stream = StartStream(MakeRequest(2500, 3));
  while (experts_.pending_calls().size() < 2) event_loop_.run_one();

  RunUntilIdle();

  ExpectReferenceTokens(*stream);
}

TEST_F(SchedulerTest, CachedTokenStatisticOmitsReplays) {
  CreateScheduler(2);
  const GenerationRequest request = MakeRequest(200, 4);
  const Stream* first = StartStream(request);
  RunUntilIdle();
  scheduler_->PublishPrefix(*first->sequence, 0);

  const Stream* repeat = StartStream(request);
  const Stream* replay = StartStream(request, {first->tokens[0]});
  RunUntilIdle();

  EXPECT_EQ(repeat->sequence->cached_token_count, 199);
  EXPECT_EQ(replay->sequence->cached_token_count, 200);
  EXPECT_EQ(scheduler_->GetStatistics().cached_token_count, 199);
}

TEST_F(SchedulerTest, PrefixIsReusedOnlyAfterItIsPublished) {
  CreateScheduler(2);
  GenerationRequest request = MakeRequest(200, 4);
  const Stream* first = StartStream(request);
  RunUntil([&] { return !first->sequence->is_waiting(); });
  scheduler_->PublishPrefix(*first->sequence, 0);  // Ignored before a token.
  RunUntilIdle();
  const Stream* unpublished = StartStream(request);
  EXPECT_EQ(unpublished->sequence->cached_token_count, 0);
  RunUntilIdle();

  scheduler_->PublishPrefix(*first->sequence, 0);
  request.prompt[150] ^= 1;
  const Stream* diverging = StartStream(request);
  request.prompt.resize(128);
  const Stream* contained = StartStream(request);
  RunUntilIdle();

  EXPECT_EQ(diverging->sequence->cached_token_count, 150);
  EXPECT_EQ(contained->sequence->cached_token_count, 127);
  ExpectReferenceTokens(*diverging);
  ExpectReferenceTokens(*contained);
}

TEST_F(SchedulerTest, ReportsPagesFromTheLastTokenOn) {
  CreateScheduler(2);
  request_.publication_time = wire::PUBLICATION_TIME_LAST_TOKEN;
  const Stream* stream = StartStream(MakeRequest(126, 4));
  RunUntil([&] { return stream->tokens.size() == 1; });
  EXPECT_THAT(kv_cache_->prefix_cache().ListPageHashes(), testing::IsEmpty());

  RunUntilIdle();

  EXPECT_EQ(
      kv_cache_->prefix_cache().TakePageChanges(),
      ComputeAllPageHashes(request_.tenant,
                           std::span(stream->sequence->tokens).first(129)));
  EXPECT_EQ(kv_cache_->prefix_cache().GetPageCount(), 0);
  streams_.clear();
  RunUntil([&] { return kv_cache_->prefix_cache().ListPageHashes().empty(); });
}

TEST_F(SchedulerTest, LastTokenOfAStreamRequiresOnlyTheReportOfItsMarker) {
  CreateScheduler(2);
  request_.publication_time = wire::PUBLICATION_TIME_EVERY_TOKEN;
  std::vector<TimePoint> required_times;
  request_.on_pending_prefix = [&](TimePoint time) {
    required_times.push_back(time);
  };
  const Stream* stream = StartStream(MakeRequest(70, 30));
  RunUntil([&] { return stream->tokens.size() == 8; });
  const TimePoint marker_time = Clock::now();
  EXPECT_THAT(kv_cache_->prefix_cache().ListPageHashes(),
              testing::Contains(ComputeAllPageHashes(request_.tenant,
                                                     stream->sequence->tokens)
                                    .back()));

  RunUntilIdle();

  EXPECT_THAT(required_times,
              testing::ElementsAre(TimePoint::min(),
                                   testing::AllOf(testing::Gt(TimePoint::min()),
                                                  testing::Le(marker_time))));
  streams_.clear();
  RunUntil([&] { return kv_cache_->prefix_cache().ListPageHashes().empty(); });
}

TEST_F(SchedulerTest, LastTokenOfAStreamWithoutAMarkerRequiresAllReports) {
  CreateScheduler(2);
  request_.publication_time = wire::PUBLICATION_TIME_EVERY_TOKEN;
  TimePoint required_time;
  request_.on_pending_prefix = [&](TimePoint time) { required_time = time; };
  const Stream* stream = StartStream(MakeRequest(70, 7));
  RunUntil([&] { return stream->tokens.size() == 6; });
  const TimePoint time = Clock::now();

  RunUntilIdle();

  EXPECT_GE(required_time, time);
}

TEST_F(SchedulerTest, NextTurnWaitsForThePublicationOfItsPrefix) {
  CreateScheduler(2);
  request_.publication_time = wire::PUBLICATION_TIME_LAST_TOKEN;
  GenerationRequest request = MakeRequest(100, 4);
  const Stream* first = StartStream(request);
  RunUntilIdle();
  request.prompt = first->sequence->tokens;
  const Stream* next_turn = StartStream(request);
  event_loop_.poll();
  EXPECT_TRUE(next_turn->sequence->is_waiting());

  scheduler_->PublishPrefix(*first->sequence, 3);
  RunUntilIdle();

  EXPECT_EQ(next_turn->sequence->cached_token_count, 103);
  ExpectReferenceTokens(*next_turn);
}

TEST_F(SchedulerTest, WaitForAPublicationThatNeverComesEnds) {
  CreateScheduler(2);
  request_.publication_time = wire::PUBLICATION_TIME_LAST_TOKEN;
  GenerationRequest request = MakeRequest(100, 4);
  const Stream* first = StartStream(request);
  RunUntilIdle();
  const TimePoint start_time = Clock::now();

  request.prompt = first->sequence->tokens;
  const Stream* next_turn = StartStream(request);
  RunUntilIdle();

  EXPECT_GE(Clock::now() - start_time, PendingPrefixes::kWaitTimeout);
  EXPECT_EQ(next_turn->sequence->cached_token_count, 0);
  ExpectReferenceTokens(*next_turn);
}

TEST_F(SchedulerTest, RequestThatOnlySharesAPrefixWaitsBriefly) {
  CreateScheduler(2);
  GenerationRequest request = MakeRequest(100, 4);
  const Stream* first = StartStream(request);
  const Stream* repeat = StartStream(request);
  request.prompt.resize(90);
  request.prompt.resize(120, first->sequence->tokens[90] ^ 1);
  const Stream* sibling = StartStream(request);
  RunUntilIdle();

  for (const Stream* stream : {repeat, sibling}) {
    PendingPrefixes prefixes(kv_cache_->prefix_cache());
    prefixes.Add(first->sequence, 103);
    const TimePoint start_time = stream->sequence->arrival_time;

    EXPECT_TRUE(prefixes.ShouldWait(*stream->sequence, start_time + 100ms));
    EXPECT_FALSE(prefixes.ShouldWait(*stream->sequence, start_time + 250ms));
  }
}

TEST_F(SchedulerTest, ShortPromptThatExtendsAnotherPromptDoesNotWait) {
  CreateScheduler(2);
  GenerationRequest request = MakeRequest(3, 70);
  const Stream* first = StartStream(request);
  request.prompt.resize(8, 9);
  const Stream* other = StartStream(request);
  RunUntilIdle();
  PendingPrefixes prefixes(kv_cache_->prefix_cache());
  prefixes.Add(first->sequence, 72);

  EXPECT_FALSE(
      prefixes.ShouldWait(*other->sequence, other->sequence->arrival_time));
}

TEST_F(SchedulerTest, WaitOfAnEarlierRequestDoesNotShortenThatOfANextTurn) {
  CreateScheduler(2);
  GenerationRequest request = MakeRequest(100, 4);
  const Stream* first = StartStream(request);
  const Stream* repeat = StartStream(request);
  RunUntilIdle();
  request.prompt = first->sequence->tokens;
  const Stream* next_turn = StartStream(request);
  RunUntilIdle();
  PendingPrefixes prefixes(kv_cache_->prefix_cache());
  prefixes.Add(first->sequence, 103);
  const TimePoint start_time = repeat->sequence->arrival_time;
  ASSERT_TRUE(prefixes.ShouldWait(*repeat->sequence, start_time));

  next_turn->sequence->arrival_time = start_time + 3000ms;

  EXPECT_TRUE(prefixes.ShouldWait(*next_turn->sequence, start_time + 3100ms));
}

TEST_F(SchedulerTest, NextTurnDoesNotWaitWithoutAPrefixCache) {
  CreateScheduler(2);
  GenerationRequest request = MakeRequest(100, 4);
  const Stream* first = StartStream(request);
  request.prompt.resize(120, 9);
  const Stream* next_turn = StartStream(request);
  RunUntilIdle();
  PrefixCache cache(/*page_capacity=*/0);
  PendingPrefixes prefixes(cache);
  prefixes.Add(first->sequence, 103);

  EXPECT_FALSE(prefixes.ShouldWait(*next_turn->sequence,
                                   next_turn->sequence->arrival_time));
}

TEST_F(SchedulerTest, PartialPublicationDoesNotExtendTheWait) {
  CreateScheduler(2);
  GenerationRequest request = MakeRequest(100, 4);
  const Stream* first = StartStream(request);
  request.prompt.push_back(request.prompt.back());
  const Stream* next_turn = StartStream(request);
  RunUntilIdle();
  PendingPrefixes prefixes(kv_cache_->prefix_cache());
  prefixes.Add(first->sequence, 100);
  const TimePoint start_time = next_turn->sequence->arrival_time;
  ASSERT_TRUE(prefixes.ShouldWait(*next_turn->sequence, start_time));

  prefixes.RecordPublication(*first->sequence, 64);

  EXPECT_FALSE(prefixes.ShouldWait(*next_turn->sequence,
                                   start_time + PendingPrefixes::kWaitTimeout));
}

TEST_F(SchedulerTest, ProjectsSegmentInSeveralTasksIfArithmeticIsSlow) {
  CreateScheduler(3);
  OverrideNominalMacsPerSecond(1e8);

  const Stream* stream = StartStream(MakeRequest(171, 3));
  RunUntilIdle();

  OverrideNominalMacsPerSecond(0);
  ExpectReferenceTokens(*stream);
}

TEST_F(SchedulerTest, ReplayContinuesWithIdenticalTokens) {
  CreateScheduler(2);
  const GenerationRequest request = MakeRequest(50, 40);
  ASSERT_OK_AND_ASSIGN(ReferenceOutput known, RunReference(model_, request));
  known.tokens.resize(25);

  const Stream* stream = StartStream(request, known.tokens);
  RunUntilIdle();

  ExpectReferenceTokens(*stream);
}

TEST_F(SchedulerTest, SlowRowDelaysOnlyItsOwnStream) {
  gap_limit_ = 50ms;
  CreateScheduler(1);
  const Stream* first = StartStream(MakeRequest(1, 10));
  const Stream* second = StartStream(MakeRequest(1, 10));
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
  CreateScheduler(1);
  const Stream* stream = StartStream(MakeRequest(100, 5));

  WaitForCall().handlers.on_failure(absl::UnavailableError("no expert host"));
  RunUntilIdle();

  EXPECT_THAT(stream->failure,
              HasError(absl::StatusCode::kUnavailable, "no expert host"));
  EXPECT_THAT(stream->tokens, testing::IsEmpty());
}

TEST_F(SchedulerTest, StopFreesMemoryWhileCallIsPending) {
  CreateScheduler(1);
  Stream* stream = StartStream(MakeRequest(100, 5));
  const LocalExpertClient::Call unanswered_call = WaitForCall();

  scheduler_->ReleaseSequence(*std::exchange(stream->sequence, nullptr));
  RunUntilIdle();

  EXPECT_EQ(kv_cache_->pool().used_page_count(), 0);
  EXPECT_EQ(kv_cache_->GetReservedFraction(), 0);
}

TEST_F(SchedulerTest, AdmitsStreamsWhoseMaxTokensExceedTheKvMemory) {
  CreateScheduler(1, kTwoContextBytes);
  for (int index = 0; index < 10; ++index) StartStream(MakeRequest(1, 4000));

  RunUntil([this] { return !streams_.back().tokens.empty(); });

  EXPECT_EQ(scheduler_->GetStatistics().running_sequence_count, 10);
}

TEST_F(SchedulerTest, PreemptsLargestTenantWhenStreamsOutgrowTheKvMemory) {
  CreateScheduler(1, kTwoContextBytes);
  for (int index = 0; index < 30; ++index) StartStream(MakeRequest(1, 400));
  request_.tenant = 1;
  const Stream* other = StartStream(MakeRequest(1, 400));

  RunUntilIdle();

  ExpectReferenceTokens(*other);
  const auto preempted = std::ranges::find_if(
      streams_, [](const Stream& stream) { return !stream.failure.ok(); });
  ASSERT_NE(preempted, streams_.end());
  EXPECT_THAT(preempted->failure,
              HasError(absl::StatusCode::kResourceExhausted, "KV memory"));
  EXPECT_LT(scheduler_->GetStatistics().preempted_sequence_count, 20);
  const Stream* replay = StartStream(preempted->request, preempted->tokens);
  RunUntilIdle();
  ExpectReferenceTokens(*replay);
}

TEST_F(SchedulerTest, NewTenantTakesKvMemoryFromOneThatHoldsAll) {
  CreateScheduler(1, kTwoContextBytes);
  for (int index = 0; index < 80; ++index) StartStream(MakeRequest(1, 4000));
  RunUntil([this] { return scheduler_->GetStatistics().is_full; });

  request_.tenant = 1;
  const Stream* other = StartStream(MakeRequest(1500, 2));
  RunUntil([&] { return other->tokens.size() == 2; });

  ExpectReferenceTokens(*other);
  EXPECT_GT(scheduler_->GetStatistics().preempted_sequence_count, 0);
}

TEST_F(SchedulerTest, ShortReplayPassesItsTenantsPromptsThatWaitForMemory) {
  CreateScheduler(1, 11 << 20);
  for (int index = 0; index < 2; ++index) StartStream(MakeRequest(3900, 190));
  const std::shared_ptr<Sequence> waiting = streams_.back().sequence;
  RunUntil([&] { return waiting->account->is_waiting_for_memory; });

  const Stream* replay = StartStream(MakeRequest(20, 5), {{.token = 9}});
  RunUntil([&] {
    return !replay->sequence->is_waiting() ||
           streams_.front().tokens.size() == 190;
  });

  EXPECT_LT(streams_.front().tokens.size(), 190);
}

TEST_F(SchedulerTest, SegmentsBehindAStalledCallBlockNoOtherTenant) {
  OverrideNominalMacsPerSecond(1e8);  // The long prompt fills the window.
  CreateScheduler(1);
  OverrideNominalMacsPerSecond(0);
  StartStream(MakeRequest(4000, 1));
  const LocalExpertClient::Call unanswered_call = WaitForCall();
  const TimePoint deadline = Clock::now() + std::chrono::seconds(60);

  RunUntil([&] {
    return streams_.front().sequence->GetUnscheduledLoad().empty() ||
           Clock::now() > deadline;
  });
  request_.tenant = 1;
  const Stream* other = StartStream(MakeRequest(20, 1));
  RunUntil([&] { return !other->tokens.empty() || Clock::now() > deadline; });

  EXPECT_EQ(other->tokens.size(), 1);
  EXPECT_THAT(streams_.front().tokens, testing::IsEmpty());
}

TEST_F(SchedulerTest, ServesRequestThatCannotMeetItsLimitsWhenIdle) {
  gap_limit_ = first_token_limit_ = std::chrono::nanoseconds(1);
  CreateScheduler(1);
  request_.group_id = 7;
  for (int index = 0; index < 40; ++index) StartStream(MakeRequest(200, 3));

  RunUntilIdle();

  for (const Stream& stream : streams_) EXPECT_EQ(stream.tokens.size(), 3);
}

TEST_F(SchedulerTest, ReplaysLongestStallFirst) {
  CreateScheduler(1);
  for (int index = 0; index < 100; ++index) {
    StartStream(MakeRequest(1000, 5), {{.token = 9}});
  }
  const Stream& last = streams_.back();
  request_.wait_time = 1h;
  const Stream* oldest = StartStream(MakeRequest(1000, 5), {{.token = 9}});

  RunUntil([&] { return !oldest->sequence->is_waiting(); });

  EXPECT_TRUE(last.sequence->is_waiting());
}

TEST_F(SchedulerTest, PrefillFinishesBesideDecodingThatIsAlwaysLate) {
  gap_limit_ = std::chrono::microseconds(1);
  CreateScheduler(1);
  const Stream* late = StartStream(MakeRequest(5, 4000));
  RunUntil([&] { return !late->tokens.empty(); });

  const Stream* replay = StartStream(MakeRequest(2000, 3), {{.token = 9}});
  RunUntil([&] { return replay->tokens.size() == 3; });

  EXPECT_FALSE(late->sequence->is_stopped());
}

TEST_F(SchedulerTest, DeferredPromptsMatchReference) {
  CreateScheduler(1);
  request_.is_tenant_flooding = true;
  const Stream* decoding = StartStream(MakeRequest(5, 3));
  RunUntil([&] { return !decoding->tokens.empty(); });
  for (const int size : {5, 5, 2500}) StartStream(MakeRequest(size, 2));

  RunUntilIdle();

  for (const Stream& stream : streams_) ExpectReferenceTokens(stream);
}

TEST_F(SchedulerTest, ReleaseRemovesQueuedPromptsFromPrefillDelay) {
  CreateScheduler(1);
  for (int index = 0; index < 30; ++index) StartStream(MakeRequest(3000, 2));
  const LocalExpertClient::Call unanswered_call = WaitForCall();
  ASSERT_FALSE(streams_.back().sequence->GetUnscheduledLoad().empty());
  ASSERT_GT(scheduler_->GetStatistics().prefill_delay, Duration::zero());

  for (Stream& stream : streams_) {
    scheduler_->ReleaseSequence(*std::exchange(stream.sequence, nullptr));
  }
  RunUntilIdle();

  EXPECT_EQ(scheduler_->GetStatistics().prefill_delay, Duration::zero());
}

TEST_F(SchedulerTest, RefusesExpiredRequestsButNoRecovery) {
  first_token_limit_ = 1ms;
  CreateScheduler(1);
  const GenerationRequest request = MakeRequest(1000, 5);
  for (int index = 0; index < 100; ++index) StartStream(request);
  const Stream* replay = StartStream(request, {{.token = 9}});

  RunUntilIdle();

  EXPECT_THAT(streams_.front().failure,
              HasError(absl::StatusCode::kResourceExhausted, "prefill queue"));
  EXPECT_EQ(replay->tokens.size(), 5);
}

TEST_F(SchedulerTest, RedirectsAtOnceOnlyWithAnAlternative) {
  CreateScheduler(1, kTwoContextBytes);
  for (int index = 0; index < 80; ++index) StartStream(MakeRequest(1, 4000));
  RunUntil([this] { return scheduler_->GetStatistics().is_full; });

  const Stream* waiting = StartStream(MakeRequest(1, 2));
  request_.has_alternative = true;
  const Stream* redirected = StartStream(MakeRequest(1, 2));
  RunUntil([&] { return !redirected->failure.ok(); });

  EXPECT_TRUE(waiting->sequence->is_waiting());
}

TEST_F(SchedulerTest, StragglerChangesNoTokenAndRacesWithNoKvWrite) {
  CreateScheduler(1);
  const StragglingDecoder decoder(*model_.decoder);
  RepeatingExecutor executor;
  scheduler_.emplace(event_loop_, decoder, *kv_cache_, experts_, executor,
                     SchedulerOptions{.gap_limit = gap_limit_,
                                      .first_token_limit = first_token_limit_});
  request_.unpaced_token_count = 4;

  const Stream* stream = StartStream(MakeRequest(20, 4));
  RunUntil([&] { return stream->tokens.size() == 4; });
  scheduler_.reset();

  ExpectReferenceTokens(*stream);
  EXPECT_EQ(decoder.repeat_count(), 4);
  EXPECT_EQ(decoder.race_count(), 0);
}

}  // namespace
}  // namespace moeserve
