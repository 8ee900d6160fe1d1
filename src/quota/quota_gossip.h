#ifndef MOESERVE_QUOTA_QUOTA_GOSSIP_H_
#define MOESERVE_QUOTA_QUOTA_GOSSIP_H_

#include <boost/asio/steady_timer.hpp>

#include "cluster/peer_mesh.h"
#include "quota/quota_tracker.h"

namespace moeserve {

// Exchanges the reports of a QuotaTracker directly with all other gateways.
// Destroy it only when the event loop has stopped.
class QuotaGossip {
 public:
  // The references must outlive the gossip.
  QuotaGossip(PeerMesh& mesh, QuotaTracker& tracker);
  ~QuotaGossip() { tracker_.set_on_urgent_report(nullptr); }

 private:
  absl::Status HandleFrame(Connection& connection, const Frame& frame);
  void ScheduleBroadcast();
  void BroadcastReports();

  PeerMesh& mesh_;
  QuotaTracker& tracker_;
  boost::asio::steady_timer broadcast_timer_;
  bool is_broadcast_scheduled_ = false;
  TimePoint last_broadcast_time_;
  PeriodicTimer background_timer_;
};

}  // namespace moeserve

#endif  // MOESERVE_QUOTA_QUOTA_GOSSIP_H_
