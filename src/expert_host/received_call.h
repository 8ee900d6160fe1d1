#ifndef MOESERVE_EXPERT_HOST_RECEIVED_CALL_H_
#define MOESERVE_EXPERT_HOST_RECEIVED_CALL_H_

#include <atomic>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "net/rpc/connection.h"
#include "protocol/expert/expert_messages.h"

namespace moeserve {

// The sum of GetQueuedByteSize() over a host's calls. Shared, because a queued
// handler can keep a call beyond the lifetime of its host.
using QueuedByteCount = std::shared_ptr<std::atomic<size_t>>;

// A call with unanswered rows. Counts in `queued_byte_count` while it exists.
struct ReceivedCall : ExpertCall {
  ReceivedCall(ExpertCall call, std::shared_ptr<Connection> caller,
               QueuedByteCount host_byte_count)
      : ExpertCall(std::move(call)),
        connection(std::move(caller)),
        queued_byte_count(std::move(host_byte_count)) {
    *queued_byte_count += GetQueuedByteSize();
  }
  ReceivedCall(const ReceivedCall&) = delete;
  ReceivedCall& operator=(const ReceivedCall&) = delete;
  ~ReceivedCall() { *queued_byte_count -= GetQueuedByteSize(); }

  // Includes the bookkeeping, which outweighs the payload of a short call.
  size_t GetQueuedByteSize() const { return payload.size() + 512; }

  const std::shared_ptr<Connection> connection;
  const QueuedByteCount queued_byte_count;
  TimePoint start_time = Clock::now();
};

// Some rows of a call.
struct CallPart {
  void AddRow(uint16_t row_index, ExpertMask row_experts) {
    row_indices.push_back(row_index);
    experts |= row_experts;
  }

  int GetLayer() const { return call->header.layer; }

  std::shared_ptr<const ReceivedCall> call;
  std::vector<uint16_t> row_indices;  // Ascending.
  ExpertMask experts = 0;             // Of those rows.
  Duration load_time{};               // For which they waited for loads.
};

}  // namespace moeserve

#endif  // MOESERVE_EXPERT_HOST_RECEIVED_CALL_H_
