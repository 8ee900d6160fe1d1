#ifndef MOESERVE_ORCHESTRATOR_EXECUTION_LAYER_OFFLOAD_H_
#define MOESERVE_ORCHESTRATOR_EXECUTION_LAYER_OFFLOAD_H_

#include <functional>
#include <memory>

#include "orchestrator/execution/layer_step.h"

namespace moeserve {

// Runs the expert call of a decode step, and the whole next layer, elsewhere.
// Use it only on the event loop.
class LayerOffload {
 public:
  // Receives the complete call of the next layer, whose timing is the mean of
  // both calls, and the task time of that layer's step. After a failure,
  // `batch` is null and the segments are unchanged.
  using Handler = std::function<void(std::shared_ptr<ExpertBatch> batch,
                                     Duration task_time)>;

  virtual ~LayerOffload() = default;

  // Call it when the last segment of a prompt has passed all layers.
  virtual void PrepareSequence(const Segment& segment) = 0;

  // If it returns true, `on_end` runs once, after this call, unless `step` is
  // destroyed first. Segments may be dropped from `step` meanwhile.
  virtual bool TryOffload(const std::shared_ptr<LayerStep>& step,
                          Handler on_end) = 0;

  // Receives every decode layer. `is_offloaded` also covers failed offloads.
  virtual void RecordLayer(const LayerSample& sample, bool is_offloaded) = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXECUTION_LAYER_OFFLOAD_H_
