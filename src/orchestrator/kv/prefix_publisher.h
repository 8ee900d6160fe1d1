#ifndef MOESERVE_ORCHESTRATOR_KV_PREFIX_PUBLISHER_H_
#define MOESERVE_ORCHESTRATOR_KV_PREFIX_PUBLISHER_H_

#include <functional>
#include <memory>
#include <vector>

#include "base/timer.h"
#include "orchestrator/kv/pending_prefixes.h"

namespace moeserve {

// Adds billed positions to the prefix cache, and holds the sequences in
// State::kAwaitingPrefix until the positions that they extend are there. Use it
// only on the event loop.
class PrefixPublisher {
 public:
  // Receives a sequence that waits no longer.
  using ReadyHandler = std::function<void(const std::shared_ptr<Sequence>&)>;

  PrefixPublisher(boost::asio::io_context& event_loop, PrefixCache& cache,
                  ReadyHandler on_ready);

  // `on_ready` runs inside this call unless `sequence` must wait.
  void AwaitPrefix(const std::shared_ptr<Sequence>& sequence);

  // Call it after each token of `sequence`.
  void RecordToken(const std::shared_ptr<Sequence>& sequence);

  // As Scheduler::PublishPrefix().
  void Publish(Sequence& sequence, size_t output_token_count);

  // Publishes the full pages among the first `computed_count` positions of a
  // prefill that were billed before it started.
  void PublishReplay(const Sequence& sequence, size_t computed_count);

  // Checks the waiting sequences after `delay`. Call it when a sequence whose
  // prefix may be pending is released.
  void ScheduleCheck(Duration delay = {});

  void RemoveDestroyedSequences() { pending_.RemoveDestroyedSequences(); }

  const PendingPrefixes& pending() const { return pending_; }

 private:
  bool TryEndWait(const std::shared_ptr<Sequence>& sequence);

  PrefixCache& cache_;
  const ReadyHandler on_ready_;
  PendingPrefixes pending_{cache_};
  std::vector<std::shared_ptr<Sequence>> waiting_sequences_;
  Timer timer_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_KV_PREFIX_PUBLISHER_H_
