#ifndef MOESERVE_BENCH_REQUEST_SIMULATION_GATEWAY_NODE_H_
#define MOESERVE_BENCH_REQUEST_SIMULATION_GATEWAY_NODE_H_

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "bench/request_simulation/client_connection.h"
#include "bench/request_simulation/ledger_network.h"
#include "protocol/cluster/cluster.pb.h"
#include "storage/ledger/in_memory/in_memory_request_log.h"

namespace moeserve::request_simulation {

// A machine with one process, whose address is that of `name`.
struct Host {
  Host(Environment& environment, Network& network, const std::string& name);

  static std::string GetAddress(const std::string& name) { return name + ":1"; }

  simulation::Machine machine;
  simulation::Process process;
};

// What the gateways share. It outlives them.
struct GatewayDependencies {
  Environment& environment;
  Network& network;
  LedgerNetwork& ledger_network;
  in_memory::Store& store;
  // One is added for each start. Connections and events refer to old ones.
  std::deque<Host>& hosts;
  wire::ClusterTable table;
};

// One gateway through its restarts: the production classes from the router on,
// without the HTTP server and the controller.
class GatewayNode {
 public:
  GatewayNode(GatewayDependencies& dependencies, int index);
  ~GatewayNode();

  static std::string GetName(int index) { return fmt::format("g{}", index); }

  void SendRequest(HttpRequest request, ClientConnection& connection);

  // Each does nothing while the gateway is down. `duration` is until it is
  // back.
  void Kill(Duration duration, bool loses_disk);
  void Drain(Duration duration);
  void Freeze(Duration duration);
  void Partition(Duration duration);

  // Returns the time up to which the acknowledgements of a connection must be
  // billed, or nothing if a fault has excused them all.
  std::optional<TimePoint> GetEvidenceTime(const ClientConnection& connection,
                                           TimePoint send_time) const;

  // Returns a resource of requests that is still in use, or nothing.
  std::optional<std::string> FindBusyResource();

  // Returns true if the gateway has exited without a spool record for some
  // claim of that lease.
  bool MayHaveLostGrant(in_memory::LeaseId lease_id) const;

  const std::string& name() const { return name_; }
  bool has_lost_disk() const { return disk_loss_time_.has_value(); }
  // Returns true if the gateway has exited at exactly `time`.
  bool HasExitedAt(TimePoint time) const;

 private:
  struct Services;

  struct Exit {
    TimePoint time;
    TimePoint last_running_time;  // Earlier if it was frozen near the end.
    in_memory::LeaseId lease_id;
    bool had_open_claims;
  };

  void Start();

  GatewayDependencies& dependencies_;
  Environment& environment_;
  const int index_;
  const std::string name_;
  in_memory::SpoolDirectory spool_;
  Host* host_ = nullptr;  // Of the last start.
  // Both are null while the gateway is down.
  std::shared_ptr<bool> lifetime_;
  std::unique_ptr<Services> services_;
  std::vector<ClientConnection*> connections_;  // Since the last start.
  std::vector<Exit> exits_;
  TimePoint freeze_start_time_;
  TimePoint freeze_end_time_;
  std::optional<TimePoint> disk_loss_time_;  // The last one.
};

}  // namespace moeserve::request_simulation

#endif  // MOESERVE_BENCH_REQUEST_SIMULATION_GATEWAY_NODE_H_
