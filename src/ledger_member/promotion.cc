#include "ledger_member/promotion.h"

#include <spdlog/spdlog.h>

#include "absl/strings/str_join.h"
#include "ledger_member/admission.h"
#include "ledger_member/confirmed_position.h"
#include "ledger_member/disk_checks.h"
#include "ledger_member/epoch.h"
#include "ledger_member/fast_failover.h"
#include "ledger_member/io/etcd_client.h"
#include "ledger_member/io/files.h"
#include "ledger_member/io/observer.h"
#include "ledger_member/io/patroni_client.h"
#include "ledger_member/io/tasks.h"
#include "ledger_member/rules/state_machine.h"
#include "ledger_member/timeline_files.h"

namespace moeserve::ledger_member {
namespace {

constexpr std::chrono::milliseconds kElectionPollInterval(100);
constexpr std::chrono::milliseconds kDecisionInterval(25);
// Patroni excludes a member that has yielded for one lease, and an old leader
// key lasts another.
constexpr std::chrono::seconds kConsentTimeout = 3 * kLeaseDuration;
// A consent is valid while its command keeps a marker on the candidate and etcd
// holds this key, which the next promotion deletes.
constexpr const char* kConsentKey = "consent";
// Ends the marker of a command whose host is lost or frozen.
constexpr const char* kConsentSessionOptions = "-c idle_session_timeout=5s";
// How long a candidate whose promotion has failed waits for another member to
// receive its WAL, before it tries again.
constexpr std::chrono::seconds kHandoverTimeout(5);

// Exists from a decision to promote until the monitor sees a primary.
fs::path GetAttemptFile(const MemberConfig& config) {
  return config.state_directory / "promotion-attempt";
}

// Tells whether the promotion of this member is expected to succeed.
class PromotionProbe {
 public:
  explicit PromotionProbe(const MemberConfig& config) : config_(config) {
    if (!fs::remove(GetAttemptFile(config))) return;
    spdlog::warn("election: the last promotion of {} has failed", config.name);
    probe_time_ = GetBootTime() + kHandoverTimeout;
  }

  bool CanLead() {
    if (GetBootTime() < probe_time_) return has_passed_;
    const absl::Status status = ProbeDisk(config_);
    if (!status.ok() && status != last_status_) {
      spdlog::warn("election: {}", std::string(status.message()));
    }
    last_status_ = status;
    probe_time_ = GetBootTime() + kDiskPollInterval;
    return has_passed_ = status.ok();
  }

