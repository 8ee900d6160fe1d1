#include "protocol/expert/expert_messages.h"

#include <algorithm>
#include <array>
#include <functional>
#include <limits>
#include <type_traits>
#include <utility>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "base/mapped_memory.h"
#include "base/status_macros.h"
#include "net/rpc/frame.h"
#include "protocol/cluster/cluster_table.h"

namespace moeserve {
namespace {

static_assert(std::has_unique_object_representations_v<ExpertCallHeader>);
static_assert(std::has_unique_object_representations_v<ExpertReplyHeader>);
static_assert(std::has_unique_object_representations_v<ExpertControl>);

using HighHalves = std::array<uint64_t, 2>;

constexpr size_t kShortControlSize = offsetof(ExpertControl, high_experts);

absl::Status CheckRange(const char* name, size_t value, size_t minimum,
                        size_t maximum) {
  if (value >= minimum && value <= maximum) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrCat(
      name, " must be in [", minimum, ", ", maximum, "]; got ", value));
}

template <typename Record>
absl::StatusOr<Record> ParseRecord(const SharedBuffer& payload) {
  Record record;
  RETURN_IF_ERROR(CheckRange("payload size", payload.size(), sizeof record,
                             kMaxFramePayloadSize));
  std::memcpy(&record, payload.data(), sizeof record);
  return record;
}

absl::Status CheckBlockAddress(int layer, int block_size,
                               const ModelConfig& config) {
  RETURN_IF_ERROR(CheckRange("layer", layer, 0, config.layer_count - 1));
  return CheckRange("block_size", block_size, 1, kMaxExpertCount);
}

bool HasValidExperts(const ExpertInput& input, int expert_count) {
  int previous_expert = -1;
  for (const uint8_t expert : input.experts) {
    if (expert == ExpertInput::kNoExpert) continue;
    if (expert <= previous_expert) return false;
    previous_expert = expert;
  }
  return previous_expert >= 0 && previous_expert < expert_count;
}

size_t GetVectorOffset(size_t row_count) {
  return sizeof(ExpertReplyHeader) +
         RoundUp(row_count * sizeof(uint16_t), alignof(QuantizedVector));
}

ExpertReply MakeReplyView(SharedBuffer payload, size_t row_count) {
  auto* header = reinterpret_cast<ExpertReplyHeader*>(payload.data());
  const std::span<std::byte> vectors =
      payload.bytes().subspan(GetVectorOffset(row_count));
  return {std::move(payload),
          header,
          {reinterpret_cast<const uint16_t*>(header + 1), row_count},
          vectors};
}

}  // namespace

SharedBuffer SerializeRecord(const ExpertControl& control) {
  return SerializeRecord<ExpertControl>(control).Slice(
      0, control.high_experts == 0 ? kShortControlSize : sizeof control);
}

SharedBuffer StoreResidency(const ReplyResidency& residency,
                            ExpertReplyHeader& header) {
  header.low_warm_experts = GetLowHalf(residency.warm_experts);
  header.low_failed_experts = GetLowHalf(residency.failed_experts);
  const HighHalves halves = {GetHighHalf(residency.warm_experts),
                             GetHighHalf(residency.failed_experts)};
  header.has_high_halves = halves != HighHalves{};
  return header.has_high_halves ? SerializeRecord(halves) : SharedBuffer();
}

int GetMaxCallRowCount(const ExpertRowLayout& layout) {
  const size_t row_byte_size =
      std::max(layout.input_byte_size(),
               sizeof(uint16_t) + std::max(layout.slot_count() - 1, 1) *
                                      layout.output_byte_size());
  return std::min<size_t>(
      (kMaxFramePayloadSize - GetVectorOffset(1) - sizeof(HighHalves)) /
          row_byte_size,
      std::numeric_limits<uint16_t>::max());
}

ExpertReply AllocateExpertReply(uint64_t call_id, RowOutcome outcome,
                                std::span<const uint16_t> row_indices,
                                size_t vector_byte_count) {
  const size_t vector_offset = GetVectorOffset(row_indices.size());
  const SharedBuffer payload(vector_offset + vector_byte_count);
  const ExpertReplyHeader header{
      .call_id = call_id,
      .row_count = static_cast<uint16_t>(row_indices.size()),
      .outcome = outcome};
  std::memset(payload.data(), 0, vector_offset);
  std::memcpy(payload.data(), &header, sizeof header);
  std::memcpy(payload.data() + sizeof header, row_indices.data(),
              row_indices.size_bytes());
  return MakeReplyView(payload, row_indices.size());
}

