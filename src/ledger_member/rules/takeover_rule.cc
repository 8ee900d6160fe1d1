#include "ledger_member/rules/takeover_rule.h"

#include <algorithm>

namespace moeserve::ledger_member {
namespace {

// So that a frozen machine does not time out.
constexpr Duration kMaxSilencePerTimer = std::chrono::milliseconds(200);

}  // namespace

void SilenceDetector::HandleServerAnswer(bool is_primary) {
  is_primary_ = is_primary;
  server_silence_ = frozen_time_ = host_silence_ = {};
}

void SilenceDetector::HandleAdmissions(std::optional<uint64_t> leader_index) {
  if (leader_index != leader_index_) stalled_time_ = {};
  leader_index_ = leader_index;
}

bool SilenceDetector::HandleTimer(TimePoint now) {
  const Duration elapsed =
      std::min(now - timer_time_.value_or(now), kMaxSilencePerTimer);
  timer_time_ = now;
  server_silence_ += elapsed;
  frozen_time_ += elapsed;
  host_silence_ += elapsed;
  if (leader_index_) stalled_time_ += elapsed;
  return is_primary_ && (is_stalled() || host_silence_ >= kHostTimeout ||
                         frozen_time_ >= kFrozenServerTimeout ||
                         server_silence_ >= kServerTimeout);
}

std::string FindConfiguredUpstream(NameSet upstream_names) {
  upstream_names.erase(kUnknownUpstream);
  return upstream_names.size() == 1 ? *upstream_names.begin() : "";
}

bool MayTakeOver(const std::string& name, const std::string& primary_name,
                 const Observations& observations) {
  Reports reports;
  for (const Observation& member : observations.members) {
    if (member.report.name == primary_name) {
      reports.push_back({primary_name, State::kUnreachable});
      continue;
    }
    if (!member.has_lost_primary ||
        FindConfiguredUpstream(member.report.upstream_names) != primary_name) {
      return false;
    }
    reports.push_back(member.report);
    reports.back().upstream_names = {name};
  }
  Report newest = FindNewest(reports);
  newest.can_lead = true;  // Otherwise it takes the key to hand over its WAL.
  return newest.name == name &&
         DecidePromotion(newest, reports).action == Action::kPromote;
}

}  // namespace moeserve::ledger_member
