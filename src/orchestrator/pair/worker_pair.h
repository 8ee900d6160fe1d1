#ifndef MOESERVE_ORCHESTRATOR_PAIR_WORKER_PAIR_H_
#define MOESERVE_ORCHESTRATOR_PAIR_WORKER_PAIR_H_

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "orchestrator/pair/pair_follower.h"
#include "orchestrator/pair/pair_owner.h"
#include "orchestrator/pair/pair_policy.h"

namespace moeserve {

// Lets the decode passes of two workers alternate between them, so that a layer
// crosses the network once; see docs/pairs.md. Use it only on the event loop.
class WorkerPair final : public LayerOffload {
 public:
  WorkerPair(const PairContext& context, PairMode mode, Duration gap_limit);
  ~WorkerPair() override { context_.executor.Drain(); }  // Tasks use mirrors.

  // `address` is this orchestrator's.
  void UpdateTable(const wire::ClusterTable& table, const std::string& address);

  // Answers a frame of MessageType::kPairRequest.
  absl::Status HandleRequest(Connection& connection, const Frame& frame);

  // Call it about every 100 ms.
  void RunMaintenance();

  void PrepareSequence(const Segment& segment) override;
  bool TryOffload(const std::shared_ptr<LayerStep>& step,
                  Handler on_end) override;
  void RecordLayer(const LayerSample& sample, bool is_offloaded) override {
    policy_.RecordLayer(sample, is_offloaded, Clock::now());
  }

 private:
  void StopOwner();
  void StopFollower();

  PairContext context_;
  const PairMode mode_;
  PairPolicy policy_;
  std::optional<Pairing> pairing_;
  std::optional<ForwardedCalls> calls_;  // With `pairing_`.
  std::optional<PairOwner> owner_;
  std::shared_ptr<PairFollower> follower_;
  std::vector<std::shared_ptr<PairFollower>> closed_followers_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_PAIR_WORKER_PAIR_H_
