#include "quota/quota_gossip.h"

#include <utility>
#include <vector>

#include "base/status_macros.h"
#include "quota/quota.pb.h"

namespace moeserve {
namespace {

// Limits a gateway to 500 messages/s at any number of peers.
constexpr Duration kIntervalPerPeer = std::chrono::milliseconds(2);
// Tenants without limits are reported too, in case they get one.
constexpr Duration kBackgroundInterval = std::chrono::milliseconds(500);

SharedBuffer SerializeReports(const std::vector<QuotaReport>& reports) {
  wire::QuotaReports message;
  for (const QuotaReport& report : reports) {
    wire::QuotaReport& entry = *message.add_reports();
    entry.set_tenant_id(report.tenant_id);
    entry.set_stream_count(report.stream_count);
    entry.set_expert_call_delta(report.expert_call_delta);
  }
  return SerializeMessage(message);
}

QuotaTracker::PeerId GetPeerId(const Connection& connection) {
  return reinterpret_cast<QuotaTracker::PeerId>(&connection);
}

}  // namespace

QuotaGossip::QuotaGossip(PeerMesh& mesh, QuotaTracker& tracker)
    : mesh_(mesh),
      tracker_(tracker),
      broadcast_timer_(mesh.event_loop()),
      background_timer_(mesh.event_loop(), kBackgroundInterval,
                        [this] { BroadcastReports(); }) {
  tracker_.set_on_urgent_report([this] { ScheduleBroadcast(); });
  mesh_.AddHandlers(
      {.on_open =
           [this](Connection& connection) {
             connection.Send(MessageType::kQuotaReports,
                             {SerializeReports(tracker_.ListStreamCounts())});
           },
       .on_frame = std::bind_front(&QuotaGossip::HandleFrame, this),
       .on_close =
           [this](Connection& connection, const absl::Status&) {
             tracker_.RemovePeer(GetPeerId(connection));
           }});
}

absl::Status QuotaGossip::HandleFrame(Connection& connection,
                                      const Frame& frame) {
  if (frame.type != MessageType::kQuotaReports) return absl::OkStatus();
  wire::QuotaReports message;
  RETURN_IF_ERROR(ParseMessage(frame, message));
  const TimePoint now = Clock::now();
  for (const wire::QuotaReport& entry : message.reports()) {
    tracker_.ApplyReport(
        GetPeerId(connection),
        {entry.tenant_id(), entry.stream_count(), entry.expert_call_delta()},
        now);
  }
  return absl::OkStatus();
}

void QuotaGossip::ScheduleBroadcast() {
  if (mesh_.peer_count() == 0 || std::exchange(is_broadcast_scheduled_, true))
    return;
  broadcast_timer_.expires_at(last_broadcast_time_ +
                              kIntervalPerPeer *
                                  static_cast<int>(mesh_.peer_count()));
  broadcast_timer_.async_wait([this](boost::system::error_code error) {
    if (error) return;
    is_broadcast_scheduled_ = false;
    BroadcastReports();
  });
}

void QuotaGossip::BroadcastReports() {
  const std::vector<QuotaReport> reports = tracker_.TakeReports();
  if (reports.empty()) return;
  last_broadcast_time_ = Clock::now();
  const SharedBuffer payload = SerializeReports(reports);
  for (const auto& [address, connection] : mesh_.ListConnections()) {
    connection->Send(MessageType::kQuotaReports, {payload});
  }
}

}  // namespace moeserve
