#include "ledger_member/rules/state_machine.h"

#include <algorithm>

namespace moeserve::ledger_member {
namespace {

constexpr size_t kRecentEtcdProbeCount = 10;

// Returns why `primary`, which `local` follows, can never continue its WAL.
std::string FindCloneReason(const Observation& local,
                            const Observation& primary) {
  if (!local.report.position || !primary.report.position ||
      !local.report.FollowsOnly(primary.report.name)) {
    return "";
  }
  // Both standbys may have received the start of a record, which a promotion
  // then drops.
  if (HasDiverged({local.report.position->switch_points, local.replay_lsn},
                  *primary.report.position)) {
    return "this member's WAL has diverged";
  }
  return local.report.position->lsn < primary.oldest_lsn
             ? "it lacks the WAL that this member needs"
             : "";
}

}  // namespace

Candidacy MemberStateMachine::DecideCandidacy(
    const Observations& observations) const {
  const Reports reports = observations.ListReports();
  return {
      .is_candidate = !ShouldLeaveRace(observations.Get(name_).report, reports),
      .may_bootstrap = MayCreateLedger(name_, reports)};
}

StandbyActions MemberStateMachine::HandleStandbyPoll(const StandbyPoll& poll,
                                                     TimePoint now) {
  const Report& local = poll.local.report;
  const Report& primary = poll.primary.report;
  // Patroni clones by itself only into a directory without files.
  if (local.state == State::kPrimary || local.state == State::kUnreachable ||
      (local.state == State::kEmpty && !poll.has_data_files)) {
    progress_.Reset();
    return {};
  }
  // The target must cover all that was confirmed before the server started.
  if (poll.primary.start_time < poll.connect_time && local.position) return {};
  const bool is_stalled =
      progress_.RecordPoll(poll.local, poll.primary, poll.startup_process, now);
  std::string reason = FindCloneReason(poll.local, poll.primary);
  if (reason.empty() && is_stalled) reason = "this member makes no progress";
  if (!reason.empty()) {
    progress_.Reset();
    return {.clone_reason = reason};
  }
  if (!local.position || !primary.position ||
      !local.FollowsOnly(primary.name)) {
    return {};
  }
  if (!poll.primary.admitted_names.contains(name_)) {
    return {.should_drop_slots = true};
  }
  if (!target_ || target_connect_time_ != poll.connect_time ||
      target_->switch_points != primary.position->switch_points) {
    target_ = *primary.position;
    target_connect_time_ = poll.connect_time;
  }
  return {
      .should_mark_caught_up = target_ && local.position->Contains(*target_),
      .should_drop_slots = true};
}

void MemberStateMachine::HandlePatroniStatus(const PatroniStatus& status,
                                             TimePoint request_time) {
  if (!status.is_primary) {
    lease_expiry_time_.reset();
  } else if (status.last_etcd_contact != last_etcd_contact_) {
    last_etcd_contact_ = status.last_etcd_contact;
    lease_expiry_time_ = request_time + kLeaseDuration;
  }
}

bool MemberStateMachine::HandleLeaseTimer(TimePoint now) {
  if (!lease_expiry_time_ || now <= *lease_expiry_time_) return false;
  lease_expiry_time_.reset();
  return true;
}

void MemberStateMachine::HandleSilenceTimer(TimePoint now) {
  lost_names_.clear();
  for (auto& [name, detector] : silence_detectors_) {
    if (detector.HandleTimer(now)) lost_names_.insert(name);
  }
}

bool MemberStateMachine::HandleDiskPoll(bool has_passed_probe,
                                        const Observations& observations) {
  stalled_disk_poll_count_ =
      has_passed_probe ? 0 : stalled_disk_poll_count_ + 1;
  // Unless the others can elect a successor, stopping would prolong the outage.
  const Reports reports = observations.ListReports();
  return stalled_disk_poll_count_ >= kMaxStalledDiskPollCount &&
         HasSuccessor(name_, reports) &&
         std::ranges::all_of(reports, [&](const Report& report) {
           return report.name == name_ || report.FollowsOnly(name_);
         });
}

bool MemberStateMachine::HandleEtcdProbe(bool has_succeeded,
                                         const Observations& observations) {
  etcd_probe_results_.push_back(has_succeeded);
  if (etcd_probe_results_.size() > kRecentEtcdProbeCount) {
    etcd_probe_results_.pop_front();
  }
  // A transfer may delay one request, which Patroni cannot afford directly
  // after an outage. So at most one of the recent probes may have failed, as
  // one does at any change of the leader.
  return has_succeeded && std::ranges::count(etcd_probe_results_, false) <= 1 &&
         observations.Get(name_).report.state == State::kPrimary;
}

}  // namespace moeserve::ledger_member
