#ifndef MOESERVE_GATEWAY_QUOTA_QUOTA_GOSSIP_H_
#define MOESERVE_GATEWAY_QUOTA_QUOTA_GOSSIP_H_

#include <map>
#include <set>
#include <string>

#include "base/timer.h"
#include "gateway/quota/live_peer_counter.h"
#include "gateway/quota/quota.pb.h"
#include "gateway/quota/quota_tracker.h"
#include "protocol/cluster/peer_mesh.h"

namespace moeserve {

// A peer that does not answer a sync within this time is silent until it does.
inline constexpr Duration kQuotaSyncTimeout = std::chrono::milliseconds(50);

// Exchanges the reports of a QuotaTracker directly with all other gateways.
// Only urgent reports and syncs cost messages of their own. All other reports
// share a periodic message, whose answer completes a deferred sync.
// Destroy it only when the event loop has stopped.
class QuotaGossip {
 public:
  // The references must outlive the gossip.
  // `own_peer_address` is the address of `mesh` that its peers know.
  QuotaGossip(PeerMesh& mesh, QuotaTracker& tracker,
              std::string own_peer_address,
              Duration sync_timeout = kQuotaSyncTimeout,
              LivePeerCounter::LeaseReader read_leases = nullptr);
  ~QuotaGossip();

 private:
  void HandleOpen(Connection& connection);
  void HandleClose(Connection& connection);
  absl::Status HandleFrame(Connection& connection, const Frame& frame);
  void UpdateGateways();
  void ScheduleBroadcast();
  void BroadcastReports();
  // Moves the tracker's reports to `unsent_reports_`.
  void CollectReports();
  void SendReports(Connection& connection);
  void SendPeriodicReports();
  void ScheduleSync();
  void ExpectAnswers(bool is_deferred);
  void StartSync();
  void AnswerSync(const wire::QuotaReports& request);
  Duration GetMessageInterval() const;
  void FinishSync();

  PeerMesh& mesh_;
  QuotaTracker& tracker_;
  const std::string own_peer_address_;
  const Duration sync_timeout_;
  LivePeerCounter live_peers_;
  // By outgoing connection.
  std::map<const Connection*, wire::QuotaReports> unsent_reports_;
  Timer broadcast_timer_;
  bool is_broadcast_scheduled_ = false;
  TimePoint last_broadcast_time_;
  Timer sync_timer_;
  bool is_sync_scheduled_ = false;
  uint64_t sync_id_ = 0;  // 0 while no answer is expected.
  // Of the sync with `sync_id_`. A deferred one has no timeout, and any other
  // replaces it.
  bool is_sync_deferred_ = false;
  TimePoint sync_start_time_;
  TimePoint slot_sync_time_;  // The earliest sync that only asks for slots.
  // Incoming connections. Each that has sent reports is heard or silent.
  std::set<QuotaTracker::PeerId> heard_peers_;
  std::set<QuotaTracker::PeerId> silent_peers_;
  std::set<QuotaTracker::PeerId> awaited_peers_;  // By the sync in progress.
  PeriodicTimer background_timer_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_QUOTA_QUOTA_GOSSIP_H_
