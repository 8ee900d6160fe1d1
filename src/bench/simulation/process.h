#ifndef MOESERVE_BENCH_SIMULATION_PROCESS_H_
#define MOESERVE_BENCH_SIMULATION_PROCESS_H_

#include <memory>
#include <optional>
#include <vector>

#include "bench/simulation/event_queue.h"
#include "bench/simulation/simulated_executor.h"
#include "bench/simulation/simulated_machine.h"
#include "net/node/node_runtime.h"

namespace moeserve::simulation {

// One server process: an event loop, whose handlers take simulated time one
// after another, and compute threads.
class Process {
 public:
  Process(EventQueue& events, Machine& machine, const ThreadPlacement& threads,
          NodeOptions options);

  // Runs `handler` on the event loop, and then the handlers that it has posted.
  void Post(Action handler);
  void PostAt(TimePoint time, Action handler);

  // Like SIGSTOP and SIGCONT, but tasks that have started finish.
  void Pause() { ++pause_count_; }
  void Resume();

  // For the Machine. Returns false if no handler is ready.
  bool RunReadyHandlers();

  bool is_running() const { return pause_count_ == 0; }
  Machine& machine() const { return machine_; }
  NodeRuntime& runtime() const { return *runtime_; }
  SimulatedExecutor& executor() { return executor_; }

 private:
  void WakeEventLoop();

  EventQueue& events_;
  Machine& machine_;
  const std::optional<int> event_loop_core_;
  const std::unique_ptr<NodeRuntime> runtime_;
  SimulatedExecutor executor_;
  std::vector<Action> ready_handlers_;
  std::vector<Action> running_handlers_;
  int pause_count_ = 0;
  // The state of an unpinned event loop.
  bool is_event_loop_scheduled_ = false;
  TimePoint event_loop_busy_until_;
  int current_core_index_ = 0;
};

}  // namespace moeserve::simulation

#endif  // MOESERVE_BENCH_SIMULATION_PROCESS_H_
