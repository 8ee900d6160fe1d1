#ifndef MOESERVE_ORCHESTRATOR_EXECUTION_STEP_JOB_H_
#define MOESERVE_ORCHESTRATOR_EXECUTION_STEP_JOB_H_

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>

#include "base/executor.h"
#include "orchestrator/execution/layer_step.h"

namespace moeserve {

// As in Executor::Job, but on the event loop. They can be destroyed on any
// thread, so they must not own a Sequence.
struct StepHandlers {
  std::function<void(Duration task_time)> on_complete;
  std::function<void(int change)> on_straggler_count_change;
};

// Runs the tasks of `step`. Its handlers run after this call, and only while
// `owner` exists. Returns whether the tasks ran on the calling thread.
bool SubmitStep(boost::asio::io_context& event_loop, Executor& executor,
                LayerStep& step, Priority priority,
                const std::weak_ptr<void>& owner, StepHandlers handlers);

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_EXECUTION_STEP_JOB_H_
