#ifndef MOESERVE_PROTOCOL_EXPERT_EXPERT_MESSAGES_H_
#define MOESERVE_PROTOCOL_EXPERT_EXPERT_MESSAGES_H_

// The messages between orchestrators and expert hosts. Each is a fixed-layout
// little-endian record that is used in the buffer that received it.

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

#include "absl/status/statusor.h"
#include "base/buffer.h"
#include "base/clock.h"
#include "base/priority.h"
#include "model/config.h"
#include "model/expert_row.h"
#include "protocol/expert/expert_mask.h"

namespace moeserve {

// After an expert fails to load, its host does not read it, and callers do not
// request it there, for this long.
inline constexpr Duration kLoadFailureTimeout = std::chrono::seconds(5);

// What a host does with a row that needs an expert that is not warm.
enum class ColdPolicy : uint8_t {
  kLoadAndWait,
  kLoadAndRefuse,
  kRefuse,
};

inline constexpr Duration kNetworkTimeUnit = std::chrono::microseconds(250);

// MessageType::kExpertCall. `row_count` ExpertInput records follow.
struct ExpertCallHeader {
  uint64_t call_id = 0;
  uint16_t row_count = 0;
  uint16_t layer = 0;
  uint8_t block_size = 0;
  ColdPolicy cold_policy = ColdPolicy::kLoadAndWait;
  Priority priority = Priority::kUrgent;
  // Of the caller's last urgent call to this host, in kNetworkTimeUnit, rounded
  // up. Zero only if the connection stays on the machine.
  uint8_t network_time = 0;
};

// Each row of a call gets exactly one outcome other than kWaitingForLoad.
enum class RowOutcome : uint8_t {
  kComputed,
  kWaitingForLoad,
  kRefusedCold,
  kRefusedOverloaded,
  kLoadFailed,
};

// MessageType::kExpertReply: one outcome for some rows of a call. `row_count`
// ascending uint16 row indices follow, padded to 4 bytes. For kComputed, the
// CountOutputVectors() QuantizedVector records of each row follow those.
struct ExpertReplyHeader {
  uint64_t call_id = 0;
  // The low halves of the ReplyResidency.
  uint64_t low_warm_experts = 0;
  uint64_t low_failed_experts = 0;
  uint32_t host_microseconds = 0;  // Since the host received the call.
  // The part of that in which the rows waited for loads.
  uint32_t load_microseconds = 0;
  // The rows' share of their batch's task time, over the host's threads.
  uint32_t compute_microseconds = 0;
  uint16_t row_count = 0;
  RowOutcome outcome = RowOutcome::kComputed;
  // If not zero, the payload ends with the high halves, in the same order.
  uint8_t has_high_halves = 0;
};

// The present state of a call's layer on the host.
struct ReplyResidency {
  ExpertMask warm_experts = 0;
  ExpertMask failed_experts = 0;
};

// MessageType::kExpertControl. A receiver ignores kinds that it does not know.
struct ExpertControl {
  enum class Kind : uint8_t {
    kPing,      // To a host, whose event loop answers with kPong.
    kPong,      // From a host.
    kPrefetch,  // To a host: load the blocks that hold GetExperts().
  };

  ExpertMask GetExperts() const {
    return JoinHalves(low_experts, high_experts);
  }

  Kind kind = Kind::kPing;
  uint8_t block_size = 1;
  uint16_t layer = 0;
  uint32_t reserved = 0;
  uint64_t low_experts = 0;
  uint64_t high_experts = 0;  // Omitted from the message if it is zero.
};

// MessageType::kReplyReceiver, which the host echoes, gives its connection this
// id. A MessageType::kForwardedCall is this record and a call. Its replies go
// to the connection with that id, and without one it is dropped.
struct ReplyReceiver {
  uint64_t id = 0;
};

// A validated call.
struct ExpertCall {
  ExpertInput GetInput(int row_index) const {
    return layout.GetInput(payload.data() + sizeof header, row_index);
  }

  ExpertCallHeader header;
  SharedBuffer payload;
  ExpertRowLayout layout;
  ExpertMask experts = 0;  // Of all rows.
};

// The parts of a reply. All point into `payload`.
struct ExpertReply {
  SharedBuffer payload;
  ExpertReplyHeader* header = nullptr;
  std::span<const uint16_t> row_indices;
  std::span<std::byte> vectors;
  ReplyResidency residency;  // Set by ParseExpertReply().
};

// A row that names all of its experts gets their gated sum. Any other row gets
// the output of each expert that it names, in ascending order.
constexpr int CountOutputVectors(const ExpertInput& input) {
  const int absent_count =
      std::ranges::count(input.experts, ExpertInput::kNoExpert);
  return absent_count == 0 ? 1 : std::ssize(input.experts) - absent_count;
}

// Returns the row limit of a call, for which every reply fits in a frame.
int GetMaxCallRowCount(const ExpertRowLayout& layout);

template <typename Record>
SharedBuffer SerializeRecord(const Record& record) {
  SharedBuffer buffer(sizeof record);
  std::memcpy(buffer.data(), &record, sizeof record);
  return buffer;
}

SharedBuffer SerializeRecord(const ExpertControl& control);

// Stores `residency` in `header`. Returns the bytes, usually none, that must
// follow the reply's payload.
SharedBuffer StoreResidency(const ReplyResidency& residency,
                            ExpertReplyHeader& header);

// Returns a reply whose `vector_byte_count` bytes of vectors are uninitialized.
ExpertReply AllocateExpertReply(uint64_t call_id, RowOutcome outcome,
                                std::span<const uint16_t> row_indices,
                                size_t vector_byte_count);

// The parsers accept arbitrary bytes. Floats are not inspected: the kernels
// accept every bit pattern.
absl::StatusOr<ExpertCall> ParseExpertCall(SharedBuffer payload,
                                           const ModelConfig& config);
absl::StatusOr<ExpertControl> ParseExpertControl(const SharedBuffer& payload,
                                                 const ModelConfig& config);
absl::StatusOr<ReplyReceiver> ParseReplyReceiver(const SharedBuffer& payload);
// The caller must still check the rows and the vector count against its call.
absl::StatusOr<ExpertReply> ParseExpertReply(SharedBuffer payload);

}  // namespace moeserve

#endif  // MOESERVE_PROTOCOL_EXPERT_EXPERT_MESSAGES_H_
