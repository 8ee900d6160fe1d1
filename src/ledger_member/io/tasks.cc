#include "ledger_member/io/tasks.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/catch_exceptions.h"

namespace moeserve::ledger_member {

TimePoint GetBootTime() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) +
                   std::chrono::nanoseconds(time.tv_nsec));
}

void SleepFor(Duration duration) { std::this_thread::sleep_for(duration); }

void RunPeriodically(Duration interval, std::function<absl::Status()> step) {
  std::thread([interval, step = std::move(step)] {
    while (true) {
      if (const absl::Status status = CatchExceptions(step); !status.ok()) {
        spdlog::debug("{}", status.ToString());
      }
      SleepFor(interval);
    }
  }).detach();
}

}  // namespace moeserve::ledger_member
