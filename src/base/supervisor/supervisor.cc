#include "base/supervisor/supervisor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/json/value_from.hpp>
#include <span>

#include "base/status_macros.h"

namespace moeserve {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(20);
constexpr Duration kEnabledCheckInterval = std::chrono::milliseconds(200);
constexpr Duration kMinRestartDelay = std::chrono::milliseconds(100);
constexpr Duration kMaxRestartDelay = std::chrono::seconds(3);
// A service that fails sooner than this after its start is backed off.
constexpr Duration kStableUptime = std::chrono::seconds(5);

}  // namespace

Supervisor::Supervisor() {
  sigemptyset(&signals_);
  for (const int signal_number : {SIGCHLD, SIGINT, SIGTERM}) {
    sigaddset(&signals_, signal_number);
  }
  pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  std::signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would hide exits.
}

absl::Status Supervisor::Start(Service service) {
  std::unique_ptr<ChildProcess> process;
  if (!service.is_enabled || service.is_enabled()) {
    ASSIGN_OR_RETURN(process, service.start());
  }
  entries_.push_back({std::move(service), std::move(process), Clock::now()});
  return absl::OkStatus();
}

absl::Status Supervisor::WaitUntil(const std::function<absl::Status()>& check,
                                   Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  do {
    for (Entry& entry : entries_) {
      if (entry.process && entry.process->PollExitCode()) {
        return entry.process->DescribeExit();
      }
    }
    absl::Status status = check();
    if (!absl::IsUnavailable(status)) return status;
    if (Clock::now() >= deadline) {
      return absl::DeadlineExceededError(
          fmt::format("not ready after {} s: {}", ToSeconds(timeout),
                      std::string(status.message())));
    }
  } while (Sleep(kCheckInterval));
  return absl::CancelledError("interrupted");
}

void Supervisor::Run(bool should_restart,
                     const std::function<void()>& on_change) {
  Duration sleep_duration;
  do {
    sleep_duration = std::chrono::hours(1);
    for (Entry& entry : entries_) {
      if (entry.service.is_enabled) {
        sleep_duration = std::min(sleep_duration, kEnabledCheckInterval);
        if (ApplyEnabledState(entry)) on_change();
        if (!entry.process) continue;
      }
      const std::optional<int> exit_code = entry.process->PollExitCode();
      if (!exit_code.has_value()) continue;
      if (!entry.restart_time.has_value()) {
        spdlog::warn("{} exited with code {}; its log is {}",
                     entry.service.name, *exit_code,
                     entry.process->options().log_file.string());
        ScheduleRestart(entry, *exit_code);
      }
      if (!should_restart) continue;
      if (Clock::now() >= *entry.restart_time && Restart(entry)) on_change();
      sleep_duration = kCheckInterval;
    }
  } while (Sleep(sleep_duration));
}

void Supervisor::Stop() {
  std::erase_if(entries_, [](const Entry& entry) { return !entry.process; });
  while (!entries_.empty()) {
    const Service& last_service = entries_.back().service;
    auto first = entries_.end();
    while (first != entries_.begin() &&
           (first - 1)->service.role == last_service.role) {
      --first;
    }
    if (last_service.drain_timeout) {
      SignalAndWait({first, entries_.end()}, *last_service.drain_timeout);
    }
    SignalAndWait({first, entries_.end()}, last_service.stop_timeout);
    entries_.erase(first, entries_.end());
  }
}

void Supervisor::SignalAndWait(std::span<const Entry> entries,
                               Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  for (const Entry& entry : entries) {
    entry.process->Signal(entry.service.stop_signal);
    entry.process->SignalTree(SIGCONT);
  }
  const auto has_exited = [](const Entry& entry) {
    return entry.process->PollExitCode().has_value();
  };
  while (!std::ranges::all_of(entries, has_exited) && Clock::now() < deadline &&
         Sleep(deadline - Clock::now())) {
  }
}

boost::json::array Supervisor::DescribeProcesses() const {
  boost::json::array processes;
  for (const auto& entry : entries_) {
    if (!entry.process) continue;
    const ProcessOptions& options = entry.process->options();
    boost::json::object process = {
        {"role", entry.service.role},
        {"name", entry.service.name},
        {"pid", entry.process->pid()},
        {"command", boost::json::value_from(options.command)},
        {"log_file", options.log_file.string()}};
    process.insert(entry.service.details.begin(), entry.service.details.end());
    processes.push_back(std::move(process));
  }
  return processes;
}

bool Supervisor::Sleep(Duration duration) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(duration);
  const timespec timeout{seconds.count(), (duration - seconds).count()};
  const int signal_number = sigtimedwait(&signals_, nullptr, &timeout);
  return signal_number != SIGINT && signal_number != SIGTERM;
}

void Supervisor::ScheduleRestart(Entry& entry, int exit_code) {
  const bool is_crash_loop = exit_code != 0 && exit_code != 128 + SIGKILL &&
                             Clock::now() - entry.start_time < kStableUptime;
  entry.restart_delay =
      std::clamp(is_crash_loop ? 2 * entry.restart_delay : Duration(),
                 kMinRestartDelay, kMaxRestartDelay);
  entry.restart_time = Clock::now() + entry.restart_delay;
}

bool Supervisor::ApplyEnabledState(Entry& entry) {
  if (entry.service.is_enabled()) return !entry.process && Restart(entry);
  if (!entry.process) return false;
  entry.process.reset();
  spdlog::info("stopped {}", entry.service.name);
  return true;
}

bool Supervisor::Restart(Entry& entry) {
  auto process = entry.service.start();
  entry.start_time = Clock::now();
  if (!process.ok()) {
    spdlog::error("cannot restart {}: {}", entry.service.name,
                  std::string(process.status().message()));
    ScheduleRestart(entry, /*exit_code=*/1);
    return false;
  }
  spdlog::info("{} {} as pid {}", entry.process ? "restarted" : "started",
               entry.service.name, (*process)->pid());
  entry.process = *std::move(process);
  entry.restart_time.reset();
  return true;
}

}  // namespace moeserve
