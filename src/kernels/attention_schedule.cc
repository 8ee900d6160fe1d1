#include "kernels/attention_schedule.h"

#include <algorithm>

#include "base/mapped_memory.h"
#include "kernels/arithmetic.h"
#include "kernels/layout.h"

namespace moeserve {
namespace {

using Visit = AttentionSchedule::Visit;

constexpr int kSpanPageCount = kSpanPositionCount / kKvPagePositionCount;
// The blocks that are prefetched during one visit must fit the L2 cache.
constexpr int kMaxInterleavedRowCount = 16;

std::span<const AttentionRow> GetFirstRun(std::span<const AttentionRow> rows) {
  size_t size = 1;
  while (size < rows.size() && size < AttentionSchedule::kMaxRunRowCount &&
         rows[size].kv_pages == rows[0].kv_pages) {
    ++size;
  }
  return rows.first(size);
}

// Appends the visits of `rows`, and returns their work.
int64_t ListVisits(AttentionShape shape, std::span<const AttentionRow> rows,
                   int batch_index, int max_row_count,
                   std::vector<Visit>& visits) {
  int64_t work = 0;
  std::span<std::byte* const> previous_full_pages;
  while (!rows.empty()) {
    const std::span<const AttentionRow> run = GetFirstRun(rows);
    const int row_count = run.size();
    rows = rows.subspan(row_count);
    const int position_count =
        std::ranges::max(run, {}, &AttentionRow::position).position + 1;
    const int page_count =
        DivideRoundingUp(position_count, kKvPagePositionCount);
    const std::span full_pages(run[0].kv_pages,
                               position_count / kKvPagePositionCount);
    const int cached_page_count =
        std::ranges::mismatch(full_pages, previous_full_pages).in1 -
        full_pages.begin();
    previous_full_pages = full_pages;

    const size_t first_index = visits.size();
    for (int kv_head = 0; kv_head < shape.kv_head_count; ++kv_head) {
      for (int page = 0; page < page_count; page += kSpanPageCount) {
        const int end_page = std::min(page + kSpanPageCount, page_count);
        const int uncached_page_count =
            end_page - std::clamp(cached_page_count, page, end_page);
        for (int row = 0; row < row_count; row += max_row_count) {
          visits.push_back({run, batch_index, row,
                            std::min(row + max_row_count, row_count), kv_head,
                            page, end_page - page,
                            row == 0 ? uncached_page_count : 0});
        }
      }
    }
    visits[first_index].starts_run = true;
    visits.back().ends_run = true;
    work += shape.kv_head_count * page_count * row_count;
  }
  return work;
}

// A visit precedes those of the other list that end at a larger fraction of
// their list's work.
void MergeVisits(std::array<std::span<const Visit>, 2> lists,
                 std::array<int64_t, 2> total_work,
                 std::vector<Visit>& merged) {
  std::array<int64_t, 2> work{};
  const auto get_end = [&](int list) {
    return lists[list].empty()
               ? INT64_MAX
               : (work[list] + lists[list][0].GetWork()) * total_work[1 - list];
  };
  while (!lists[0].empty() || !lists[1].empty()) {
    const int list = get_end(1) <= get_end(0);
    work[list] += merged.emplace_back(lists[list][0]).GetWork();
    lists[list] = lists[list].subspan(1);
  }
}

}  // namespace

void AttentionSchedule::Plan(AttentionShape shape,
                             std::span<const AttentionBatch> batches) {
  const bool is_interleaved = batches.size() > 1;
  std::array<int64_t, kMaxAttentionBatchCount> work{};
  for (size_t index = 0; index < batches.size(); ++index) {
    batch_visits_[index].clear();
    work[index] =
        ListVisits(shape, batches[index].rows, index,
                   is_interleaved ? kMaxInterleavedRowCount : kMaxRunRowCount,
                   batch_visits_[index]);
  }
  total_work_ = work[0] + work[1];
  visits_ = batch_visits_[0];
  if (is_interleaved) {
    merged_visits_.clear();
    MergeVisits({batch_visits_[0], batch_visits_[1]}, work, merged_visits_);
    visits_ = merged_visits_;
  }

  blocks_.clear();
  for (const Visit& visit : visits_) {
    const size_t block_offset = KvBlock::GetOffset(
        shape, batches[visit.batch_index].layer, visit.kv_head);
    const std::span pages(visit.run[0].kv_pages + visit.first_page,
                          visit.page_count);
    for (const std::byte* page : pages.last(visit.uncached_page_count))
      blocks_.push_back(page + block_offset);
  }
  while (blocks_.size() % kBlockGroupSize != 0)
    blocks_.push_back(blocks_.back());
}

}  // namespace moeserve
