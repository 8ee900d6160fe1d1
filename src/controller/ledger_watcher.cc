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
      views_(monitors.size()) {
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
    UpdateStatus();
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

}  // namespace moeserve
