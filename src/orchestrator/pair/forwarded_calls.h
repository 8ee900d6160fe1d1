#ifndef MOESERVE_ORCHESTRATOR_PAIR_FORWARDED_CALLS_H_
#define MOESERVE_ORCHESTRATOR_PAIR_FORWARDED_CALLS_H_

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "net/node/node_runtime.h"
#include "net/rpc/rpc_client.h"
#include "orchestrator/expert_client/expert_client.h"
#include "orchestrator/pair/pairing.h"
#include "protocol/expert/expert_messages.h"

namespace moeserve {

// The expert calls of a pair. This orchestrator's calls go to the partner's
// host, which answers to the partner. The partner's calls are answered to this
// one, by the host on its machine. Nothing is retried. Use it only on the event
// loop.
class ForwardedCalls {
 public:
  // Receives the results of all rows, and their time on the host. The inputs of
  // `batch` are uninitialized.
  using Handler = std::function<void(std::shared_ptr<ExpertBatch> batch,
                                     Duration host_time)>;

  ForwardedCalls(NodeRuntime& runtime, const ModelConfig& config,
                 const Pairing& pairing);

  // Connects at the first call, and returns whether both hosts are usable.
  bool TryConnect();

  void SendCall(uint64_t call_id, const ExpertBatch& batch, int block_size);

  // `on_complete` can run inside this call. It never runs if the host refuses a
  // row, or after a RemoveExpired() that is a second later.
  void AwaitResults(uint64_t call_id, int layer, int row_count,
                    Handler on_complete);
  void RemoveExpired(TimePoint now);

  int GetMaxRowCount() const { return GetMaxCallRowCount(layout_) / 2; }

 private:
  struct Call {
    TimePoint start_time = Clock::now();
    std::vector<ExpertReply> replies;
    int answered_row_count = 0;
    int layer = 0;
    int row_count = 0;
    Handler on_complete;
  };

  absl::Status HandleFrame(Frame frame);
  void CompleteIfAnswered(uint64_t call_id);

  NodeRuntime& runtime_;
  const ExpertRowLayout layout_;
  const Pairing pairing_;
  std::map<uint64_t, Call> calls_;
  bool is_registered_ = false;
  std::optional<RpcClient> own_host_;
  std::optional<RpcClient> partner_host_;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_PAIR_FORWARDED_CALLS_H_
