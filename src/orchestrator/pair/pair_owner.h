#ifndef MOESERVE_ORCHESTRATOR_PAIR_PAIR_OWNER_H_
#define MOESERVE_ORCHESTRATOR_PAIR_PAIR_OWNER_H_

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/crypto.h"
#include "base/timer.h"
#include "orchestrator/execution/layer_offload.h"
#include "orchestrator/pair/forwarded_calls.h"
#include "orchestrator/pair/pair_context.h"
#include "protocol/session/pair.pb.h"

namespace moeserve {

// Has the partner run every second layer of this orchestrator's streams, and
// keeps its mirrors of their keys and values current. Use it only on the event
// loop.
class PairOwner {
 public:
  PairOwner(PairContext& context, ForwardedCalls& calls, const Pairing& pairing,
            const Endpoint& partner_endpoint);

  // Returns whether the partner has answered since the last failure.
  bool is_ready() const { return is_ready_; }
  // Returns whether the call of `layer` belongs to the partner's host.
  bool IsPartnerCall(int layer) const;

  // Call it periodically. Also frees the mirrors of stopped sequences.
  void SendPing();

  // Sends the first `position_count` positions, which must have passed all
  // layers, in the background.
  void UpdateMirror(const std::shared_ptr<Sequence>& sequence,
                    int position_count);

  // As LayerOffload::TryOffload().
  bool TryOffload(const std::shared_ptr<LayerStep>& step, Duration timeout,
                  LayerOffload::Handler on_end);

  // Call it before the destructor, unless the pipeline is destroyed too.
  void FailOffloads();

 private:
  struct Mirror {
    // Keeps the address of the sequence from being reused.
    std::weak_ptr<Sequence> sequence;
    uint64_t id = 0;
    std::vector<int> acknowledged_counts;  // Of positions, by layer.
    int sent_count = 0;                    // By UpdateMirror().
    bool was_used = true;                  // Since the last ping.
  };

  struct Offload {
    std::weak_ptr<LayerStep> step;
    LayerOffload::Handler on_end;
    TimePoint start_time;
    // Shared, so that a handler that is already queued can detect its end.
    std::shared_ptr<Timer> timer;
    std::optional<wire::PairStepResult> result;
    std::shared_ptr<ExpertBatch> batch;  // The partner's call.
    Duration host_time{};
  };

  Mirror& GetMirror(const std::shared_ptr<Sequence>& sequence);
  void FillUpdate(const Mirror& mirror, std::byte* const* pages, int layer,
                  int begin, int end, wire::MirrorUpdate& update) const;
  bool HasCurrentMirrors(LayerStep& step);
  void AwaitOffload(uint64_t call_id, const std::shared_ptr<LayerStep>& step,
                    Duration timeout, LayerOffload::Handler on_end);
  absl::Status HandleFrame(const Frame& frame);
  void FinishIfAnswered(uint64_t call_id);
  bool TryApplyResult(const wire::PairStepResult& result, LayerStep& step);
  void FailOffload(uint64_t call_id);

  PairContext& context_;
  ForwardedCalls& calls_;
  const Pairing pairing_;
  std::map<const Sequence*, Mirror> mirrors_;
  uint64_t next_mirror_id_ = 1;
  // Shared, so that a handler of `calls_` can detect this object's end.
  const std::shared_ptr<std::map<uint64_t, Offload>> offloads_ =
      std::make_shared<std::map<uint64_t, Offload>>();
  // Random, so that no late reply of an earlier owner matches.
  uint64_t next_call_id_ = GenerateRandomUint64() * 2;
  bool is_ready_ = false;
  RpcClient partner_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_PAIR_PAIR_OWNER_H_
