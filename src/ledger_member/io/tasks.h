#ifndef MOESERVE_LEDGER_MEMBER_IO_TASKS_H_
#define MOESERVE_LEDGER_MEMBER_IO_TASKS_H_

#include <functional>

#include "absl/status/status.h"
#include "base/clock.h"

namespace moeserve::ledger_member {

// Returns the time on CLOCK_BOOTTIME, which includes a suspension of the
// machine. All times of this module are on that clock.
TimePoint GetBootTime();

void SleepFor(Duration duration);

// Calls `step` on a thread of its own until the process exits, with `interval`
// between the calls. A step that fails is repeated. Each new error is a
// warning, except those of a server that is restarting or unreachable and those
// of a lost race. What `step` refers to must never be destroyed.
void RunPeriodically(Duration interval, std::function<absl::Status()> step);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_IO_TASKS_H_
