#ifndef MOESERVE_BENCH_SIMULATION_SIMULATED_MACHINE_H_
#define MOESERVE_BENCH_SIMULATION_SIMULATED_MACHINE_H_

#include <string>
#include <vector>

#include "bench/simulation/event_queue.h"
#include "bench/simulation/simulated_executor.h"

namespace moeserve::simulation {

// The cores of one machine and its kernel's scheduler. Between tasks, a core
// passes to the process with the most urgent task. Unpinned threads, which are
// event loops and network processing, take an idle core or preempt a task.
class Machine {
 public:
  // What faults change.
  struct Condition {
    double speed = 1;
    Duration added_round_trip_time{};  // To every other machine.
    // Until then, no message from or to another machine arrives.
    TimePoint partition_end_time;
    // A read takes this many times longer, but only until the end time.
    double disk_time_factor = 1;
    TimePoint disk_slowdown_end_time;
  };

  // A hypervisor takes each core for `fraction` of the time.
  struct StealPattern {
    double fraction = 0;
    Duration mean_burst{};
    bool has_random_bursts = false;
    TimePoint end_time;
  };

  Machine(EventQueue& events, std::string name, int core_count, double speed);

  void AddComputeThread(int core_index, Process& process);
  void PinEventLoop(int core_index, Process& process);

  // Makes a core look for work after the CPU time that the caller has been
  // charged. Returns false if the core is busy, so that it will look later.
  bool WakeCore(int core_index);

  // Returns the core for an unpinned thread that becomes runnable now.
  int SelectCore(bool avoids_compute_cores);
  // Returns when that thread gets the core.
  TimePoint DrawStartTime(int core_index);
  // Takes a core from its pinned threads for `duration`, after any earlier
  // preemption. Returns the end time.
  TimePoint PreemptCore(int core_index, Duration duration);

  // Runs `cpu_seconds` of network processing for one message, of which
  // `serial_fraction` runs on one thread for all messages. Returns its end
  // time.
  TimePoint ProcessPackets(double cpu_seconds, double serial_fraction);

  void ScheduleSteals(TimePoint start_time, const StealPattern& pattern);

  // Returns the time that this machine needs for the charged CPU time.
  Duration GetChargedTime() const;
  // Also clears the charge, and counts the time as busy.
  Duration TakeChargedTime();

  const std::string& name() const { return name_; }
  Condition& condition() { return condition_; }
  int core_count() const { return static_cast<int>(cores_.size()); }
  Duration busy_time() const { return busy_time_; }  // Without polling.

 private:
  struct Core {
    std::vector<Process*> compute_processes;
    Process* event_loop_process = nullptr;
    size_t owner_index = 0;  // In `compute_processes`.
    TimePoint acquisition_time;
    bool has_event = false;
    TimePoint busy_until;
    TimePoint preempted_until;
    SimulatedExecutor::RunningTask task;
  };

  void ScheduleCore(Core& core, TimePoint time);
  void RunCore(Core& core);
  // Returns false if the core has nothing to do.
  static bool StartWork(Core& core);
  static bool StartComputeTask(Core& core, Priority priority);
  void RepeatStalledTask(Core& core);
  void ScheduleSteal(int core_index, TimePoint min_time,
                     const StealPattern& pattern);

  EventQueue& events_;
  const std::string name_;
  Condition condition_;
  std::vector<Core> cores_;
  Duration busy_time_{};
  TimePoint serial_processing_end_time_;
};

}  // namespace moeserve::simulation

#endif  // MOESERVE_BENCH_SIMULATION_SIMULATED_MACHINE_H_
