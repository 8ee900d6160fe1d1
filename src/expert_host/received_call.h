#ifndef MOESERVE_EXPERT_HOST_RECEIVED_CALL_H_
#define MOESERVE_EXPERT_HOST_RECEIVED_CALL_H_

#include <prometheus/gauge.h>

#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "net/rpc/connection.h"
#include "protocol/expert/expert_messages.h"

namespace moeserve {

// A call with unanswered rows. Counts in `queued_bytes` while it exists.
struct ReceivedCall : ExpertCall {
  ReceivedCall(ExpertCall call, std::shared_ptr<Connection> caller,
               prometheus::Gauge& queue_gauge)
      : ExpertCall(std::move(call)),
        connection(std::move(caller)),
        queued_bytes(queue_gauge) {
    queued_bytes.Increment(GetQueuedByteSize());
  }
  ReceivedCall(const ReceivedCall&) = delete;
  ReceivedCall& operator=(const ReceivedCall&) = delete;
  ~ReceivedCall() { queued_bytes.Decrement(GetQueuedByteSize()); }

  // Includes the bookkeeping, which outweighs the payload of a short call.
  size_t GetQueuedByteSize() const { return payload.size() + 512; }

  const std::shared_ptr<Connection> connection;
  prometheus::Gauge& queued_bytes;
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