 private:
  const MemberConfig& config_;
  TimePoint probe_time_;
  bool has_passed_ = false;
  absl::Status last_status_;
};

void ResetStandbys(const MemberConfig& config) {
  for (const Member& member : config.members) {
    SqlSession(config, member)
        .Execute(
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity "
            "WHERE application_name = " +
            QuoteLiteral(kCaughtUpMarker))
        .IgnoreError();
  }
}

// See storage/ledger/functions/restores.sql. Each member that keeps its data
// needs the time, since it may lead before a transaction has recorded it.
absl::Status SetAcceptedLossTime(const MemberConfig& config,
                                 const NameSet& member_names) {
  const std::string statement =
      absl::StrCat("SET moeserve.accepted_loss_time = ", GetUnixTime());
  for (const std::string& name : member_names) {
    SqlSession session(config, config.GetMember(name));
    // ALTER SYSTEM accepts only a parameter that the session knows.
    RETURN_IF_ERROR(session.Execute(statement));
    RETURN_IF_ERROR(session.Execute("ALTER SYSTEM " + statement));
    RETURN_IF_ERROR(session.Execute("SELECT pg_reload_conf()"));
  }
  return absl::OkStatus();
}

NameSet ListContainedMembers(const Report& candidate, const Reports& reports) {
  NameSet names;
  for (const Report& report : reports) {
    if (candidate.position && report.position &&
        candidate.position->Contains(*report.position)) {
      names.insert(report.name);
    }
  }
  return names;
}

// Patroni's status can time out while its server starts. Only an accepted loss
// depends on the difference.
Reports MarkStartingMembers(const MemberConfig& config, Reports reports) {
  for (Report& report : reports) {
    if (report.state == State::kUnreachable &&
        IsPatroniAlive(config, config.GetMember(report.name))) {
      report.state = State::kStarting;
    }
  }
  return reports;
}

absl::Status DescribeConsentTimeout(const Reports& reports) {
  std::vector<std::string> names;
  for (const Report& report : reports) {
    if (report.state == State::kStarting) names.push_back(report.name);
  }
  return absl::DeadlineExceededError(absl::StrCat(
      "no member was promoted within ", kConsentTimeout.count(), " s; ",
      absl::StrJoin(names, " and "),
      names.empty() ? "an election needs a quorum of etcd and a running member "
                      "that has data"
                    : " may have the newest WAL: run this again once no member "
                      "is `starting`, or stop one that cannot start"));
}

}  // namespace

absl::StatusOr<bool> CheckPromotion(const MemberConfig& config) {
  if (HasSupersededData(config)) {
    spdlog::info("election: yield: a data loss was accepted without {}",
                 config.name);
    return false;
  }
  SqlSession session(config, config.GetLocalMember());
  const Observer observer(config, kElectionPollInterval);
  RETURN_IF_ERROR(RevokeAdmissions(config, session));
  ASSIGN_OR_RETURN(const auto confirmed_position,
                   FetchConfirmedPosition(config));
  PromotionProbe probe(config);
  TimePoint promotion_time = TimePoint::max();
  std::optional<Decision> last_decision;
  while (true) {
    // Fails if this server has stopped.
    RETURN_IF_ERROR(CreateSlots(config, session));
    SleepFor(kDecisionInterval);
    const bool can_lead = probe.CanLead();  // May block, so it comes first.
    const Observations observations = observer.GetObservations();
    Observation local = observations.Get(config.name);
    local.report.can_lead = can_lead;
    const bool is_loss_accepted = local.is_loss_accepted &&
                                  observations.HasPolledAll() &&
                                  !ReadKey(config, kConsentKey).empty();
    const Reports reports =
        is_loss_accepted
            ? MarkStartingMembers(config, observations.ListReports())
            : observations.ListReports();
    const Decision decision = DecidePromotion(
        local.report, reports, is_loss_accepted, confirmed_position);
    promotion_time =
        decision.action == Action::kPromote
            ? std::min(promotion_time, GetBootTime() + kPromotionDelay)
            : TimePoint::max();
    if (decision.action == Action::kPromote && GetBootTime() < promotion_time &&
        HasUnfencedPeer(config)) {
      continue;
    }
    // A member that has yet to answer may be a deposed primary.
    if (decision.action == Action::kYield && !observations.HasPolledAll()) {
      continue;
    }
    if (decision.action == Action::kPromote) {
      // These may block, so they precede the log line.
      RETURN_IF_ERROR(CreateEmptyFile(GetAttemptFile(config)));
      DeleteKey(config, kConsentKey);
    }
    if (decision != last_decision) {
      spdlog::info("election: {}: {}", GetActionName(decision.action),
                   decision.reason);
    }
    if (decision.may_lose_data) {
      const NameSet names = ListContainedMembers(local.report, reports);
      RETURN_IF_ERROR(SetAcceptedLossTime(config, names));
      RETURN_IF_ERROR(StartEpoch(config, names));
    }
    if (decision.action == Action::kReset) {
      ResetStandbys(config);
      SleepFor(kElectionPollInterval);
    }
    if (decision.action == Action::kYield) return false;
    if (decision.action == Action::kPromote) {
      RETURN_IF_ERROR(ReserveTimeline(config, decision.may_lose_data));
      return true;
    }
    last_decision = decision;
  }
}

void ForgetPromotionAttempt(const MemberConfig& config) {
  std::error_code ignored_error;  // As on a read-only file system.
  fs::remove(GetAttemptFile(config), ignored_error);
}

absl::Status AcceptDataLoss(const MemberConfig& config) {
  const Observer observer(config, kElectionPollInterval);
  while (!observer.GetObservations().HasPolledAll()) {
    SleepFor(kElectionPollInterval);
  }
  if (const auto primary = observer.GetObservations().FindPrimary()) {
    return absl::FailedPreconditionError(
        primary->report.name +
        " is the primary, so there is no loss to accept");
  }
  std::map<std::string, SqlSession> sessions;
  for (const Member& member : config.members) {
    sessions.emplace(
        member.name,
        SqlSession(config, member, {{"options", kConsentSessionOptions}}));
  }
  const TimePoint deadline = GetBootTime() + kConsentTimeout;
  const std::string path = FormatKeyPath(
      kConsentKey, {{"value", config.name},
                    {"ttl", std::to_string(kConsentTimeout.count())}});
  RETURN_IF_ERROR(CallEtcdUntil(config, {"PUT", path}, deadline).status());
  while (true) {
    const Observations observations = observer.GetObservations();
    if (const auto primary = observations.FindPrimary()) {
      spdlog::info("{} is the primary; commits that it lacks are lost",
                   primary->report.name);
      return absl::OkStatus();
    }
    const Reports reports = observations.ListReports();
    if (GetBootTime() > deadline)
      return DescribeConsentTimeout(MarkStartingMembers(config, reports));
    for (const Report& report : reports) {
      if (!report.position) continue;
      sessions.at(report.name).SetMarker(kLossAcceptedMarker).IgnoreError();
    }
    SleepFor(kElectionPollInterval);
  }
}

}  // namespace moeserve::ledger_member
