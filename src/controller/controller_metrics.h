#ifndef MOESERVE_CONTROLLER_CONTROLLER_METRICS_H_
#define MOESERVE_CONTROLLER_CONTROLLER_METRICS_H_

#include <map>
#include <utility>

#include "controller/control_plane.h"
#include "net/node/metrics.h"

namespace moeserve {

// The Prometheus metrics of a controller.
class ControllerMetrics {
 public:
  explicit ControllerMetrics(prometheus::Registry& registry);

  void RecordUpdate(const ControlPlane& control_plane, Duration update_time);
  void RecordSentBytes(size_t byte_count) { sent_bytes_.Increment(byte_count); }
  void RecordReceivedBytes(size_t byte_count) {
    received_bytes_.Increment(byte_count);
  }

 private:
  prometheus::Gauge& is_leader_;
  prometheus::Gauge& table_epoch_;
  prometheus::Gauge& table_number_;
  prometheus::Gauge& needed_hosts_;
  prometheus::Gauge& needed_orchestrators_;
  prometheus::Gauge& worker_load_;
  prometheus::Counter& worker_starts_;
  prometheus::Counter& worker_stops_;
  prometheus::Counter& worker_failures_;
  prometheus::Gauge& failed_workers_;
  prometheus::Gauge& serving_replicas_;
  prometheus::Gauge& spare_replicas_;
  prometheus::Counter& sent_bytes_;
  prometheus::Counter& received_bytes_;
  prometheus::Histogram& update_seconds_;
  std::map<std::pair<wire::Role, wire::MemberState>, prometheus::Gauge*> nodes_;
};

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_CONTROLLER_METRICS_H_
