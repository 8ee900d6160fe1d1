#ifndef MOESERVE_GATEWAY_SESSION_CLIENT_ORCHESTRATOR_POOL_H_
#define MOESERVE_GATEWAY_SESSION_CLIENT_ORCHESTRATOR_POOL_H_

#include <boost/asio/io_context.hpp>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "absl/container/flat_hash_set.h"
#include "absl/functional/function_ref.h"
#include "gateway/session_client/move_policy.h"
#include "gateway/session_client/orchestrator_link.h"
#include "gateway/session_client/signature_table.h"
#include "gateway/session_client/speed_probe.h"
#include "gateway/session_client/tenant_streams.h"
#include "net/rpc/periodic_timer.h"
#include "protocol/cluster/cluster.pb.h"
#include "protocol/session/overload_detector.h"

namespace moeserve {

inline constexpr const char* kNoExpertHostMessage =
    "no expert host is available";

// A gateway's links to all orchestrators. It keeps sessions in its group where
// that costs nothing, and moves them off draining orchestrators over a few
// seconds. Use it only on `event_loop`.
class OrchestratorPool {
 public:
  // `on_other_frame` is as in OrchestratorLink.
  OrchestratorPool(boost::asio::io_context& event_loop,
                   ConnectionOptions options,
                   OrchestratorLink::FrameHandler on_other_frame = nullptr);

  // An orchestrator that has left `table` keeps its link while it is connected.
  void SetMembers(const wire::ClusterTable& table,
                  const std::string& gateway_address);

  // Returns the link for a new session, or null if none but those of
  // `excluded_addresses` can take one. Suspected links, and those that the
  // table lists as draining, come last. A suspected link
  // that responds again does not, for a new request of which it has most
  // cached.
  OrchestratorLink* SelectLink(
      const RoutingRequest& request,
      std::span<const std::string> excluded_addresses = {}) const;

  // Returns a link with spare capacity to which `plan` is worthwhile, or null.
  OrchestratorLink* SelectFasterLink(const RoutingRequest& request,
                                     const MovePlan& plan,
                                     const OrchestratorLink& source) const;

  // Returns the link with the longest cached prefix of `request`, if that is
  // longer than the prefix of `target`, and otherwise null.
  const OrchestratorLink* FindPrefixSource(
      const RoutingRequest& request, const OrchestratorLink& target) const;

  // Returns true if SelectLink() would return a link.
  bool HasAvailableLink(
      std::span<const std::string> excluded_addresses = {}) const;

  // Returns the open connections, by orchestrator address.
  std::map<std::string, Connection*> ListConnections() const;
  // The same for this gateway's group, unless it has none. Only those links are
  // never idle, so their loss is always noticed within the liveness timeout.
  std::map<std::string, Connection*> ListGroupConnections() const;

  // Returns the reason why no link is available.
  const char* DescribeOutage() const;

  // Returns true if such a link has spare capacity and is not suspected.
  bool HasCapacity(std::span<const std::string> excluded_addresses) const;

  // Returns true if a link that is no last resort has KV memory for
  // `position_count` more positions.
  bool HasFreeMemory(int position_count,
                     std::span<const std::string> excluded_addresses) const;

  // Returns the available link whose orchestrator has the longest detached
  // session of the request, or null if none reaches `position`.
  OrchestratorLink* FindDetachedSession(const std::string& request_id,
                                        int position) const;
  // The same, but each session is returned once.
  OrchestratorLink* TakeDetachedSession(const std::string& request_id,
                                        int position);

  // Returns whether a pause of this gateway, or a fault of its own network, may
  // be why the connection of `link` has just closed.
  bool IsGatewayAtFault(const OrchestratorLink& link) const;

  // Returns the time before which no recovery may fail, because no orchestrator
  // reaches an expert host or because that ended less than `timeout` ago.
  TimePoint GetMinRecoveryDeadline(Duration timeout) const;

  // Returns the value of wire::StartSession.tenant_stream_fraction.
  double GetStreamFraction(int64_t tenant_id) const {
    return entries_.size() > 1 ? tenant_streams_.GetFraction(tenant_id) : 0;
  }

  // Counts a new prompt toward the demand of FillReport().
  void RecordOfferedPrompt(size_t token_count);
  void FillReport(wire::GatewayReport& report) const;

  boost::asio::io_context& event_loop() const { return event_loop_; }
  // Measures pauses of the event loop.
  const SilenceMeter& pause_meter() const { return pause_meter_; }
  SignatureTable& signatures() { return signatures_; }
  // Counts the new requests that are admitted, or refused in every attempt.
  OverloadDetector& overload_detector() { return overload_detector_; }
  TenantStreams& tenant_streams() { return tenant_streams_; }

 private:
  // Refusals per admission. The stricter admission of a severe overload refuses
  // more itself, so a lower value would prolong a mild one.
  static constexpr double kOverloadRefusalFraction = 0.5;
  static constexpr int kMaxBurstRefusalCount = 30;

  struct Entry {
    std::shared_ptr<OrchestratorLink> link;
    std::optional<SpeedProbe> probe;
    bool is_member = true;
    size_t eviction_batch_size = 0;
    Duration isolation_time{};  // While another link was healthy.
  };

  using LinkPredicate = absl::FunctionRef<bool(const OrchestratorLink&)>;

  OrchestratorLink* SelectLinkIf(const RoutingRequest& request,
                                 LinkPredicate predicate) const;
  bool IsLastResort(const OrchestratorLink& link, TimePoint now) const;
  bool IsLeaving(const OrchestratorLink& link) const;
  bool IsSlow(const OrchestratorLink& link) const {
    return link.load().min_gap_fraction() > max_gap_fraction_;
  }
  bool IsForeign(const OrchestratorLink& link) const;
  bool HasLongestPrefix(const OrchestratorLink& link,
                        const RoutingRequest& request, TimePoint now) const;
  bool CanTakeMoreLoad(const OrchestratorLink& link, TimePoint now) const;
  bool HasLink(LinkPredicate predicate) const;
  bool HasOtherLinkWorked(const OrchestratorLink& silent_link) const;
  void AddMember(const std::string& address);
  void MaintainLinks();
  void UpdatePaces();
  void UpdateExpertOutage();
  void MoveSessions(Entry& entry, bool has_healthy_link);
  void ProbeSlowLinks();

  boost::asio::io_context& event_loop_;
  const ConnectionOptions options_;
  const OrchestratorLink::FrameHandler on_other_frame_;
  std::map<std::string, Entry> entries_;                 // By address.
  absl::flat_hash_set<std::string> draining_addresses_;  // As in the table.
  absl::flat_hash_set<std::string> foreign_addresses_;   // Of other groups.
  double max_gap_fraction_ = ComputeMaxGapFraction({});  // Of available links.
  uint64_t offered_prompt_count_ = 0;
  uint64_t offered_token_count_ = 0;
  uint64_t probed_prompt_count_ = 0;  // Offered before the last probes.
  // Set during an outage of all expert hosts.
  std::optional<TimePoint> expert_outage_deadline_;
  TimePoint expert_outage_end_time_ = TimePoint::min();
  SignatureTable signatures_;
  TenantStreams tenant_streams_;
  SilenceMeter pause_meter_;  // By `timer_`.
  OverloadDetector overload_detector_{kOverloadRefusalFraction,
                                      kMaxBurstRefusalCount};
  PeriodicTimer timer_;
  PeriodicTimer probe_timer_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_SESSION_CLIENT_ORCHESTRATOR_POOL_H_
