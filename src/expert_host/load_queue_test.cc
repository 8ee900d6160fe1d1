#include "expert_host/load_queue.h"

#include <vector>

#include "gmock/gmock.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""ms;
using ::testing::ElementsAre;
using Load = LoadQueue::Load;

constexpr TimePoint kQueueStart;

std::vector<Load> TakeReadyLoads(LoadQueue& queue, TimePoint now) {
  std::vector<Load> loads;
  while (const auto load = queue.TakeNextLoad(now)) loads.push_back(*load);
  return loads;
}

TEST(LoadQueueTest, ReadsDemandedExpertsFirstInDemandOrder) {
  LoadQueue queue({});
  queue.AddBlock(0, 0b111, kQueueStart);
  queue.AddBlock(1, 0b11, kQueueStart);
  queue.Prioritize({1, 1});
  queue.Prioritize({0, 2});
  queue.Prioritize({1, 1});
  queue.Prioritize({5, 5});

  EXPECT_THAT(
      TakeReadyLoads(queue, kQueueStart),
      ElementsAre(Load{1, 1}, Load{0, 2}, Load{0, 0}, Load{0, 1}, Load{1, 0}));
  EXPECT_EQ(queue.GetNextLoadTime(), std::nullopt);
}

TEST(LoadQueueTest, LimitsBandwidthOfEachBlockSeparately) {
  LoadQueue queue(10ms);
  queue.AddBlock(0, 0b11, kQueueStart);
  queue.AddBlock(1, 0b11, kQueueStart);
  EXPECT_EQ(queue.TakeNextLoad(kQueueStart + 9ms), std::nullopt);

  EXPECT_THAT(TakeReadyLoads(queue, kQueueStart + 10ms),
              ElementsAre(Load{0, 0}, Load{1, 0}));
  EXPECT_EQ(queue.GetNextLoadTime(), kQueueStart + 20ms);
}

TEST(LoadQueueTest, SkipsBackgroundLoadsUntilRowsWaitForThem) {
  LoadQueue queue({});
  queue.AddBlock(0, 0x3, {}, Priority::kBackground);
  queue.AddBlock(1, 0x1, {}, Priority::kUrgent);
  EXPECT_EQ(queue.TakeNextLoad({}, Priority::kUrgent), (LoadQueue::Load{1, 0}));
  EXPECT_EQ(queue.TakeNextLoad({}, Priority::kUrgent), std::nullopt);
  EXPECT_EQ(queue.GetNextLoadTime(Priority::kUrgent), std::nullopt);

  queue.Prioritize({0, 1});

  EXPECT_EQ(queue.TakeNextLoad({}, Priority::kUrgent), (LoadQueue::Load{0, 1}));
  EXPECT_EQ(queue.TakeNextLoad({}, Priority::kBackground),
            (LoadQueue::Load{0, 0}));
}

}  // namespace
}  // namespace moeserve
