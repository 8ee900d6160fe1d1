#include "net/rpc/periodic_timer.h"

#include <utility>

#include "base/timer.h"

namespace moeserve {
namespace {

// Returns a time on which all machines agree.
Duration GetAlignmentTime() {
  return SimulatedTime::GetCurrent() != nullptr
             ? Clock::now().time_since_epoch()
             : std::chrono::system_clock::now().time_since_epoch();
}

}  // namespace

struct PeriodicTimer::State : std::enable_shared_from_this<State> {
  State(boost::asio::io_context& event_loop, Duration period,
        std::function<void()> on_expiry, Phase expiry_phase, uint64_t phase_key)
      : timer(event_loop),
        interval(period),
        phase(expiry_phase),
        phase_offset(phase == Phase::kAligned ? phase_key % period.count() : 0),
        callback(std::move(on_expiry)) {}

  void ScheduleExpiry() {
    timer.expires_after(
        phase == Phase::kAligned
            ? GetAlignedDelay(GetAlignmentTime() + phase_offset, interval)
            : interval);
    timer.async_wait([weak_state = weak_from_this()](auto /*error*/) {
      if (const std::shared_ptr<State> state = weak_state.lock()) {
        state->ScheduleExpiry();
        state->callback();
      }
    });
  }

  Timer timer;
  Duration interval;
  Phase phase;
  Duration phase_offset;
  std::function<void()> callback;
};

PeriodicTimer::PeriodicTimer(boost::asio::io_context& event_loop,
                             Duration interval, std::function<void()> callback,
                             Phase phase, uint64_t phase_key)
    : state_(std::make_shared<State>(event_loop, interval, std::move(callback),
                                     phase, phase_key)) {
  state_->ScheduleExpiry();
}

Duration GetAlignedDelay(Duration time, Duration interval) {
  const Duration delay = interval - time % interval;
  return delay < interval / 8 ? delay + interval : delay;
}

}  // namespace moeserve
