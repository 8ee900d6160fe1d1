#include "storage/postgres/primary_watcher.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/status_macros.h"

namespace moeserve::postgres {
namespace {

constexpr Duration kActiveDuration = std::chrono::seconds(2);
constexpr Duration kHostPollTimeout = std::chrono::seconds(2);
constexpr Duration kStandbyPollInterval = std::chrono::milliseconds(100);
// Each of these polls is a new connection.
constexpr Duration kFailedHostPollInterval = std::chrono::milliseconds(200);
constexpr Duration kPrimaryPollInterval = std::chrono::seconds(2);

// Keeps `connection` only to a standby, since a worker may need the primary's
// last free one.
absl::StatusOr<int64_t> PollTimeline(const ConnectionSettings& settings,
                                     const std::stop_token& stop_token,
                                     std::optional<Connection>& connection) {
  if (!connection) {
    ASSIGN_OR_RETURN(connection,
                     Connection::Open(settings, "moeserve-watcher", stop_token,
                                      Connection::Target::kAnyServer));
  }
  connection->set_deadline(Clock::now() + kHostPollTimeout);
  absl::StatusOr<int64_t> timeline = connection->ReadTimeline();
  if (!timeline.ok() || *timeline > 0) connection.reset();
  return timeline;
}

}  // namespace

std::shared_ptr<PrimaryWatcher> PrimaryWatcher::Create(const std::string& url) {
  const absl::StatusOr<ConnectionSettings> settings = ParseUrl(url);
  if (!settings.ok()) return nullptr;
  const std::vector<ConnectionSettings> hosts = SplitByHost(*settings);
  return hosts.size() > 1 ? std::make_shared<PrimaryWatcher>(hosts) : nullptr;
}

PrimaryWatcher::PrimaryWatcher(const std::vector<ConnectionSettings>& hosts) {
  for (const ConnectionSettings& settings : hosts) hosts_.push_back({settings});
  for (Host& host : hosts_) {
    threads_.emplace_back([this, &host](const std::stop_token& token) {
      WatchHost(token, host);
    });
  }
}

void PrimaryWatcher::Activate() {
  const std::lock_guard lock(mutex_);
  active_end_time_ = Clock::now() + kActiveDuration;
  state_changed_.notify_all();
}

const PrimaryWatcher::Host& PrimaryWatcher::FindNewestHost() const {
  return *std::ranges::max_element(hosts_, {}, GetHostTimeline);
}

int64_t PrimaryWatcher::GetTimeline() {
  const std::lock_guard lock(mutex_);
  return GetHostTimeline(FindNewestHost());
}

bool PrimaryWatcher::HasRespondingHost() {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(hosts_, [](const Host& host) {
    return host.timeline && host.timeline->ok();
  });
}

absl::StatusOr<ConnectionSettings> PrimaryWatcher::WaitForPrimary(
    const std::stop_token& stop_token) {
  Activate();
  std::unique_lock lock(mutex_);
  state_changed_.wait_for(lock, stop_token, kActiveDuration, [this] {
    return GetHostTimeline(FindNewestHost()) > 0 ||
           std::ranges::all_of(hosts_, [](const Host& host) {
             return host.timeline.has_value();
           });
  });
  if (GetHostTimeline(FindNewestHost()) > 0) return FindNewestHost().settings;
  std::string message = "PostgreSQL: no host accepts writes";
  for (const Host& host : hosts_) {
    if (host.timeline && !host.timeline->ok())
      absl::StrAppend(&message, "; ", host.timeline->status().message());
  }
  return absl::UnavailableError(message);
}

void PrimaryWatcher::WatchHost(const std::stop_token& stop_token, Host& host) {
  const auto is_active = [this] { return Clock::now() < active_end_time_; };
  std::optional<Connection> connection;
  std::unique_lock lock(mutex_);
  while (state_changed_.wait(lock, stop_token, is_active) &&
         !stop_token.stop_requested()) {
    lock.unlock();
    const absl::StatusOr<int64_t> timeline =
        PollTimeline(host.settings, stop_token, connection);
    lock.lock();
    host.timeline = timeline;
    state_changed_.notify_all();
    Duration interval = kFailedHostPollInterval;
    if (timeline.ok())
      interval = *timeline > 0 ? kPrimaryPollInterval : kStandbyPollInterval;
    state_changed_.wait_for(lock, stop_token, interval, [] { return false; });
    if (is_active()) continue;
    host.timeline.reset();
    connection.reset();
  }
}

}  // namespace moeserve::postgres
