#include "ledger_member/monitor.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <mutex>
#include <utility>

#include "base/status_macros.h"
#include "ledger_member/admission.h"
#include "ledger_member/confirmed_position.h"
#include "ledger_member/disk_checks.h"
#include "ledger_member/epoch.h"
#include "ledger_member/etcd_member.h"
#include "ledger_member/fast_failover.h"
#include "ledger_member/io/etcd_client.h"
#include "ledger_member/io/files.h"
#include "ledger_member/io/observer.h"
#include "ledger_member/io/patroni_client.h"
#include "ledger_member/io/server_processes.h"
#include "ledger_member/io/tasks.h"
#include "ledger_member/patroni_config.h"
#include "ledger_member/promotion.h"
#include "ledger_member/status_server.h"

namespace moeserve::ledger_member {
namespace {

constexpr std::chrono::milliseconds kMonitorPollInterval(500);
// Commits on a new primary wait for the first admission.
constexpr std::chrono::milliseconds kAdmissionPollInterval(50);
constexpr std::chrono::seconds kSlowPollInterval(1);

constexpr const char* kDropSlotsStatement = R"(
SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
WHERE NOT active AND pg_is_in_recovery())";

// Each task has a thread, because any of them may block on a silent member, on
// etcd or on the disk.
class Monitor {
 public:
  Monitor(const MemberConfig& config, pid_t patroni_pid)
      : config_(config),
        patroni_pid_(patroni_pid),
        applied_client_hosts_(config.client_hosts) {}

  absl::Status Start() {
    using Task = absl::Status (Monitor::*)();
    for (const auto& [task, interval] :
         std::initializer_list<std::pair<Task, Duration>>{
             {&Monitor::UpdatePatroniConfig, kMonitorPollInterval},
             {&Monitor::UpdateMember, kMonitorPollInterval},
             {&Monitor::AdmitStandbys, kAdmissionPollInterval},
             {&Monitor::PublishPosition, kSlowPollInterval},
             {&Monitor::CheckEpoch, kSlowPollInterval},
             {&Monitor::GuardLease, kMonitorPollInterval},
             {&Monitor::WatchDisk, kDiskPollInterval},
             {&Monitor::PublishFault, kMonitorPollInterval},
             {&Monitor::GuardDisk, Duration::zero()},
             {&Monitor::KeepEtcdLeadership, kMonitorPollInterval}}) {
      RunPeriodically(interval, std::bind_front(task, this));
    }
    StartFastFailover(config_, machine_);
    ASSIGN_OR_RETURN(status_server_,
                     StartStatusServer(config_, observer_, clone_count_,
                                       [this] { return GetFault(); }));
    return absl::OkStatus();
  }

  // Fails if this member must exit, so that the others do not count it as
  // empty. Unreadable data can also make Patroni's API fail.
  absl::Status CheckDataAccess() const {
    const State state =
        observer_.GetObservations().Get(config_.name).report.state;
    return state == State::kEmpty || state == State::kStarting ||
                   state == State::kUnreachable
               ? CheckDataIsReadable(config_)
               : absl::OkStatus();
  }

 private:
  absl::Status UpdateMember() {
    const Observations observations = observer_.GetObservations();
    const std::optional<Observation> primary = observations.FindPrimary();
    if (primary) ForgetPromotionAttempt(config_);
    if (primary && primary->report.name != config_.name) {
      return UpdateStandby(*primary);
    }
    machine_->HandleMissingUpstream();
    return StopStaleWalReceiver(observations.Get(config_.name).report);
  }

  // Applies this member's candidacy, and the client hosts of a newly installed
  // inventory.
  absl::Status UpdatePatroniConfig() {
    const Candidacy candidacy =
        machine_->DecideCandidacy(observer_.GetObservations());
    const auto client_hosts = LoadClientHosts(config_.file);
    {
      // The hook of a promotion reads the same file.
      const std::lock_guard lock(fault_mutex_);
      config_error_ = std::string(client_hosts.status().message());
    }
    MemberConfig config = config_;
    config.client_hosts = client_hosts.value_or(applied_client_hosts_);
    if (candidacy == applied_candidacy_ &&
        config.client_hosts == applied_client_hosts_) {
      return absl::OkStatus();
    }
    // Fails until Patroni has started, and so handles SIGHUP.
    RETURN_IF_ERROR(FetchPatroniStatus(config_, local_member_).status());
    RETURN_IF_ERROR(WritePatroniConfig(config, candidacy));
    kill(patroni_pid_, SIGHUP);
    applied_candidacy_ = candidacy;
    applied_client_hosts_ = config.client_hosts;
    return absl::OkStatus();
  }

