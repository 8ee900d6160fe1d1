// The inputs of a matrix product, in the form that its tiles read.

// Highway includes this file once per target.
#if defined(MOESERVE_MODEL_KERNELS_INPUT_BATCH_INL_H_) == \
    defined(HWY_TARGET_TOGGLE)
#ifdef MOESERVE_MODEL_KERNELS_INPUT_BATCH_INL_H_
#undef MOESERVE_MODEL_KERNELS_INPUT_BATCH_INL_H_
#else
#define MOESERVE_MODEL_KERNELS_INPUT_BATCH_INL_H_
#endif

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>

#include "model/kernels/dot_product-inl.h"
#include "model/kernels/layout.h"
#include "model/kernels/panel_schedule.h"
#include "model/kernels/quantized_vector.h"
#include "model/kernels/scratch_array.h"

HWY_BEFORE_NAMESPACE();
namespace moeserve::HWY_NAMESPACE {

// A run is a set of groups whose products a tile adds in 16 bits before it
// widens them: from one block of kDimensionMultiple columns, those that are
// kRunStride columns apart. Long runs are faster if most values are small.
inline constexpr int kShortRunLength = 1;
inline constexpr int kLongRunLength = MOESERVE_HAS_WORD_SUMS ? 4 : 1;
inline constexpr int kRunStride = 16;

// Values that were removed from a row, because a 16-bit sum could overflow with
// them. A tile adds their products separately.
struct Outlier {
  uint32_t group;  // Only one byte of each pair is not 0.
  int32_t column;
};

class InputBatch {
 public:
  // Discards all rows. Each new one has at most `max_column_count` values.
  void Reset(int row_count, int max_column_count) {
    row_count_ = row_count;
    row_stride_ = max_column_count;
    values_ = value_storage_.Reserve(kMaxBatchSize * row_stride_);
    if (MOESERVE_HAS_WORD_SUMS)
      outliers_ = outlier_storage_.Reserve(kMaxBatchSize * row_stride_ / 2);
  }

  // Completes `row`, whose values the caller has written. Rows are completed in
  // ascending order from 0; doing so again replaces them.
  template <int kRunLength>
  HWY_INLINE void FinishRow(int row, int column_count, float scale) {
    scales_[row] = scale;
    bias_corrections_[row] = ComputeBiasCorrection(GetRow(row), column_count);
#if MOESERVE_HAS_WORD_SUMS
    RemoveOutliers<kRunLength>(row, column_count);
#endif
  }

  // Writes and completes `row`, for runs of kShortRunLength.
  HWY_INLINE void CopyRow(int row, int column_count,
                          const QuantizedVector& input) {
    int8_t* const values = GetRow(row);
    for (int i = 0; i < column_count; i += kDimensionMultiple)
      std::memcpy(values + i, input.values() + i, kDimensionMultiple);
    FinishRow<kShortRunLength>(row, column_count, input.scale);
  }

  int8_t* GetRow(int row) const { return values_ + row * row_stride_; }
  std::span<const Outlier> GetOutliers(int row) const {
    return {outliers_ + outlier_begins_[row],
            outliers_ + outlier_begins_[row + 1]};
  }

  int row_count() const { return row_count_; }
  ptrdiff_t row_stride() const { return row_stride_; }
  const float* scales() const { return scales_.data(); }
  const int32_t* bias_corrections() const { return bias_corrections_.data(); }

 private:
#if MOESERVE_HAS_WORD_SUMS
  // A biased weight is at most 255. So a 16-bit sum cannot overflow if its
  // positive values, and the magnitudes of its negative ones, total at most
  // this.
  static constexpr int kMaxValueSum = 128;

  // Returns a bit for each group of a block of kDimensionMultiple `values`,
  // which is set if the group does not fit into its run.
  template <int kRunLength>
  static HWY_INLINE uint32_t FindOutliers(const int8_t* values) {
    const __m128i zero = _mm_setzero_si128();
    const __m128i ones = _mm_set1_epi8(1);
    __m128i positive_sums = zero;
    __m128i negative_sums = zero;
    uint32_t fitting_groups = 0;
#pragma GCC unroll 4
    for (int begin = 0; begin < kDimensionMultiple; begin += kRunStride) {
      const __m128i bytes =
          _mm_load_si128(reinterpret_cast<const __m128i*>(values + begin));
      const __m128i positives =
          _mm_maddubs_epi16(ones, _mm_max_epi8(bytes, zero));
      const __m128i negatives =
          _mm_maddubs_epi16(ones, _mm_min_epi8(bytes, zero));
      const __m128i largest_sums =
          _mm_max_epi16(_mm_add_epi16(positive_sums, positives),
                        _mm_sub_epi16(negative_sums, negatives));
      const __m128i fits = _mm_cmpeq_epi32(
          _mm_cmpgt_epi16(largest_sums, _mm_set1_epi16(kMaxValueSum)), zero);
      if constexpr (kRunLength > 1) {
        positive_sums =
            _mm_add_epi16(positive_sums, _mm_and_si128(positives, fits));
        negative_sums =
            _mm_sub_epi16(negative_sums, _mm_and_si128(negatives, fits));
      }
      fitting_groups |= _mm_movemask_ps(_mm_castsi128_ps(fits))
                        << begin / kGroupSize;
    }
    return fitting_groups ^ 0xffff;
  }

  template <int kRunLength>
  HWY_INLINE void RemoveOutliers(int row, int column_count) {
    // A short run fits without its odd bytes.
    constexpr uint32_t kOddBytes = 0xff00ff00;
    int8_t* const values = GetRow(row);
    Outlier* outlier = outliers_ + outlier_begins_[row];
    for (int begin = 0; begin < column_count; begin += kDimensionMultiple) {
      for (uint32_t groups = FindOutliers<kRunLength>(values + begin);
           groups != 0; groups &= groups - 1) {
        const int column = begin + std::countr_zero(groups) * kGroupSize;
        uint32_t group = 0;
        std::memcpy(&group, values + column, kGroupSize);
        *outlier++ = {group & kOddBytes, column};
        group &= ~kOddBytes;
        if constexpr (kRunLength > 1) {
          *outlier++ = {group, column};
          group = 0;
        }
        std::memcpy(values + column, &group, kGroupSize);
      }
    }
    outlier_begins_[row + 1] = outlier - outliers_;
  }
#endif

  ScratchArray<int8_t> value_storage_;
  ScratchArray<Outlier> outlier_storage_;
  int row_count_ = 0;
  ptrdiff_t row_stride_ = 0;
  int8_t* values_ = nullptr;
  Outlier* outliers_ = nullptr;
  std::array<float, kMaxBatchSize> scales_;
  std::array<int32_t, kMaxBatchSize> bias_corrections_;
  std::array<int, kMaxBatchSize + 1> outlier_begins_{};
};

}  // namespace moeserve::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif  // MOESERVE_MODEL_KERNELS_INPUT_BATCH_INL_H_
