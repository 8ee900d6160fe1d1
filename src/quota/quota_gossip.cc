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

absl::StatusOr<std::unique_ptr<QuotaGossip>> QuotaGossip::Listen(
    boost::asio::io_context& event_loop, const Endpoint& endpoint,
    const ConnectionOptions& options, QuotaTracker& tracker) {
  std::unique_ptr<QuotaGossip> gossip(
      new QuotaGossip(event_loop, options, tracker));
  ConnectionHandlers handlers{
      .on_frame = std::bind_front(&QuotaGossip::HandleFrame, gossip.get()),
      .on_close = [&tracker](Connection& connection, const absl::Status&) {
        tracker.RemovePeer(GetPeerId(connection));
      }};
  ASSIGN_OR_RETURN(
      gossip->server_,
      RpcServer::Listen(event_loop, endpoint, options, std::move(handlers)));
  return gossip;
}

QuotaGossip::QuotaGossip(boost::asio::io_context& event_loop,
                         ConnectionOptions options, QuotaTracker& tracker)
    : event_loop_(event_loop),
      options_(std::move(options)),
      tracker_(tracker),
      broadcast_timer_(event_loop),
      background_timer_(event_loop, kBackgroundInterval, [this] {
        std::erase_if(peers_, [](const auto& item) {
          return !item.second.is_member &&
                 item.second.client->GetConnection() == nullptr;
        });
        BroadcastReports();
      }) {
  tracker_.set_on_urgent_report([this] { ScheduleBroadcast(); });
}

void QuotaGossip::SetMembers(const wire::ClusterTable& table,
                             const std::string& own_peer_address) {
  for (auto& [address, peer] : peers_) peer.is_member = false;
  for (const wire::Member& member : table.members()) {
    const auto endpoint = Endpoint::Parse(member.peer_address());
    if (!endpoint.ok() || member.peer_address() == own_peer_address) continue;
    Peer& peer = peers_[member.peer_address()];
    peer.is_member = true;
    if (peer.client) continue;
    peer.client = std::make_unique<RpcClient>(
        event_loop_, *endpoint, options_,
        ConnectionHandlers{
            .on_open =
                [this](Connection& connection) {
                  connection.Send(
                      MessageType::kQuotaReports,
                      {SerializeReports(tracker_.ListStreamCounts())});
                },
            .on_frame = std::bind_front(&QuotaGossip::HandleFrame, this)});
  }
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
  if (peers_.empty() || std::exchange(is_broadcast_scheduled_, true)) return;
  broadcast_timer_.expires_at(last_broadcast_time_ +
                              kIntervalPerPeer *
                                  static_cast<int>(peers_.size()));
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
  for (const auto& [address, peer] : peers_) {
    if (Connection* connection = peer.client->GetConnection()) {
      connection->Send(MessageType::kQuotaReports, {payload});
    }
  }
}

}  // namespace moeserve
