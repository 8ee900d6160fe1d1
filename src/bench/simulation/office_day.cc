#include "bench/simulation/office_day.h"

namespace moeserve {

using std::chrono_literals::operator""s;

double RunOfficeDay(ClusterSimulator& simulator, double peak_stream_count) {
  const TimePoint start_time = simulator.now();
  const double start_copy_seconds = simulator.GetResidentCopySeconds();
  for (int request = 0; request < 30; ++request) {
    simulator.Run(2s, {.stream_count = 1, .topic_count = 2});
    simulator.Run(8s, {});
  }
  for (const double fraction :
       {0.03, 0.03, 0.03, 0.2, 0.45, 0.7, 0.85, 0.8, 0.55, 0.8, 0.95, 1.0, 0.9,
        0.75, 0.55, 0.4, 0.3, 0.2, 0.1}) {
    simulator.Run(60s, {.stream_count = fraction * peak_stream_count});
  }
  return (simulator.GetResidentCopySeconds() - start_copy_seconds) /
         ToSeconds(simulator.now() - start_time);
}

}  // namespace moeserve
