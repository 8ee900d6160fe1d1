#include "ledger_member/status_server.h"

#include "ledger_member/backup/backup_status.h"
#include "ledger_member/confirmed_position.h"
#include "ledger_member/io/background_server.h"
#include "ledger_member/io/etcd_client.h"
#include "ledger_member/io/tasks.h"

namespace moeserve::ledger_member {
namespace {

constexpr std::chrono::seconds kStatusPollInterval(1);

// What the status page has read from etcd.
struct EtcdView {
  std::mutex mutex;
  std::map<std::string, bool> passes_quorum_reads;  // By member name.
  std::optional<WalPosition> confirmed_position;
};

std::shared_ptr<EtcdView> WatchEtcd(const MemberConfig& config,
                                    const Observer& observer) {
  auto view = std::make_shared<EtcdView>();
  for (const Member& member : config.members) {
    RunPeriodically(kStatusPollInterval, [&config, &member, view] {
      const bool has_passed = FetchKeyspace(config, member).has_value();
      const std::lock_guard lock(view->mutex);
      view->passes_quorum_reads[member.name] = has_passed;
      return absl::OkStatus();
    });
  }
  RunPeriodically(kStatusPollInterval, [&, view]() -> absl::Status {
    std::optional<WalPosition> position;
    if (!observer.GetObservations().FindPrimary()) {
      ASSIGN_OR_RETURN(position, FetchConfirmedPosition(config));
    }
    const std::lock_guard lock(view->mutex);
    view->confirmed_position = std::move(position);
    return absl::OkStatus();
  });
  return view;
}

// Returns the status, and whether the local member is healthy.
std::pair<json::object, bool> BuildStatus(const std::string& local_name,
                                          const Observations& observations,
                                          EtcdView& view) {
  const Reports reports = observations.ListReports();
  const std::optional<Observation> primary = observations.FindPrimary();
  const std::lock_guard lock(view.mutex);
  json::array members;
  for (const Report& report : reports) {
    members.push_back(
        {{"name", report.name},
         {"state", GetStateName(report.state)},
         {"is_etcd_reachable", view.passes_quorum_reads[report.name]}});
  }
  const State state = observations.Get(local_name).report.state;
  return {
      {{"primary", primary ? primary->report.name : ""},
       {"reason",
        primary ? "" : ExplainMissingPrimary(reports, view.confirmed_position)},
       {"members", members}},
      primary && view.passes_quorum_reads[local_name] &&
          (state == State::kPrimary || state == State::kStandby)};
}

}  // namespace

absl::StatusOr<std::shared_ptr<void>> StartStatusServer(
    const MemberConfig& config, const Observer& observer,
    const std::atomic<int>& clone_count,
    std::function<std::string()> get_fault) {
  return StartBackgroundServer(
      config, config.GetLocalMember().monitor_port, /*has_tls=*/false,
      [&, view = WatchEtcd(config, observer),
       get_fault = std::move(get_fault)](const HttpRequest& request) {
        if (request.target != "/status" && request.target != "/health") {
          return HttpResponse{.status = 404};
        }
        auto [status, is_healthy] =
            BuildStatus(config.name, observer.GetObservations(), *view);
        if (const std::string fault = get_fault(); !fault.empty()) {
          status["fault"] = fault;
          is_healthy = false;
        }
        status["clone_count"] = clone_count.load();
        std::error_code error;
        const fs::space_info space = fs::space(config.state_directory, error);
        if (!error) {
          status["disk"] = {{"free_bytes", space.available},
                            {"total_bytes", space.capacity}};
        }
        if (config.HasBackups()) status["backup"] = ReadBackupStatus(config);
        return HttpResponse{
            .status = request.target == "/health" && !is_healthy ? 503 : 200,
            .body = json::serialize(status)};
      });
}

}  // namespace moeserve::ledger_member
