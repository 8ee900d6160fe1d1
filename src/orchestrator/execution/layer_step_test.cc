#include "orchestrator/execution/layer_step.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "gtest/gtest.h"
#include "model/model_testing.h"

namespace moeserve {
namespace {

TEST(LayerStepTest, FirstDecodeLayerGroupsRowsWithCommonPages) {
  constexpr int kPrefixCount = 3;
  constexpr int kRowCount = 4 * kPrefixCount;
  const auto decoder = *Decoder::Load(GetTinyModelDirectory());
  const CostModel cost_model(decoder->config(), 1);
  KvCache cache(*KvPagePool::Create(decoder->GetKvPageShape(), 16 << 20), 0);
  std::vector<KvPage> prefixes(kPrefixCount);
  for (KvPage& page : prefixes) page = cache.TryAllocatePage();
  SegmentList segments;
  for (int row = 0; row < kRowCount; ++row) {
    SequenceRequest request;
    request.generation.prompt.resize(kKvPagePositionCount + 1);
    request.generation.max_tokens = 1;
    const auto sequence = std::make_shared<Sequence>(request, cache);
    ASSERT_TRUE(sequence->page_table.TryReserve(kKvPagePositionCount + 1));
    sequence->page_table.AdoptPrefix(
        {kKvPagePositionCount, {prefixes[row % kPrefixCount]}});
    sequence->scheduled_count = kKvPagePositionCount;
    segments.push_back(std::make_unique<Segment>(sequence, *decoder, cost_model,
                                                 Priority::kUrgent));
  }

  LayerStep step(*decoder, 0, std::move(segments), Priority::kUrgent, 1);

  std::vector<const std::byte*> first_pages;
  for (const auto& segment : step.segments())
    first_pages.push_back(segment->rows[0].kv_pages[0]);
  ASSERT_EQ(first_pages.size(), kRowCount);
  EXPECT_EQ(
      std::unique(first_pages.begin(), first_pages.end()) - first_pages.begin(),
      kPrefixCount);
}

}  // namespace
}  // namespace moeserve
