#include "gateway/session_client/orchestrator_pace.h"

#include <algorithm>
#include <cmath>

#include "base/latency_limits.h"

namespace moeserve {
namespace {

// A report covers a quarter of a pass, so one retransmission can double it.
constexpr Duration kPaceAveragingTime = std::chrono::milliseconds(300);
// A starved orchestrator's pass exceeds all three.
constexpr double kMinStarvedGapFraction = 1.25;
constexpr double kMinStarvedMedianRatio = 1.5;
constexpr Duration kMinStarvedPassTime = kMaxTokenGap * 3 / 10;
constexpr Duration kStarvationDecayTime = std::chrono::seconds(60);
// The starved time that halves a share.
constexpr double kHalfShareStarvedSeconds = 0.5;
// Bounds the time until an orchestrator has half of its share again, to 3 min.
constexpr double kMaxStarvedSeconds = 10;
// An idle orchestrator that really is slow gets a request after a few of these.
constexpr double kReportHalfLifeSeconds = 1;

}  // namespace

void OrchestratorPace::RecordLoad(const wire::OrchestratorLoad& load,
                                  double median_gap_fraction,
                                  Duration interval) {
  const double seconds = ToSeconds(interval);
  // Without sessions, the report is that of the last pass. It starts no
  // starvation, but keeps one until a probe shows its end.
  const bool has_sessions = load.session_count() > 0;
  idle_seconds_ = has_sessions ? 0 : idle_seconds_ + seconds;
  const double reported_fraction =
      std::max(has_sessions || is_starved_ ? load.gap_fraction() : 0,
               load.min_gap_fraction());
  gap_fraction_ =
      std::lerp(gap_fraction_, reported_fraction,
                std::min(1.0, seconds / ToSeconds(kPaceAveragingTime)));
  is_starved_ =
      gap_fraction_ > std::max(kMinStarvedGapFraction,
                               kMinStarvedMedianRatio * median_gap_fraction) &&
      gap_fraction_ * load.gap_limit_seconds() > ToSeconds(kMinStarvedPassTime);
  starved_seconds_ *= std::exp(-seconds / ToSeconds(kStarvationDecayTime));
  if (is_starved_ && has_sessions)
    starved_seconds_ = std::min(kMaxStarvedSeconds, starved_seconds_ + seconds);
}

double OrchestratorPace::GetStarvationPenalty() const {
  return starved_seconds_ / (starved_seconds_ + kHalfShareStarvedSeconds);
}

double OrchestratorPace::GetReportWeight() const {
  return std::exp2(-idle_seconds_ / kReportHalfLifeSeconds);
}

}  // namespace moeserve
