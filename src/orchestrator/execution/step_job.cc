#include "orchestrator/execution/step_job.h"

#include <boost/asio/post.hpp>
#include <utility>

namespace moeserve {
namespace {

// Below this cost, waking the pool takes longer than running the step.
constexpr double kMaxInlineCost = 80e-6;

template <typename Argument>
std::function<void(Argument)> BindToLoop(
    boost::asio::io_context& event_loop, const std::weak_ptr<void>& owner,
    std::function<void(Argument)> handler) {
  return [&event_loop, owner, handler = std::move(handler)](Argument argument) {
    boost::asio::post(event_loop, [owner, handler, argument] {
      if (const auto lock = owner.lock()) handler(argument);
    });
  };
}

}  // namespace

bool SubmitStep(boost::asio::io_context& event_loop, Executor& executor,
                LayerStep& step, Priority priority,
                const std::weak_ptr<void>& owner, StepHandlers handlers) {
  Executor::Job job{
      step.task_count(), [&step](int index) { step.RunTask(index); },
      BindToLoop(event_loop, owner, std::move(handlers.on_complete)), priority};
  job.estimated_seconds = step.local_cost();
  job.on_straggler_count_change = BindToLoop(
      event_loop, owner, std::move(handlers.on_straggler_count_change));
  const bool is_inline = step.local_cost() <= kMaxInlineCost;
  if (is_inline) {
    executor.RunInline(std::move(job));
  } else {
    executor.Submit(std::move(job));
  }
  return is_inline;
}

}  // namespace moeserve
