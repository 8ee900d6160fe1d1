#ifndef MOESERVE_BENCH_SIMULATION_SIMULATED_DISK_H_
#define MOESERVE_BENCH_SIMULATION_SIMULATED_DISK_H_

#include <algorithm>
#include <utility>

#include "base/executor.h"
#include "bench/simulation/process.h"
#include "model/expert_store.h"

namespace moeserve::simulation {

// An expert host's store, and the executor of its reads. Each task reads one
// expert, and writes no memory.
class SimulatedDisk final : public ExpertStore, public Executor {
 public:
  SimulatedDisk(Process& process, const ModelConfig& config,
                double bytes_per_second, int thread_count)
      : ExpertStore(config),
        process_(process),
        read_time_(FromSeconds(GetExpertByteSize() / bytes_per_second)),
        thread_count_(thread_count) {}

  absl::Status ReadExpert(int /*layer*/, int /*expert*/,
                          std::span<std::byte> /*destination*/) const override {
    return absl::OkStatus();
  }

  void Submit(Job job) override {
    const Duration task_time = job.task_count * read_time_;
    busy_time_ += task_time;
    const Machine::Condition& condition = process_.machine().condition();
    const TimePoint start_time = std::max(busy_until_, Clock::now());
    busy_until_ = std::min(
        start_time +
            FromSeconds(condition.disk_time_factor * ToSeconds(task_time)),
        std::max(start_time, condition.disk_slowdown_end_time) + task_time);
    process_.PostAt(busy_until_ + kReadLatency,
                    [this, job = std::move(job)] { RunInline(job); });
  }
  void SubmitFirst(Job job) override { Submit(std::move(job)); }
  void RunInline(Job job) override {
    for (int index = 0; index < job.task_count; ++index) job.run_task(index);
    if (job.on_complete) job.on_complete(job.task_count * read_time_);
  }
  void Drain() override {}  // As in SimulatedExecutor.
  int worker_count() const override { return thread_count_; }
  Duration GetBusyTime() const override { return busy_time_; }

 private:
  // The device's latency, the page faults and the checksum.
  static constexpr Duration kReadLatency = std::chrono::microseconds(500);

  Process& process_;
  const Duration read_time_;
  const int thread_count_;
  TimePoint busy_until_;
  Duration busy_time_{};
};

}  // namespace moeserve::simulation

#endif  // MOESERVE_BENCH_SIMULATION_SIMULATED_DISK_H_
