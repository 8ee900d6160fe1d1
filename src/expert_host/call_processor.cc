#include "expert_host/call_processor.h"

#include <algorithm>
#include <array>
#include <limits>
#include <numeric>
#include <utility>

#include "protocol/cluster/cluster_table.h"

namespace moeserve {
namespace {

// Fast loads finish an expert every few microseconds. A reply for each would
// split the caller's cohort into dozens of small batches.
constexpr Duration kMinSplitInterval = std::chrono::milliseconds(20);

uint32_t ToWireMicroseconds(Duration duration) {
  return std::min<double>(ToSeconds(duration) * 1e6,
                          std::numeric_limits<uint32_t>::max());
}

}  // namespace

CallProcessor::CallProcessor(boost::asio::io_context& event_loop,
                             const ExpertStore& store, WeightArena& arena,
                             const ExpertHostOptions& options,
                             Executor& executor, HostMetrics& metrics)
    : expert_count_(store.config().expert_count),
      queue_memory_(options.queue_memory),
      metrics_(metrics),
      cache_(event_loop, store, arena, options, metrics,
             [this](int layer) { ResumeWaitingParts(layer); }),
      scheduler_(
          event_loop, store.config(), arena, options, executor, metrics,
          [this](const CallPart& part, ExpertReply& reply) {
            SendReply(part, reply);
          },
          [this](const CallPart& part) {
            cache_.Unpin(part.GetLayer(), GetBlocks(part));
            AdmitWaitingParts();
          }) {}

void CallProcessor::ProcessCall(std::shared_ptr<const ReceivedCall> call) {
  CallPart part{.row_indices = std::vector<uint16_t>(call->header.row_count),
                .experts = call->experts};
  std::iota(part.row_indices.begin(), part.row_indices.end(), 0);
  const Priority priority = call->header.priority;
  part.call = std::move(call);
  // The limit excludes this call, so that an idle host accepts any call.
  if (*part.call->queued_byte_count - part.call->GetQueuedByteSize() >
      queue_memory_) {
    return SendOutcome(part, RowOutcome::kRefusedOverloaded);
  }
  if (IsSubset(part.experts,
               cache_.residency().GetWarmExperts(part.GetLayer()))) {
    return RunRows(std::move(part), priority);
  }
  HandleColdRows(ResolveRows(part, priority));
}

void CallProcessor::DropAbandonedRows() {
  for (auto waiting = waiting_parts_.begin();
       waiting != waiting_parts_.end();) {
    waiting = waiting->part.call->connection->is_open()
                  ? std::next(waiting)
                  : RemoveWaitingPart(waiting);
  }
  AdmitWaitingParts();
}

ExpertMask CallProcessor::GetBlocks(const CallPart& part) const {
  return ExpandToBlocks(part.experts, part.call->header.block_size,
                        expert_count_);
}

CallPart CallProcessor::ResolveRows(const CallPart& part, Priority priority) {
  const ResidencyPolicy& residency = cache_.residency();
  const ExpertMask warm_experts = residency.GetWarmExperts(part.GetLayer());
  const ExpertMask failed_experts =
      residency.GetFailedExperts(part.GetLayer(), Clock::now());
  CallPart warm{.call = part.call, .load_time = part.load_time};
  CallPart failed{part.call};
  CallPart cold{part.call};
  for (const uint16_t row_index : part.row_indices) {
    const ExpertMask experts = GetInputExperts(part.call->GetInput(row_index));
    CallPart& destination = IsSubset(experts, warm_experts)   ? warm
                            : (experts & failed_experts) != 0 ? failed
                                                              : cold;
    destination.AddRow(row_index, experts);
  }
  if (warm.experts != 0) RunRows(std::move(warm), priority);
  if (failed.experts != 0) SendOutcome(failed, RowOutcome::kLoadFailed);
  return cold;
}

void CallProcessor::RunRows(CallPart part, Priority priority) {
  cache_.Pin(part.GetLayer(), GetBlocks(part));
  scheduler_.AddRows(std::move(part), priority);
}

void CallProcessor::HandleColdRows(CallPart part) {
  if (part.experts == 0) return;
  const ColdPolicy policy = part.call->header.cold_policy;
  if (policy != ColdPolicy::kLoadAndWait) {
    if (policy == ColdPolicy::kLoadAndRefuse && unadmitted_part_count_ == 0) {
      StartLoads(part);
    }
    return SendOutcome(part, RowOutcome::kRefusedCold);
  }
  if (waiting_byte_count_ > queue_memory_ / 2) {
    return SendOutcome(part, RowOutcome::kRefusedOverloaded);
  }
  SendOutcome(part, RowOutcome::kWaitingForLoad);
  waiting_byte_count_ += part.call->GetQueuedByteSize();
  ++unadmitted_part_count_;
  waiting_parts_.push_back(
      {.part = std::move(part), .last_split_time = Clock::now()});
  AdmitWaitingParts();
}

bool CallProcessor::StartLoads(const CallPart& part) {
  if (!cache_.StartLoads(
          {part.GetLayer(), GetBlocks(part), part.call->header.block_size})) {
    return false;
  }
  // The experts with the most rows go first, so that rows finish early.
  std::array<int, kMaxExpertCount> row_counts{};
  const ExpertMask loading_experts =
      cache_.residency().GetLoadingExperts(part.GetLayer());
  for (const uint16_t row_index : part.row_indices) {
    ForEachExpert(
        GetInputExperts(part.call->GetInput(row_index)) & loading_experts,
        [&](int expert) { ++row_counts[expert]; });
  }
  for (auto largest = std::ranges::max_element(row_counts); *largest > 0;
       largest = std::ranges::max_element(row_counts)) {
    cache_.PrioritizeLoad(part.GetLayer(), largest - row_counts.begin());
    *largest = 0;
  }
  return true;
}

void CallProcessor::AdmitWaitingParts() {
  for (WaitingPart& waiting : waiting_parts_) {
    if (unadmitted_part_count_ == 0) return;
    if (waiting.pinned_blocks != 0) continue;
    if (!StartLoads(waiting.part)) return;
    waiting.pinned_blocks = GetBlocks(waiting.part);
    cache_.Pin(waiting.part.GetLayer(), waiting.pinned_blocks);
    --unadmitted_part_count_;
  }
}

void CallProcessor::ResumeWaitingParts(int layer) {
  const TimePoint now = Clock::now();
  const ExpertMask warm_experts = cache_.residency().GetWarmExperts(layer);
  const ExpertMask failed_experts =
      cache_.residency().GetFailedExperts(layer, now);
  for (auto waiting = waiting_parts_.begin();
       waiting != waiting_parts_.end();) {
    CallPart& part = waiting->part;
    if (part.GetLayer() == layer &&
        (IsSubset(part.experts, warm_experts) ||
         (part.experts & failed_experts) != 0 ||
         now - waiting->last_split_time >= kMinSplitInterval)) {
      part.load_time = now - part.call->start_time;
      // These rows arrive in bursts, which must not delay calls to warm blocks.
      part = ResolveRows(part, Priority::kBackground);
      waiting->last_split_time = now;
    }
    waiting =
        part.experts == 0 ? RemoveWaitingPart(waiting) : std::next(waiting);
  }
  AdmitWaitingParts();
}

CallProcessor::WaitingIterator CallProcessor::RemoveWaitingPart(
    WaitingIterator waiting) {
  if (waiting->pinned_blocks == 0) --unadmitted_part_count_;
  cache_.Unpin(waiting->part.GetLayer(), waiting->pinned_blocks);
  waiting_byte_count_ -= waiting->part.call->GetQueuedByteSize();
  return waiting_parts_.erase(waiting);
}

void CallProcessor::SendOutcome(const CallPart& part, RowOutcome outcome) {
  if (outcome != RowOutcome::kWaitingForLoad) {
    metrics_.refused_rows.Increment(part.row_indices.size());
  }
  ExpertReply reply = AllocateExpertReply(part.call->header.call_id, outcome,
                                          part.row_indices, 0);
  SendReply(part, reply);
}

void CallProcessor::SendReply(const CallPart& part, ExpertReply& reply) {
  const ReceivedCall& call = *part.call;
  const TimePoint now = Clock::now();
  ExpertReplyHeader& header = *reply.header;
  const SharedBuffer suffix = StoreResidency(
      {cache_.residency().GetWarmExperts(call.header.layer),
       cache_.residency().GetFailedExperts(call.header.layer, now)},
      header);
  header.host_microseconds = ToWireMicroseconds(now - call.start_time);
  header.load_microseconds = ToWireMicroseconds(part.load_time);
  metrics_.sent_bytes.Increment(reply.payload.size());
  call.connection->Send(MessageType::kExpertReply, {reply.payload, suffix},
                        call.header.priority);
}

}  // namespace moeserve
