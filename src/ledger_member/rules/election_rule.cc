#include "ledger_member/rules/election_rule.h"

#include <algorithm>
#include <array>
#include <utility>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"

namespace moeserve::ledger_member {
namespace {

bool StartsWithPoints(const std::vector<Lsn>& points,
                      const std::vector<Lsn>& prefix) {
  return prefix.size() <= points.size() &&
         std::equal(prefix.begin(), prefix.end(), points.begin());
}

std::string DescribeState(const Report& report) {
  return report.name + " is " + std::string(GetStateName(report.state));
}

// Returns why `report` does not support the candidate, or "".
std::string FindObjection(const Report& report,
                          const std::string& candidate_name,
                          const WalPosition& position) {
  if (report.name == candidate_name || report.state == State::kEmpty) return "";
  if (!report.position || report.state == State::kPrimary) {
    return DescribeState(report);
  }
  if (!report.FollowsOnly(candidate_name)) {
    return report.name + " does not follow " + candidate_name;
  }
  if (!position.Contains(*report.position)) {
    return report.name + " has WAL that " + candidate_name + " lacks";
  }
  return "";
}

// Returns an entry for each member that does not support the candidate, and for
// each supporter's disk that may have lost a commit. Only one loss can be
// hidden.
std::vector<std::string> ListRisks(const std::string& candidate_name,
                                   const WalPosition& position,
                                   const Reports& reports) {
  std::vector<std::string> risks;
  std::vector<std::string> empty_disks;
  std::vector<std::string> restarted_names;
  for (const Report& report : reports) {
    std::string objection = FindObjection(report, candidate_name, position);
    if (!objection.empty()) {
      risks.push_back(std::move(objection));
    } else if (report.state == State::kEmpty) {
      empty_disks.push_back(DescribeState(report));
    } else if (report.state == State::kRestarted) {
      restarted_names.push_back(report.name);
    }
  }
  risks.insert(risks.end(), empty_disks.begin(), empty_disks.end());
  if (empty_disks.empty() && !restarted_names.empty()) {
    risks.push_back(absl::StrJoin(restarted_names, " or ") +
                    " may have restarted with an old disk");
  }
  return risks;
}

bool AreAllOthersIn(State state, const std::string& name,
                    const Reports& reports) {
  return std::ranges::all_of(reports, [&](const Report& report) {
    return report.name == name || report.state == state;
  });
}

// Patroni lets no member race while another has more WAL. So a candidate that
// cannot lead keeps the leader key, and thus its followers, until one has all.
Decision DecideHandover(const std::string& name, const WalPosition& position,
                        const Reports& reports) {
  for (const Report& report : reports) {
    if (report.name != name && report.can_lead && report.position &&
        !position.IsNewerThan(*report.position)) {
      return {Action::kYield, absl::StrCat(name, " cannot lead, and ",
                                           report.name, " has its WAL")};
    }
  }
  return {
      Action::kWait,
      name + " cannot lead (see its log), and no member that can has its WAL"};
}

}  // namespace

bool WalPosition::IsNewerThan(const WalPosition& other) const {
  return std::pair(switch_points.size(), lsn) >
         std::pair(other.switch_points.size(), other.lsn);
}

bool WalPosition::Contains(const WalPosition& other) const {
  return StartsWithPoints(switch_points, other.switch_points) &&
         !other.IsNewerThan(*this);
}

std::string_view GetStateName(State state) {
  constexpr std::array kNames = {"primary", "standby",  "restarted",
                                 "empty",   "starting", "unreachable"};
  return kNames[static_cast<size_t>(state)];
}

std::string_view GetActionName(Action action) {
  constexpr std::array kNames = {"promote", "wait", "yield", "reset"};
  return kNames[static_cast<size_t>(action)];
}

Decision DecidePromotion(const Report& candidate, const Reports& reports,
                         bool is_loss_accepted,
                         const std::optional<WalPosition>& confirmed_position) {
  const std::string& name = candidate.name;
  if (!candidate.position) {
    std::vector<std::string> states;
    for (const Report& report : reports) {
      if (!report.position) states.push_back(DescribeState(report));
    }
    return {Action::kWait, absl::StrJoin(states, "; ")};
  }
  const WalPosition& position = *candidate.position;
  if (!candidate.can_lead) return DecideHandover(name, position, reports);
  const bool is_behind =
      confirmed_position && !position.Contains(*confirmed_position);
  if (candidate.is_new && !is_behind &&
      AreAllOthersIn(State::kEmpty, name, reports)) {
    return {Action::kPromote, name + " has confirmed no commit yet"};
  }
  std::vector<std::string> risks = ListRisks(name, position, reports);
  if (is_behind) {
    risks.push_back(name + " lacks WAL that was confirmed");
  } else if (risks.size() < kCopyCount) {
    // Unaware of this promotion, they could elect one of themselves, whose
    // timeline would get the same number.
    if (AreAllOthersIn(State::kStandby, name, reports)) {
      return {Action::kReset,
              "the standbys must catch up with the next timeline"};
    }
    return {Action::kPromote, name + " holds every confirmed commit"};
  }
  // Patroni starts no race while a deposed primary runs. Without a leader, the
  // standbys would also stop receiving its WAL, and never race if it is cut off
  // from etcd.
  const bool has_primary =
      std::ranges::count(reports, State::kPrimary, &Report::state) > 0;
  for (const Report& report : reports) {
    if (!has_primary && report.position &&
        report.position->IsNewerThan(position)) {
      return {Action::kYield, report.name + " has newer WAL than " + name};
    }
  }
  if (!is_loss_accepted) {
    return {
        Action::kWait,
        absl::StrCat(name, " cannot be shown to hold every confirmed commit: ",
                     absl::StrJoin(risks, "; "))};
  }
  // The member with the most WAL is the last to report a position.
  for (const Report& report : reports) {
    if (report.state == State::kStarting || report.state == State::kPrimary) {
      return {Action::kWait,
              DescribeState(report) + " and may have newer WAL than " + name};
    }
  }
  return {
      .action = Action::kPromote,
      .reason = "the operator accepts data loss: " + absl::StrJoin(risks, "; "),
      .may_lose_data = true};
}

bool HasSuccessor(const std::string& name, const Reports& reports) {
  return AreAllOthersIn(State::kStandby, name, reports) &&
         std::ranges::any_of(reports, [&](const Report& report) {
           return report.name != name && report.can_lead;
         });
}

bool MayCreateLedger(const std::string& name, const Reports& reports) {
  return name == reports[0].name &&
         AreAllOthersIn(State::kEmpty, name, reports);
}

bool ShouldLeaveRace(const Report& member, const Reports& reports) {
  if (!member.position) return false;
  const size_t count = member.position->switch_points.size();
  bool has_later_timeline = false;
  for (const Report& report : reports) {
    if (report.state == State::kPrimary) return false;
    has_later_timeline |=
        report.position && report.position->switch_points.size() > count;
  }
  return has_later_timeline;
}

Lsn GetAdmissionLsn(const WalPosition& primary_position, Lsn segment_bytes) {
  if (primary_position.switch_points.empty()) return 0;
  return (primary_position.switch_points.back() / segment_bytes + 1) *
         segment_bytes;
}

bool MayAdmit(const Report& standby, const WalPosition& primary_position,
              Lsn segment_bytes) {
  return standby.position &&
         standby.position->switch_points == primary_position.switch_points &&
         standby.position->lsn >=
             GetAdmissionLsn(primary_position, segment_bytes);
}

bool HasDiverged(const WalPosition& position,
                 const WalPosition& primary_position) {
  const std::vector<Lsn>& points = primary_position.switch_points;
  const size_t count = position.switch_points.size();
  if (count > points.size()) return false;  // The primary may be deposed.
  return !StartsWithPoints(points, position.switch_points) ||
         (count < points.size() && position.lsn > points[count]);
}

const Report& FindNewest(const Reports& reports) {
  return *std::ranges::max_element(
      reports, [](const Report& left, const Report& right) {
        if (left.position == right.position) {
          return !left.can_lead && right.can_lead;
        }
        return right.position.value_or(WalPosition())
            .IsNewerThan(left.position.value_or(WalPosition()));
      });
}

std::string ExplainMissingPrimary(
    const Reports& reports,
    const std::optional<WalPosition>& confirmed_position) {
  Reports followed;
  for (const Report& report : reports) {
    if (report.position &&
        std::ranges::any_of(reports, [&](const Report& other) {
          return other.upstream_names.contains(report.name);
        })) {
      followed.push_back(report);
    }
  }
  const Decision decision =
      DecidePromotion(FindNewest(followed.empty() ? reports : followed),
                      reports, /*is_loss_accepted=*/false, confirmed_position);
  return decision.action == Action::kWait ? decision.reason
                                          : "an election is in progress";
}

}  // namespace moeserve::ledger_member