absl::StatusOr<ExpertCall> ParseExpertCall(SharedBuffer payload,
                                           const ModelConfig& config) {
  ASSIGN_OR_RETURN(const auto header, ParseRecord<ExpertCallHeader>(payload));
  RETURN_IF_ERROR(CheckBlockAddress(header.layer, header.block_size, config));
  RETURN_IF_ERROR(CheckRange("cold_policy",
                             static_cast<size_t>(header.cold_policy), 0,
                             static_cast<size_t>(ColdPolicy::kRefuse)));
  RETURN_IF_ERROR(CheckRange("priority", static_cast<size_t>(header.priority),
                             0, static_cast<size_t>(Priority::kBackground)));
  const ExpertRowLayout layout(config);
  RETURN_IF_ERROR(
      CheckRange("row_count", header.row_count, 1, GetMaxCallRowCount(layout)));
  ExpertCall call{header, std::move(payload), layout};
  const size_t expected_size =
      sizeof header + header.row_count * layout.input_byte_size();
  RETURN_IF_ERROR(CheckRange("payload size", call.payload.size(), expected_size,
                             expected_size));
  for (int row_index = 0; row_index < header.row_count; ++row_index) {
    const ExpertInput input = call.GetInput(row_index);
    if (!HasValidExperts(input, config.expert_count)) {
      return absl::InvalidArgumentError(absl::StrCat(
          "experts of row ", row_index, " must be ascending, below ",
          config.expert_count, " and not all absent; got ",
          absl::StrJoin(input.experts, ", ")));
    }
    call.experts |= GetInputExperts(input);
  }
  return call;
}

absl::StatusOr<ExpertControl> ParseExpertControl(const SharedBuffer& payload,
                                                 const ModelConfig& config) {
  RETURN_IF_ERROR(CheckRange("payload size", payload.size(), kShortControlSize,
                             kMaxFramePayloadSize));
  ExpertControl control;
  std::memcpy(static_cast<void*>(&control), payload.data(),
              std::min(payload.size(), sizeof control));
  RETURN_IF_ERROR(CheckBlockAddress(control.layer, control.block_size, config));
  const ExpertMask excess =
      control.GetExperts() & ~MakeLayerMask(config.expert_count);
  if (excess != 0) {
    return absl::InvalidArgumentError(
        absl::StrCat("experts must be below ", config.expert_count, "; got ",
                     GetFirstExpert(excess)));
  }
  return control;
}

absl::StatusOr<ReplyReceiver> ParseReplyReceiver(const SharedBuffer& payload) {
  return ParseRecord<ReplyReceiver>(payload);
}

absl::StatusOr<ExpertReply> ParseExpertReply(SharedBuffer payload) {
  ASSIGN_OR_RETURN(const auto header, ParseRecord<ExpertReplyHeader>(payload));
  RETURN_IF_ERROR(CheckRange("outcome", static_cast<size_t>(header.outcome), 0,
                             static_cast<size_t>(RowOutcome::kLoadFailed)));
  RETURN_IF_ERROR(CheckRange("row_count", header.row_count, 1,
                             std::numeric_limits<uint16_t>::max()));
  const size_t vector_offset = GetVectorOffset(header.row_count);
  HighHalves halves{};
  if (header.has_high_halves != 0) {
    // The header is longer than `halves`.
    const size_t offset = payload.size() - sizeof halves;
    std::memcpy(halves.data(), payload.data() + offset, sizeof halves);
    payload = payload.Slice(0, offset);
  }
  RETURN_IF_ERROR(CheckRange("payload size", payload.size(), vector_offset,
                             header.outcome == RowOutcome::kComputed
                                 ? kMaxFramePayloadSize
                                 : vector_offset));
  ExpertReply reply = MakeReplyView(std::move(payload), header.row_count);
  reply.residency = {JoinHalves(header.low_warm_experts, halves[0]),
                     JoinHalves(header.low_failed_experts, halves[1])};
  const auto unordered =
      std::adjacent_find(reply.row_indices.begin(), reply.row_indices.end(),
                         std::greater_equal<>());
  if (unordered != reply.row_indices.end()) {
    return absl::InvalidArgumentError(
        absl::StrCat("row indices must be ascending; got ", unordered[0],
                     " before ", unordered[1]));
  }
  return reply;
}

}  // namespace moeserve