  // Marks the local server as caught up with `primary`, or has it cloned if it
  // cannot catch up.
  absl::Status UpdateStandby(const Observation& primary) {
    const Observation local =
        ObserveMember(config_, local_member_, standby_session_);
    if (local.report.position) {
      RETURN_IF_ERROR(marker_session_.EnsureConnected());
    }
    const StandbyPoll poll{
        .primary = primary,
        .local = local,
        .connect_time = marker_session_.connect_time(),
        .startup_process = FindStartupProcess(config_),
        .has_data_files = !ListFileNames(config_.GetDataDirectory()).empty()};
    const StandbyActions actions =
        machine_->HandleStandbyPoll(poll, GetBootTime());
    if (actions.should_mark_caught_up &&
        marked_connect_time_ != poll.connect_time) {
      RETURN_IF_ERROR(marker_session_.SetMarker(kCaughtUpMarker));
      marked_connect_time_ = poll.connect_time;
    }
    if (actions.should_drop_slots) {
      RETURN_IF_ERROR(standby_session_.Execute(kDropSlotsStatement));
    }
    if (actions.clone_reason.empty()) return absl::OkStatus();
    ASSIGN_OR_RETURN(const json::value status,
                     FetchPatroniStatus(config_, local_member_));
    // An operator who has paused Patroni may have stopped PostgreSQL.
    if (FindJson(status, "/pause") != nullptr) return absl::OkStatus();
    RETURN_IF_ERROR(RequestClone(config_));
    ++clone_count_;
    spdlog::warn("cloning {}: {}", primary.report.name, actions.clone_reason);
    return absl::OkStatus();
  }

  bool HasSeveralMembers(const NameSet& names) const {
    return std::ranges::count_if(config_.members, [&](const Member& member) {
             return names.contains(member.name);
           }) > 1;
  }

  // The WAL receiver of a diverged member idles between attempts. It then
  // misses a new primary_conninfo and keeps its old sender, so the member
  // supports no candidate.
  absl::Status StopStaleWalReceiver(const Report& local) {
    if (!HasSeveralMembers(local.upstream_names)) return absl::OkStatus();
    ASSIGN_OR_RETURN(
        const std::vector<Row> receivers,
        standby_session_.FetchRows("SELECT pid FROM pg_stat_wal_receiver"));
    ASSIGN_OR_RETURN(const NameSet upstream_names,
                     FetchUpstreamNames(config_, standby_session_));
    if (!receivers.empty() && HasSeveralMembers(upstream_names)) {
      kill(std::stoi(receivers[0][0]), SIGTERM);
      spdlog::warn(
          "stopped a WAL receiver that ignored the new primary_conninfo");
    }
    return absl::OkStatus();
  }

  absl::Status AdmitStandbys() {
    absl::Status status = admitter_.AdmitPendingStandbys();
    // A server that is starting logs each attempt.
    if (!status.ok()) SleepFor(kSlowPollInterval);
    return status;
  }

  absl::Status PublishPosition() {
    return PublishConfirmedPosition(config_, position_session_,
                                    published_position_);
  }

  // Has Patroni stop and clone a superseded member that returns without a
  // restart.
  absl::Status CheckEpoch() {
    return HasSupersededData(config_) ? RequestClone(config_)
                                      : absl::OkStatus();
  }

  // Acts as a watchdog device would.
  absl::Status GuardLease() {
    const TimePoint now = GetBootTime();
    if (machine_->HandleLeaseTimer(now)) {
      spdlog::warn(
          "stopping the primary: Patroni has not reached etcd for {} s",
          kLeaseDuration.count());
      StopServer(config_);
    }
    ASSIGN_OR_RETURN(const json::value status,
                     FetchPatroniStatus(config_, local_member_));
    const std::string_view role = GetJsonString(status, "/role");
    machine_->HandlePatroniStatus(
        PatroniStatus{
            role == "master" || role == "primary" || role == "promoted",
            GetJsonNumber(status, "/dcs_last_seen")},
        now);
    return absl::OkStatus();
  }

