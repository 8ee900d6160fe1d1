#include "model/decoder.h"

#include <cstring>
#include <vector>

#include "base/mapped_memory.h"
#include "base/status_testing.h"
#include "model/kernels/expert.h"
#include "model/kernels/quantize.h"
#include "model/model_testing.h"

namespace moeserve {
namespace {

constexpr int kSequenceCount = 3;
constexpr int kRowCount = kSequenceCount * kKvPagePositionCount;
constexpr int kHiddenSize = 64;
const size_t kRecordSize =
    ExpertRowLayout({.hidden_size = kHiddenSize}).input_byte_size();

using Residual = std::array<float, kHiddenSize>;

struct LayerOutput {
  friend bool operator==(const LayerOutput&, const LayerOutput&) = default;

  std::vector<Residual> residuals{kRowCount};
  std::vector<std::byte> expert_inputs{kRowCount * kRecordSize};
  std::vector<float> logits;
};

// Runs layer 0 on rows that alternate between the sequences, `batch_size` rows
// per call. The KV pages and queries initially hold `fill_byte`.
LayerOutput RunLayer(const Decoder& decoder, int batch_size, int fill_byte) {
  const size_t pages_size =
      decoder.GetKvPageShape().GetArrayByteSize(kSequenceCount);
  const MappedMemory memory = *MappedMemory::Reserve(
      pages_size + kRowCount * decoder.GetQueryByteSize(),
      MappedMemory::PageSize::kSmall);
  std::memset(memory.data(), fill_byte, memory.size());
  std::array<std::byte*, kSequenceCount> pages{};
  LayerOutput output;
  std::vector<TokenRow> rows;
  for (int i = 0; i < kRowCount; ++i) {
    const int sequence = i % kSequenceCount;
    pages[sequence] =
        memory.data() + decoder.GetKvPageShape().GetPageOffset(sequence);
    rows.push_back({output.residuals[i].data(),
                    memory.data() + pages_size + i * decoder.GetQueryByteSize(),
                    &pages[sequence], i / kSequenceCount});
    decoder.EmbedToken(i * 41, rows[i].residual);
  }
  const int vocabulary_size = decoder.config().vocabulary_size;
  output.logits.resize(kRowCount * vocabulary_size);
  for (int start = 0; start < kRowCount; start += batch_size) {
    const auto batch =
        std::span(rows).subspan(start, std::min(batch_size, kRowCount - start));
    decoder.ProjectQkv(0, batch);
    decoder.AttendAndRoute(0, batch,
                           &output.expert_inputs[start * kRecordSize]);
    decoder.ComputeLogits(batch, &output.logits[start * vocabulary_size]);
  }
  return output;
}

TEST(DecoderTest, ResultIsIndependentOfBatchSizeAndStaleMemory) {
  ASSERT_OK_AND_ASSIGN(const auto decoder,
                       Decoder::Load(GetTinyModelDirectory()));
  const LayerOutput expected = RunLayer(*decoder, 1, 0);

  for (const int batch_size : {1, 2, 7, 97, kRowCount}) {
    EXPECT_TRUE(RunLayer(*decoder, batch_size, 0xff) == expected) << batch_size;
  }
}

TEST(DecoderTest, SlicesOfTheVocabularyGiveTheSameLogits) {
  ASSERT_OK_AND_ASSIGN(const auto decoder,
                       Decoder::Load(GetTinyModelDirectory()));
  Residual residual;
  decoder->EmbedToken(100, residual.data());
  const std::vector<TokenRow> rows(2, {.residual = residual.data()});
  std::vector<float> expected(rows.size() * decoder->config().vocabulary_size);
  decoder->ComputeLogits(rows, expected.data());

  for (const int slice_count : {3, 200}) {  // Some of 200 are empty.
    std::vector<float> logits(expected.size());
    for (int index = 0; index < slice_count; ++index)
      decoder->ComputeLogitSlice(rows, index, slice_count, logits.data());
    EXPECT_TRUE(logits == expected) << slice_count;
  }
}

TEST(DecoderTest, CombinedAndSeparateExpertResultsAreEquivalent) {
  ASSERT_OK_AND_ASSIGN(const auto decoder,
                       Decoder::Load(GetTinyModelDirectory()));
  struct Vector {
    QuantizedVector header;
    std::array<int8_t, kHiddenSize> values;
  };
  std::array<float, kPresetExpertsPerToken> gates = {0.1, 0.2, 0.3, 0.4};
  Vector activation{};
  const ExpertInput input = {.gates = gates, .activation = activation.header};
  std::array<Vector, kPresetExpertsPerToken> outputs{};
  ExpertResult separate_result;
  for (int slot = 0; slot < kPresetExpertsPerToken; ++slot) {
    Residual values;
    decoder->EmbedToken(100 + slot, values.data());
    QuantizeVector(values, &outputs[slot].header);
    separate_result.outputs[slot] = &outputs[slot].header;
  }
  Vector combined{};
  CombineExpertOutputs(kHiddenSize,
                       std::span(separate_result.outputs).first(gates.size()),
                       input.gates, &combined.header);

  Residual from_separate{};
  Residual from_combined{};
  decoder->AddExpertResult(input, separate_result, from_separate.data());
  decoder->AddExpertResult(input, {.combined = &combined.header},
                           from_combined.data());

  EXPECT_EQ(from_separate, from_combined);
  EXPECT_NE(from_separate, Residual{});
}

}  // namespace
}  // namespace moeserve
