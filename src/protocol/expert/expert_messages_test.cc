#include "protocol/expert/expert_messages.h"

#include <array>
#include <vector>

#include "base/status_testing.h"
#include "gtest/gtest.h"
#include "net/rpc/frame.h"

namespace moeserve {
namespace {

using Experts = std::array<uint8_t, kPresetExpertsPerToken>;

constexpr uint8_t kNone = ExpertInput::kNoExpert;
constexpr auto kInvalid = absl::StatusCode::kInvalidArgument;
constexpr ExpertCallHeader kHeader{
    .call_id = 7, .row_count = 1, .layer = 2, .block_size = 4};
const ModelConfig kConfig{
    .layer_count = 3, .expert_count = 40, .hidden_size = 8};

SharedBuffer MakeCall(const ExpertCallHeader& header,
                      const std::vector<Experts>& rows) {
  const size_t input_size = ExpertRowLayout(kConfig).input_byte_size();
  SharedBuffer payload(sizeof header + rows.size() * input_size);
  std::memcpy(payload.data(), &header, sizeof header);
  for (size_t index = 0; index < rows.size(); ++index) {
    std::memcpy(payload.data() + sizeof header + index * input_size,
                rows[index].data(), kPresetExpertsPerToken);
  }
  return payload;
}

TEST(ExpertCallTest, ParsesWholeAndPartialRows) {
  ExpertCallHeader header = kHeader;
  header.row_count = 2;
  ASSERT_OK_AND_ASSIGN(
      const ExpertCall call,
      ParseExpertCall(MakeCall(header, {{0, 1, 2, 39}, {kNone, 4, kNone, 5}}),
                      kConfig));

  EXPECT_EQ(call.header.call_id, 7);
  EXPECT_EQ(call.experts, 0b110111 | MakeExpertMask(39));
  EXPECT_EQ(CountOutputVectors(call.GetInput(0)), 1);
  EXPECT_EQ(CountOutputVectors(call.GetInput(1)), 2);
}

TEST(ExpertCallTest, RejectsInvalidExperts) {
  for (const Experts& experts :
       std::vector<Experts>{{0, 1, 2, 40},
                            {0, 2, 1, 3},
                            {1, kNone, 1, 3},
                            {kNone, kNone, kNone, kNone}}) {
    EXPECT_THAT(ParseExpertCall(MakeCall(kHeader, {experts}), kConfig),
                HasError(kInvalid, "experts of row 0"));
  }
}

TEST(ExpertCallTest, RejectsInvalidHeaders) {
  const auto parse = [](const ExpertCallHeader& header) {
    return ParseExpertCall(MakeCall(header, {{0, 1, 2, 3}}), kConfig);
  };
  EXPECT_THAT(parse({.row_count = 1, .layer = 3, .block_size = 1}),
              HasError(kInvalid, "layer must be in [0, 2]; got 3"));
  EXPECT_THAT(parse({.row_count = 1}), HasError(kInvalid, "block_size"));
  EXPECT_THAT(parse({.block_size = 1}), HasError(kInvalid, "row_count"));
  EXPECT_THAT(parse({.row_count = 2, .block_size = 1}),
              HasError(kInvalid, "payload size"));
  EXPECT_THAT(
      parse({.row_count = 1, .block_size = 1, .cold_policy = ColdPolicy{3}}),
      HasError(kInvalid, "cold_policy"));
  EXPECT_THAT(ParseExpertCall(SharedBuffer(15), kConfig),
              HasError(kInvalid, "payload size"));
}

TEST(ExpertReplyTest, ParsesAllocatedReply) {
  const std::vector<uint16_t> row_indices = {1, 5, 6};
  ASSERT_OK_AND_ASSIGN(
      const ExpertReply reply,
      ParseExpertReply(
          AllocateExpertReply(9, RowOutcome::kComputed, row_indices, 36)
              .payload));

  EXPECT_EQ(reply.header->call_id, 9);
  EXPECT_TRUE(std::ranges::equal(reply.row_indices, row_indices));
  EXPECT_EQ(reply.vectors.size(), 36);
  EXPECT_EQ((reply.vectors.data() - reply.payload.data()) % 4, 0);
}

TEST(ExpertReplyTest, RejectsInvalidReplies) {
  const auto make_reply = [](RowOutcome outcome,
                             const std::vector<uint16_t>& rows, size_t size) {
    return AllocateExpertReply(1, outcome, rows, size).payload;
  };
  EXPECT_THAT(ParseExpertReply(make_reply(RowOutcome::kComputed, {2, 2}, 0)),
              HasError(kInvalid, "ascending"));
  EXPECT_THAT(ParseExpertReply(make_reply(RowOutcome::kRefusedCold, {2}, 4)),
              HasError(kInvalid, "payload size"));
  EXPECT_THAT(ParseExpertReply(make_reply(RowOutcome{9}, {2}, 0)),
              HasError(kInvalid, "outcome"));
  EXPECT_THAT(ParseExpertReply(make_reply(RowOutcome::kComputed, {1, 2, 3}, 0)
                                   .Slice(0, sizeof(ExpertReplyHeader) + 4)),
              HasError(kInvalid, "payload size"));
}

TEST(ExpertReplyTest, CarriesHighHalvesOnlyIfTheyAreNotEmpty) {
  const std::vector<uint16_t> rows = {3};
  for (const int expert : {63, 64, 127}) {
    const ExpertReply sent =
        AllocateExpertReply(1, RowOutcome::kComputed, rows, 12);
    const SharedBuffer suffix = StoreResidency(
        {MakeExpertMask(expert) | 1, MakeExpertMask(expert - 1)}, *sent.header);
    EXPECT_EQ(suffix.size(), expert < 64 ? 0 : 16);
    const SharedBuffer payload(sent.payload.size() + suffix.size());
    std::ranges::copy(
        suffix.bytes(),
        std::ranges::copy(sent.payload.bytes(), payload.data()).out);

    const ExpertReply received = ParseExpertReply(payload).value();

    EXPECT_EQ(received.residency.warm_experts, MakeExpertMask(expert) | 1);
    EXPECT_EQ(received.residency.failed_experts, MakeExpertMask(expert - 1));
    EXPECT_EQ(received.vectors.size(), 12);
  }
}

TEST(ExpertControlTest, CarriesHighHalfOnlyIfItIsNotEmpty) {
  const ModelConfig config{.layer_count = 1, .expert_count = 128};
  EXPECT_EQ(SerializeRecord(ExpertControl{.low_experts = 1}).size(), 16);
  const SharedBuffer payload =
      SerializeRecord(ExpertControl{.low_experts = 1, .high_experts = 2});
  EXPECT_EQ(ParseExpertControl(payload, config)->GetExperts(),
            1 | MakeExpertMask(65));
}

TEST(ExpertReplyTest, LargestReplyFitsInFrame) {
  for (const int hidden_size : {64, 256, 1024}) {
    const std::vector<uint16_t> rows(
        GetMaxCallRowCount(ExpertRowLayout({.hidden_size = hidden_size})));
    const size_t vector_byte_count =
        rows.size() * 3 * QuantizedVector::GetByteSize(hidden_size);
    EXPECT_LE(
        AllocateExpertReply(1, RowOutcome::kComputed, rows, vector_byte_count)
            .payload.size(),
        kMaxFramePayloadSize);
  }
}

TEST(ExpertControlTest, RejectsExpertsOutsideLayer) {
  EXPECT_OK(ParseExpertControl(SerializeRecord(ExpertControl()), kConfig));
  EXPECT_THAT(
      ParseExpertControl(
          SerializeRecord(ExpertControl{.low_experts = uint64_t{1} << 40}),
          kConfig),
      HasError(kInvalid, "experts"));
}

}  // namespace
}  // namespace moeserve
