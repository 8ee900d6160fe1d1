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
    absl::Status last_status;
    while (true) {
      const absl::Status status = CatchExceptions(step);
      if (!status.ok()) {
        const bool is_routine =
            status == last_status || absl::IsUnavailable(status) ||
            absl::IsDeadlineExceeded(status) || absl::IsAborted(status);
        spdlog::log(is_routine ? spdlog::level::debug : spdlog::level::warn,
                    "{}", std::string(status.message()));
      }
      last_status = status;
      SleepFor(interval);
    }
  }).detach();
}

}  // namespace moeserve::ledger_member
