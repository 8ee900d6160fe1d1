#include "ledger_member/rules/observation.h"

#include <algorithm>

namespace moeserve::ledger_member {

const Observation& Observations::Get(const std::string& name) const {
  return *std::ranges::find(members, name, [](const Observation& member) {
    return member.report.name;
  });
}

Reports Observations::ListReports() const {
  Reports reports;
  for (const Observation& member : members) reports.push_back(member.report);
  return reports;
}

bool Observations::HasPolledAll() const {
  return std::ranges::count(members, TimePoint(), &Observation::start_time) ==
         0;
}

std::optional<Observation> Observations::FindPrimary() const {
  Reports primaries = ListReports();
  std::erase_if(primaries, [](const Report& report) {
    return report.state != State::kPrimary;
  });
  if (primaries.empty()) return std::nullopt;
  return Get(FindNewest(primaries).name);
}

}  // namespace moeserve::ledger_member
