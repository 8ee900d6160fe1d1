#ifndef MOESERVE_QUOTA_QUOTA_GOSSIP_H_
#define MOESERVE_QUOTA_QUOTA_GOSSIP_H_

#include <boost/asio/steady_timer.hpp>
#include <map>
#include <memory>
#include <string>

#include "cluster/cluster.pb.h"
#include "quota/quota_tracker.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace moeserve {

// Exchanges the reports of a QuotaTracker directly with all other gateways, so
// quotas need no controller once the peers are known. Use it only on
// `event_loop`, and destroy it only when that has stopped.
class QuotaGossip {
 public:
  // `tracker` must outlive the result.
  static absl::StatusOr<std::unique_ptr<QuotaGossip>> Listen(
      boost::asio::io_context& event_loop, const Endpoint& endpoint,
      const ConnectionOptions& options, QuotaTracker& tracker);
  ~QuotaGossip() { tracker_.set_on_urgent_report(nullptr); }

  // A gateway that has left `table` stays a peer while it is connected.
  void SetMembers(const wire::ClusterTable& table,
                  const std::string& own_peer_address);

  uint16_t GetPort() const { return server_->GetPort(); }

 private:
  struct Peer {
    std::unique_ptr<RpcClient> client;
    bool is_member = true;
  };

  QuotaGossip(boost::asio::io_context& event_loop, ConnectionOptions options,
              QuotaTracker& tracker);

  absl::Status HandleFrame(Connection& connection, const Frame& frame);
  void ScheduleBroadcast();
  void BroadcastReports();

  boost::asio::io_context& event_loop_;
  const ConnectionOptions options_;
  QuotaTracker& tracker_;
  std::unique_ptr<RpcServer> server_;
  std::map<std::string, Peer> peers_;  // By peer address.
  boost::asio::steady_timer broadcast_timer_;
  bool is_broadcast_scheduled_ = false;
  TimePoint last_broadcast_time_;
  PeriodicTimer background_timer_;
};

}  // namespace moeserve

#endif  // MOESERVE_QUOTA_QUOTA_GOSSIP_H_
