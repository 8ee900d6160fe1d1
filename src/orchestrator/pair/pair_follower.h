#ifndef MOESERVE_ORCHESTRATOR_PAIR_PAIR_FOLLOWER_H_
#define MOESERVE_ORCHESTRATOR_PAIR_PAIR_FOLLOWER_H_

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "orchestrator/execution/layer_step.h"
#include "orchestrator/pair/forwarded_calls.h"
#include "orchestrator/pair/pair_context.h"
#include "protocol/session/pair.pb.h"

namespace moeserve {

// Serves one connection of the partner's PairOwner. Its mirrors are a cache:
// closing the connection costs the owner only a resend. Use it only on the
// event loop.
class PairFollower : public std::enable_shared_from_this<PairFollower> {
 public:
  PairFollower(PairContext& context, ForwardedCalls& calls,
               std::shared_ptr<Connection> connection);

  // An error must close the connection.
  absl::Status HandleRequest(wire::PairRequest request);

  // Frees the mirrors, and starts no further step.
  void Close();

  // Tasks use the object until this is false.
  bool IsComputing() const;
  const Connection& connection() const { return *connection_; }

 private:
  // A sequence with only the keys and values of the partner's layers.
  struct Mirror {
    std::shared_ptr<Sequence> sequence;
    std::vector<int> position_counts;  // By layer.
  };

  // A request of the owner, from its arrival to the end of its step.
  struct Step {
    wire::PairStep request;
    std::vector<std::shared_ptr<Mirror>> mirrors;  // By row.
    std::shared_ptr<ExpertBatch> batch;            // The owner's call.
    TimePoint call_time;                           // Its arrival at the host.
  };

  // Nothing writes a layer's keys and values while a task can read them.
  struct Layer {
    std::unique_ptr<LayerStep> step;
    int run_count = 0;  // Of `step` and its stragglers.
    std::deque<std::function<void()>> waiters;
  };

  void HandlePing(const wire::PairPing& ping);
  absl::Status HandleUpdate(wire::MirrorUpdate update);
  absl::Status HandleStep(wire::PairStep request);
  // Returns the mirror of a valid `update`, with memory for one more position.
  absl::StatusOr<std::shared_ptr<Mirror>> ReserveMirror(
      const wire::MirrorUpdate& update);
  // Returns false if the mirror ends before `update` begins.
  bool TryApplyUpdate(const wire::MirrorUpdate& update, Mirror& mirror) const;
  void RunWhenIdle(int layer, std::function<void()> function);
  void AddRuns(int layer, int change);
  void StartStep(const std::shared_ptr<Step>& step);
  void FinishStep(const Step& step, Duration task_time);

  PairContext& context_;
  ForwardedCalls& calls_;  // Unused after Close().
  const std::shared_ptr<Connection> connection_;
  bool is_closed_ = false;
  std::map<uint64_t, std::shared_ptr<Mirror>> mirrors_;
  std::vector<Layer> layers_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_PAIR_PAIR_FOLLOWER_H_
