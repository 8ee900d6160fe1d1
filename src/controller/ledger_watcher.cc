#include "controller/ledger_watcher.h"

#include <algorithm>

#include "base/clock.h"
#include "net/client/http_client.h"

namespace moeserve {
namespace {

constexpr Duration kPollInterval = std::chrono::seconds(1);
constexpr Duration kPollTimeout = std::chrono::seconds(2);

wire::LedgerStatus ConvertLedgerStatus(const json::value& body) {
  wire::LedgerStatus status;
  status.set_primary(std::string(GetJsonString(body, "/primary")));
  status.set_reason(std::string(GetJsonString(body, "/reason")));
  for (const json::value& entry : GetJsonArray(body, "/members")) {
    wire::LedgerMemberStatus& member = *status.add_members();
    member.set_name(std::string(GetJsonString(entry, "/name")));
    member.set_state(std::string(GetJsonString(entry, "/state")));
    boost::system::error_code error;
    const json::value* is_reachable =
        entry.find_pointer("/is_etcd_reachable", error);
    member.set_is_etcd_reachable(is_reachable != nullptr &&
                                 *is_reachable == true);
  }
  return status;
}

// Returns 1 if the monitor did not tell.
double GetDiskFreeRatio(const json::value& body) {
  const double total_bytes = GetJsonNumber(body, "/disk/total_bytes");
  return total_bytes > 0 ? GetJsonNumber(body, "/disk/free_bytes") / total_bytes
                         : 1;
}

int CountMembers(const wire::LedgerStatus& status, const std::string& state) {
  return std::ranges::count(status.members(), state,
                            &wire::LedgerMemberStatus::state);
}

int CountReachableMembers(const wire::LedgerStatus& status) {
  return status.members_size() - CountMembers(status, "unreachable");
}

}  // namespace

LedgerWatcher::LedgerWatcher(const std::vector<Endpoint>& monitors,
                             prometheus::Registry& registry)
    : primary_missing_(AddGauge(registry, "controller_ledger_primary_missing",
                                "1 if the replicated ledger has no primary.")),
      unreachable_etcd_members_(
          AddGauge(registry, "controller_ledger_unreachable_etcd_members",
                   "Ledger members whose etcd fails quorum reads.")),
      clones_(AddCounter(registry, "controller_ledger_clones_total",
                         "Clones of standbys that fell too far behind.")),
      backup_age_(
          AddGauge(registry, "controller_ledger_backup_age_seconds",
                   "Age of the newest base backup; 0 without backups.")),
      archive_delay_(AddGauge(registry,
                              "controller_ledger_archive_delay_seconds",
                              "Age of the oldest WAL file to be archived.")),
      archive_gap_(AddGauge(registry, "controller_ledger_archive_gap",
                            "1 if WAL since the last base backup is missing.")),
      disk_free_ratio_(
          AddGauge(registry, "controller_ledger_disk_free_ratio",
                   "Free part of the fullest ledger member's disk.")),
      views_(monitors.size()),
      backup_views_(monitors.size()),
      disk_free_ratios_(monitors.size(), 1) {
  disk_free_ratio_.Set(1);
  for (const char* state : {"primary", "standby", "restarted", "empty",
                            "starting", "unreachable"}) {
    members_by_state_[state] =
        &AddGauge(registry, "controller_ledger_members",
                  "Members of the replicated ledger.", {{"state", state}});
  }
  for (const Endpoint& monitor : monitors) {
    threads_.emplace_back(std::bind_front(&LedgerWatcher::PollMonitor, this),
                          monitor, threads_.size());
  }
}

std::optional<wire::LedgerStatus> LedgerWatcher::GetStatus() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

std::optional<LedgerWatcher::BackupView> LedgerWatcher::ParseBackupView(
    const json::value& body) {
  const json::value* has_gap = FindJson(body, "/backup/has_gap");
  if (has_gap == nullptr) return std::nullopt;
  return BackupView{.age_seconds = GetJsonNumber(body, "/backup/age_seconds"),
                    .archive_delay_seconds =
                        GetJsonNumber(body, "/backup/archive_delay_seconds"),
                    .has_gap = *has_gap == true};
}

void LedgerWatcher::PollMonitor(const std::stop_token& stop_token,
                                const Endpoint& monitor, size_t index) {
  std::optional<double> last_clone_count;
  while (!stop_token.stop_requested()) {
    const absl::StatusOr<json::value> body =
        FetchUrl("http://" + monitor.ToString(), "/status", /*api_key=*/"",
                 kPollTimeout);
    if (body.ok()) {
      const double count = GetJsonNumber(*body, "/clone_count");
      // The count restarts at 0 with the monitor.
      clones_.Increment(
          std::max(count - last_clone_count.value_or(count), 0.0));
      last_clone_count = count;
    }
    std::unique_lock lock(mutex_);
    views_[index] = ConvertLedgerStatus(body.value_or(json::value()));
    backup_views_[index] = ParseBackupView(body.value_or(json::value()));
    disk_free_ratios_[index] = GetDiskFreeRatio(body.value_or(json::value()));
    disk_free_ratio_.Set(std::ranges::min(disk_free_ratios_));
    UpdateStatus();
    UpdateBackupMetrics();
    stop_condition_.wait_for(lock, stop_token, kPollInterval,
                             [] { return false; });
  }
}

void LedgerWatcher::UpdateStatus() {
  wire::LedgerStatus status =
      std::ranges::max(views_, {}, CountReachableMembers);
  if (status.members().empty()) status.set_reason("no member answers");
  primary_missing_.Set(status.primary().empty());
  unreachable_etcd_members_.Set(std::ranges::count(
      status.members(), false, &wire::LedgerMemberStatus::is_etcd_reachable));
  for (const auto& [state, gauge] : members_by_state_) {
    gauge->Set(CountMembers(status, state));
  }
  status_ = std::move(status);
}

// A member whose own check has stopped overstates the age of the backup.
void LedgerWatcher::UpdateBackupMetrics() {
  std::optional<double> age_seconds;
  double delay_seconds = 0;
  bool has_gap = false;
  for (const std::optional<BackupView>& view : backup_views_) {
    if (!view.has_value()) continue;
    age_seconds =
        std::min(view->age_seconds, age_seconds.value_or(view->age_seconds));
    delay_seconds = std::max(delay_seconds, view->archive_delay_seconds);
    has_gap = has_gap || view->has_gap;
  }
  backup_age_.Set(age_seconds.value_or(0));
  archive_delay_.Set(delay_seconds);
  archive_gap_.Set(has_gap);
}

}  // namespace moeserve
