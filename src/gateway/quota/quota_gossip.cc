#include "gateway/quota/quota_gossip.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/crypto.h"
#include "base/status_macros.h"

namespace moeserve {
namespace {

// Limits a gateway to 500 messages/s at any number of peers.
constexpr Duration kIntervalPerPeer = std::chrono::milliseconds(2);
// Tenants without limits are reported too, in case they get one.
constexpr Duration kBackgroundInterval = std::chrono::milliseconds(500);

void AppendReports(const std::vector<QuotaReport>& reports,
                   wire::QuotaReports& message) {
  for (const QuotaReport& report : reports) {
    wire::QuotaReport& entry = *message.add_reports();
    entry.set_tenant_id(report.tenant_id);
    entry.set_stream_count(report.stream_count);
    entry.set_expert_call_delta(report.expert_call_delta);
    entry.set_unused_call_count(report.unused_call_count);
    const auto copy_hashes = [](const auto& hashes, auto* field) {
      field->Add(hashes.begin(), hashes.end());
    };
    const ResumeReport& resumes = report.resumes;
    copy_hashes(resumes.waiting_hashes, entry.mutable_waiting_hashes());
    entry.set_is_rate_limited(resumes.is_rate_limited);
    copy_hashes(resumes.owned_hashes, entry.mutable_owned_hashes());
    copy_hashes(resumes.admitted_hashes, entry.mutable_admitted_hashes());
    entry.mutable_owned_call_counts()->Add(resumes.owned_call_counts.begin(),
                                           resumes.owned_call_counts.end());
  }
}

QuotaReport ConvertReport(const wire::QuotaReport& entry) {
  const auto copy_hashes = [](const auto& field) {
    return std::vector<RequestHash>(field.begin(), field.end());
  };
  return {
      entry.tenant_id(),
      entry.stream_count(),
      entry.expert_call_delta(),
      entry.unused_call_count(),
      {copy_hashes(entry.waiting_hashes()),
       entry.is_rate_limited(),
       copy_hashes(entry.owned_hashes()),
       copy_hashes(entry.admitted_hashes()),
       {entry.owned_call_counts().begin(), entry.owned_call_counts().end()}}};
}

QuotaTracker::PeerId GetPeerId(const Connection& connection) {
  return reinterpret_cast<QuotaTracker::PeerId>(&connection);
}

}  // namespace

QuotaGossip::QuotaGossip(PeerMesh& mesh, QuotaTracker& tracker,
                         std::string own_peer_address, Duration sync_timeout)
    : mesh_(mesh),
      tracker_(tracker),
      own_peer_address_(std::move(own_peer_address)),
      sync_timeout_(sync_timeout),
      broadcast_timer_(mesh.event_loop()),
      sync_timer_(mesh.event_loop()),
      background_timer_(mesh.event_loop(), kBackgroundInterval, [this] {
        tracker_.ExpireResumes(Clock::now());
        BroadcastReports();
        UpdateGateways();
        if (!silent_peers_.empty()) ScheduleSync();
      }) {
  tracker_.set_on_urgent_report([this] { ScheduleBroadcast(); });
  tracker_.set_on_sync_needed([this] { ScheduleSync(); });
  mesh_.AddHandlers(
      {.on_open = std::bind_front(&QuotaGossip::HandleOpen, this),
       .on_frame = std::bind_front(&QuotaGossip::HandleFrame, this),
       .on_close = [this](Connection& connection, const absl::Status&) {
         HandleClose(connection);
       }});
}

QuotaGossip::~QuotaGossip() {
  tracker_.set_on_urgent_report(nullptr);
  tracker_.set_on_sync_needed(nullptr);
}

void QuotaGossip::HandleOpen(Connection& connection) {
  AppendReports(tracker_.ListStreamCounts(), unsent_reports_[&connection] = {});
  SendReports(connection);
  UpdateGateways();
}

void QuotaGossip::HandleClose(Connection& connection) {
  const QuotaTracker::PeerId peer = GetPeerId(connection);
  tracker_.RemovePeer(peer);
  unsent_reports_.erase(&connection);
  for (auto* peers : {&heard_peers_, &silent_peers_, &awaited_peers_})
    peers->erase(peer);
  UpdateGateways();
}

void QuotaGossip::UpdateGateways() {
  const size_t heard_peer_count =
      std::min(heard_peers_.size(), mesh_.ListConnections().size());
  tracker_.SetGateways(mesh_.CountLivePeers() + 1, heard_peer_count + 1,
                       {silent_peers_.begin(), silent_peers_.end()});
}

absl::Status QuotaGossip::HandleFrame(Connection& connection,
                                      const Frame& frame) {
  if (frame.type != MessageType::kQuotaReports) return absl::OkStatus();
  wire::QuotaReports message;
  RETURN_IF_ERROR(ParseMessage(frame, message));
  const TimePoint now = Clock::now();
  const QuotaTracker::PeerId peer = GetPeerId(connection);
  for (const wire::QuotaReport& entry : message.reports()) {
    tracker_.ApplyReport(peer, ConvertReport(entry), now);
  }
  if (message.answered_sync_id() != 0) silent_peers_.erase(peer);
  if (!silent_peers_.contains(peer) && heard_peers_.insert(peer).second)
    UpdateGateways();
  if (message.sync_id() != 0) AnswerSync(message);
  if (sync_id_ != 0 && message.answered_sync_id() == sync_id_ &&
      awaited_peers_.erase(peer) > 0 && awaited_peers_.empty()) {
    FinishSync();
  }
  return absl::OkStatus();
}

void QuotaGossip::ScheduleBroadcast() {
  if (mesh_.peer_count() == 0 || std::exchange(is_broadcast_scheduled_, true)) {
    return;
  }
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
  CollectReports();
  for (const auto& [address, connection] : mesh_.ListConnections()) {
    if (unsent_reports_[connection].reports().empty()) continue;
    last_broadcast_time_ = Clock::now();
    SendReports(*connection);
  }
}

void QuotaGossip::CollectReports() {
  const std::vector<QuotaReport> reports = tracker_.TakeReports();
  for (const auto& [address, connection] : mesh_.ListConnections()) {
    AppendReports(reports, unsent_reports_[connection]);
  }
}

void QuotaGossip::SendReports(Connection& connection) {
  wire::QuotaReports& message = unsent_reports_[&connection];
  connection.Send(MessageType::kQuotaReports, message);
  message.Clear();
}

// The delay lets the sync cover all that the current handler admits.
void QuotaGossip::ScheduleSync() {
  if (std::exchange(is_syncing_, true)) return;
  sync_timer_.expires_after(Duration::zero());
  sync_timer_.async_wait([this](boost::system::error_code error) {
    if (!error) StartSync();
  });
}

void QuotaGossip::StartSync() {
  CollectReports();
  tracker_.StartSync();
  awaited_peers_ = heard_peers_;
  sync_id_ = GenerateRandomUint64() | 1;
  for (const auto& [address, connection] : mesh_.ListConnections()) {
    wire::QuotaReports& message = unsent_reports_[connection];
    message.set_sync_address(own_peer_address_);
    message.set_sync_id(sync_id_);
    SendReports(*connection);
  }
  if (awaited_peers_.empty()) return FinishSync();
  sync_timer_.expires_after(sync_timeout_);
  sync_timer_.async_wait(
      [this, sync_id = sync_id_](boost::system::error_code error) {
        if (!error && sync_id == sync_id_) FinishSync();
      });
}

// The answer takes the connection of the reports, so it cannot overtake them.
void QuotaGossip::AnswerSync(const wire::QuotaReports& request) {
  const auto connections = mesh_.ListConnections();
  const auto entry = connections.find(request.sync_address());
  if (entry == connections.end()) return;
  CollectReports();
  unsent_reports_[entry->second].set_answered_sync_id(request.sync_id());
  SendReports(*entry->second);
}

void QuotaGossip::FinishSync() {
  is_syncing_ = false;
  sync_id_ = 0;
  for (const QuotaTracker::PeerId peer : std::exchange(awaited_peers_, {}))
    silent_peers_.insert(heard_peers_.extract(peer));
  UpdateGateways();
  tracker_.FinishSync();
}

}  // namespace moeserve
