#ifndef MOESERVE_EXPERT_HOST_CALL_PROCESSOR_H_
#define MOESERVE_EXPERT_HOST_CALL_PROCESSOR_H_

#include <boost/asio/io_context.hpp>
#include <list>
#include <memory>

#include "expert_host/batch_scheduler.h"
#include "expert_host/block_cache.h"
#include "expert_host/received_call.h"
#include "protocol/cluster/cluster.pb.h"

namespace moeserve {

// Takes each row of a call to its outcome: rows whose experts are warm run at
// once, and the others wait on loads or are refused. Use it only on the event
// loop.
class CallProcessor {
 public:
  CallProcessor(boost::asio::io_context& event_loop, const ExpertStore& store,
                WeightArena& arena, const ExpertHostOptions& options,
                Executor& executor, HostMetrics& metrics);

  void ProcessCall(std::shared_ptr<const ReceivedCall> call);

  // Drops the waiting rows of closed connections.
  void DropAbandonedRows();

  BlockCache& cache() { return cache_; }
  BatchScheduler& scheduler() { return scheduler_; }

 private:
  struct WaitingPart {
    CallPart part;
    // Nonzero once the loads fit in the memory budget. Until then the part pins
    // nothing, so waiting parts cannot deadlock.
    ExpertMask pinned_blocks = 0;
    TimePoint last_split_time;
  };
  using WaitingIterator = std::list<WaitingPart>::iterator;

  ExpertMask GetBlocks(const CallPart& part) const;
  // Runs the warm rows, fails the rows with failed experts, returns the rest.
  CallPart ResolveRows(const CallPart& part, Priority priority);
  void RunRows(CallPart part, Priority priority);
  void HandleColdRows(CallPart part);
  bool StartLoads(const CallPart& part);
  void AdmitWaitingParts();
  void ResumeWaitingParts(int layer);
  WaitingIterator RemoveWaitingPart(WaitingIterator waiting);
  void SendOutcome(const CallPart& part, RowOutcome outcome);
  void SendReply(const CallPart& part, ExpertReply& reply);

  const int expert_count_;
  const size_t queue_memory_;
  HostMetrics& metrics_;
  std::list<WaitingPart> waiting_parts_;  // In arrival order.
  size_t waiting_byte_count_ = 0;
  int unadmitted_part_count_ = 0;
  BlockCache cache_;
  BatchScheduler scheduler_;
};

}  // namespace moeserve

#endif  // MOESERVE_EXPERT_HOST_CALL_PROCESSOR_H_