  absl::Status WatchDisk() {
    probe_start_time_ = GetBootTime();
    const absl::Status status = ProbeDisk(config_);
    if (status.ok()) has_passed_probe_ = true;
    const std::lock_guard lock(fault_mutex_);
    disk_error_ = std::string(status.message());
    return absl::OkStatus();
  }

  absl::Status GuardDisk() {
    has_passed_probe_ = false;
    SleepFor(kDiskPollInterval);
    if (machine_->HandleDiskPoll(has_passed_probe_.load(),
                                 observer_.GetObservations())) {
      StopServer(config_);
      DeleteKey(config_, kLeaderKey, {{"prevValue", config_.name}});
      spdlog::warn("stopped the primary: its disk has failed for {} s: {}",
                   (kMaxStalledDiskPollCount * kDiskPollInterval).count(),
                   GetFault());
    }
    return absl::OkStatus();
  }

  // Returns why this member cannot lead, or "".
  std::string GetFault() {
    const std::lock_guard lock(fault_mutex_);
    if (!disk_error_.empty()) return disk_error_;
    if (GetBootTime() >
        probe_start_time_.load() + kRequestTimeout + kDiskPollInterval) {
      return "a write to its disk does not complete";
    }
    return config_error_;
  }

  // Tells the operator and the other members.
  absl::Status PublishFault() {
    const std::string fault = GetFault();
    if (std::exchange(logged_fault_, fault) != fault) {
      if (fault.empty()) {
        spdlog::info("this member can lead again");
      } else {
        spdlog::warn("this member cannot lead: {}", fault);
      }
    }
    if (fault.empty()) {
      fault_session_.reset();
      return absl::OkStatus();
    }
    if (!fault_session_) fault_session_.emplace(config_, local_member_);
    return fault_session_->SetMarker(kFaultMarker);
  }

  absl::Status KeepEtcdLeadership() {
    const bool has_succeeded =
        FetchKeyspace(config_, local_member_).has_value();
    if (!machine_->HandleEtcdProbe(has_succeeded,
                                   observer_.GetObservations())) {
      return absl::OkStatus();
    }
    return AcquireEtcdLeadership(config_);
  }

  const MemberConfig& config_;
  const Member& local_member_ = config_.GetLocalMember();
  const pid_t patroni_pid_;
  const Observer observer_{config_, kMonitorPollInterval};
  std::atomic<int> clone_count_ = 0;
  std::atomic<bool> has_passed_probe_ = false;
  std::atomic<TimePoint> probe_start_time_ = GetBootTime();
  std::mutex fault_mutex_;  // Guards the next two.
  std::string disk_error_;
  std::string config_error_;
  std::shared_ptr<void> status_server_;

  SharedStateMachine machine_{config_.name};

  // Each of these belongs to one task.
  Candidacy applied_candidacy_;
  std::vector<std::string> applied_client_hosts_;
  SqlSession standby_session_{config_, local_member_};
  // Runs no statement but the one that sets kCaughtUpMarker. An error or a
  // timeout ends a session, and only a working primary can restore the marker.
  SqlSession marker_session_{
      config_, local_member_, {{"options", "-c idle_session_timeout=0"}}};
  TimePoint marked_connect_time_;
  StandbyAdmitter admitter_{config_, machine_};
  SqlSession position_session_{config_, local_member_};
  WalPosition published_position_;
  std::string logged_fault_;
  std::optional<SqlSession> fault_session_;
};

}  // namespace

absl::Status RunMonitor(const MemberConfig& config, pid_t patroni_pid) {
  static auto* const monitor = new Monitor(config, patroni_pid);
  RETURN_IF_ERROR(monitor->Start());
  while (getppid() == patroni_pid) {
    RETURN_IF_ERROR(monitor->CheckDataAccess());
    SleepFor(kMonitorPollInterval);
  }
  return absl::OkStatus();
}

}  // namespace moeserve::ledger_member
