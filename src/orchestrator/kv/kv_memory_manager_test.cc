#include "orchestrator/kv/kv_memory_manager.h"

#include <random>

#include "orchestrator/scheduling/planner_testing.h"

namespace moeserve {
namespace {

// The memory has 511 pages.
class KvMemoryManagerTest : public PlannerFixture {
 protected:
  // Returns a sequence that has asked for `page_count` pages, and decodes if it
  // got them.
  std::shared_ptr<Sequence> RequestPages(TenantId tenant, int page_count,
                                         bool is_recovery = false) {
    auto sequence =
        MakeSequence({.tenant = tenant,
                      .reason = is_recovery ? wire::START_REASON_RECOVERY
                                            : wire::START_REASON_NEW},
                     (page_count - 1) * kKvPagePositionCount);
    sequence->TransitionTo(Sequence::State::kQueued);
    if (memory_.TryAdmit(sequence, now_)) {
      sequence->TransitionTo(Sequence::State::kPrefilling);
      sequence->TransitionTo(Sequence::State::kDecoding);
    }
    return sequence;
  }

  void Release(Sequence& sequence) {
    sequence.TransitionTo(Sequence::State::kReleased);
    memory_.RecordStop(sequence);
  }

  int preemption_count_ = 0;
  KvMemoryManager memory_{kv_cache_, /*headroom=*/0, [this](Sequence& victim) {
                            ++preemption_count_;
                            Release(victim);
                          }};
};

TEST_F(KvMemoryManagerTest, PreemptsOnlyIfThatAdmitsTheWaitingSequence) {
  std::mt19937 random(1);
  std::vector<std::shared_ptr<Sequence>> admitted;
  int refusal_count = 0;

  for (int step = 0; step < 5000; ++step) {
    const int previous_count = preemption_count_;
    const TenantId tenant = random() % 6;
    const auto sequence =
        RequestPages(tenant, 2 + random() % (step % 2 == 0 ? 3 : 125));
    std::erase_if(admitted, std::mem_fn(&Sequence::is_released));
    if (sequence->has_memory()) {
      admitted.push_back(sequence);
      continue;
    }
    ASSERT_EQ(preemption_count_, previous_count) << "step=" << step;
    ++refusal_count;
    Release(*sequence);
    Release(*admitted[random() % admitted.size()]);
  }

  EXPECT_GT(preemption_count_, 100);
  EXPECT_GT(refusal_count, 100);
}

TEST_F(KvMemoryManagerTest, FreedPagesGoToTheHeadOfTheQueue) {
  const auto first = RequestPages(1, 250);
  const auto second = RequestPages(2, 250);
  const auto head = RequestPages(3, 255);
  const auto later = RequestPages(4, 10);
  EXPECT_EQ(later->state, Sequence::State::kAwaitingMemory);

  Release(*first);
  memory_.ServeWaiters(now_);

  EXPECT_EQ(head->state, Sequence::State::kQueued);
  EXPECT_FALSE(later->has_memory());
}

TEST_F(KvMemoryManagerTest, TenantThatHoldsLessPassesOneThatWaits) {
  const auto running = RequestPages(1, 400);
  const auto waiting = RequestPages(1, 400);

  EXPECT_TRUE(RequestPages(2, 10)->has_memory());
  EXPECT_FALSE(waiting->has_memory());
}

TEST_F(KvMemoryManagerTest, PinnedPagesOfAVictimGoToItsPreemptor) {
  const auto first = RequestPages(1, 255);
  const auto victim = RequestPages(1, 255);
  const auto earlier = RequestPages(3, 256, /*is_recovery=*/true);
  std::optional<KvCache::PagePin> pin(std::in_place, victim->page_table);
  const auto preemptor = RequestPages(2, 100);
  ASSERT_TRUE(victim->is_released());
  EXPECT_FALSE(preemptor->has_memory());

  pin.reset();
  memory_.ServeWaiters(now_);

  EXPECT_TRUE(preemptor->has_memory());
  EXPECT_EQ(preemption_count_, 1);
}

TEST_F(KvMemoryManagerTest, OverdueReplayPreemptsNoTenantThatHoldsLess) {
  const auto own = RequestPages(1, 300);
  const auto other = RequestPages(2, 200);
  const auto replay = RequestPages(1, 300, /*is_recovery=*/true);
  memory_.ServeWaiters(now_ + KvMemoryManager::kTimeSlice / 2);
  ASSERT_EQ(preemption_count_, 0);

  memory_.ServeWaiters(now_ + KvMemoryManager::kTimeSlice);

  EXPECT_TRUE(replay->has_memory());
  EXPECT_TRUE(own->is_released());
  EXPECT_FALSE(other->is_released());
}

TEST_F(KvMemoryManagerTest, FinishedSequenceLosesOnlyItsPages) {
  const auto finished = RequestPages(1, 400);
  finished->TransitionTo(Sequence::State::kFinished);
  memory_.RecordStop(*finished);

  EXPECT_TRUE(RequestPages(1, 400)->has_memory());
  EXPECT_FALSE(finished->has_memory());
  EXPECT_FALSE(finished->is_released());
}

TEST_F(KvMemoryManagerTest, VisitsPerTokenDoNotGrowWithStreamsOrTenants) {
  for (const int stream_count : {2'000, 20'000}) {
    KvCache cache(
        *KvPagePool::Create({1, kOsPageSize}, stream_count * 2 * kOsPageSize),
        0);
    int preemption_count = 0;
    KvMemoryManager memory(cache, /*headroom=*/0, [&](Sequence& victim) {
      ++preemption_count;
      victim.TransitionTo(Sequence::State::kReleased);
      memory.RecordStop(victim);
    });
    std::vector<std::shared_ptr<Sequence>> streams;
    for (int index = 0; index < stream_count * 9 / 10; ++index) {
      const auto& stream = streams.emplace_back(std::make_shared<Sequence>(
          SequenceRequest{.tenant = index / 2,
                          .generation = {.prompt = {1}, .max_tokens = 1000}},
          cache));
      stream->account = fair_queue_.GetAccount(stream->request.tenant, 1);
      stream->TransitionTo(Sequence::State::kQueued);
      ASSERT_TRUE(memory.TryAdmit(stream, now_));
      stream->TransitionTo(Sequence::State::kPrefilling);
    }

    int64_t token_count = 0;
    for (int position = 0; position < 150; ++position) {
      for (const auto& stream : streams) {
        if (stream->is_released()) continue;
        stream->tokens.push_back(1);
        memory.RecordToken(stream);
        stream->TransitionTo(Sequence::State::kDecoding);
        ASSERT_TRUE(memory.ExtendOrPreempt(stream, now_));
        if (++token_count % 100 == 0) memory.ServeWaiters(now_);
        ASSERT_LT(memory.visit_count(), 20 * token_count);
      }
    }

    EXPECT_GT(preemption_count, stream_count / 5);
    EXPECT_LT(preemption_count, stream_count / 2);
  }
}

TEST_F(KvMemoryManagerTest, FindsTheComputedPrefixOfAnOutputAmongOtherPrompts) {
  std::vector<std::shared_ptr<Sequence>> sequences;
  for (const auto& [tenant, prompt, output] :
       std::vector<std::tuple<TenantId, TokenId, TokenId>>{
           {1, 4, 7}, {1, 5, 7}, {1, 5, 8}, {1, 6, 7}, {2, 5, 9}}) {
    const auto& sequence = sequences.emplace_back(std::make_shared<Sequence>(
        SequenceRequest{.tenant = tenant,
                        .generation = {.prompt = {3, prompt}, .max_tokens = 9}},
        kv_cache_));
    sequence->account = fair_queue_.GetAccount(tenant, 1);
    sequence->TransitionTo(Sequence::State::kQueued);
    ASSERT_TRUE(memory_.TryAdmit(sequence, now_));
    sequence->TransitionTo(Sequence::State::kPrefilling);
    sequence->page_table.AllocatePositions(4);
    memory_.RecordToken(sequence);
    sequence->tokens.insert(sequence->tokens.end(), {output, 1});
  }
  const auto count_tokens = [&](TenantId tenant,
                                const std::vector<TokenId>& tokens) {
    return memory_.FindComputedPrefix(tenant, tokens).token_count;
  };

  EXPECT_EQ(count_tokens(1, {3}), 1);
  EXPECT_EQ(count_tokens(1, {3, 5, 7, 1}), 3);
  EXPECT_EQ(count_tokens(1, {3, 5, 9, 1}), 2);
  EXPECT_EQ(count_tokens(3, {3, 5, 9, 1}), 0);
  Release(*sequences[1]);
  EXPECT_EQ(count_tokens(1, {3, 5, 7, 1}), 2);
}

}  // namespace
}  // namespace moeserve
