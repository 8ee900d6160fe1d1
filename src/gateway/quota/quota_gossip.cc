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
// Also reports tenants without limits, in case they get one.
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
    entry.mutable_waiting_slot_counts()->Add(
        resumes.waiting_slot_counts.begin(), resumes.waiting_slot_counts.end());
  }
}

QuotaReport ConvertReport(const wire::QuotaReport& entry) {
  const auto copy_hashes = [](const auto& field) {
    return std::vector<RequestHash>(field.begin(), field.end());
  };
  return {entry.tenant_id(),
          entry.stream_count(),
          entry.expert_call_delta(),
          entry.unused_call_count(),
          {copy_hashes(entry.waiting_hashes()),
           entry.is_rate_limited(),
           copy_hashes(entry.owned_hashes()),
           copy_hashes(entry.admitted_hashes()),
           {entry.owned_call_counts().begin(), entry.owned_call_counts().end()},
           {entry.waiting_slot_counts().begin(),
            entry.waiting_slot_counts().end()}}};
}

QuotaTracker::PeerId GetPeerId(const Connection& connection) {
  return reinterpret_cast<QuotaTracker::PeerId>(&connection);
}

}  // namespace

QuotaGossip::QuotaGossip(PeerMesh& mesh, QuotaTracker& tracker,
                         std::string own_peer_address, Duration sync_timeout,
                         LivePeerCounter::LeaseReader read_leases)
    : mesh_(mesh),
      tracker_(tracker),
      own_peer_address_(std::move(own_peer_address)),
      sync_timeout_(sync_timeout),
      live_peers_(mesh, std::move(read_leases), [this] { UpdateGateways(); }),
      broadcast_timer_(mesh.event_loop()),
      sync_timer_(mesh.event_loop()),
      background_timer_(mesh.event_loop(), kBackgroundInterval, [this] {
        tracker_.ExpireResumes(Clock::now());
        SendPeriodicReports();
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
  wire::QuotaReports& message = unsent_reports_[&connection] = {};
  AppendReports(tracker_.ListStreamCounts(), message);
  const auto balances = tracker_.ListBalances(Clock::now());
  message.mutable_balances()->insert(balances.begin(), balances.end());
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
  tracker_.SetGateways(live_peers_.CountPeers() + 1, heard_peer_count + 1,
                       {silent_peers_.begin(), silent_peers_.end()});
}

absl::Status QuotaGossip::HandleFrame(Connection& connection,
                                      const Frame& frame) {
  if (frame.type != MessageType::kQuotaReports) return absl::OkStatus();
  wire::QuotaReports message;
  RETURN_IF_ERROR(ParseMessage(frame, message));
  const TimePoint now = Clock::now();
  const QuotaTracker::PeerId peer = GetPeerId(connection);
  for (const auto& [tenant_id, balance] : message.balances())
    tracker_.AdoptBalance(tenant_id, balance, now);
  for (const wire::QuotaReport& entry : message.reports()) {
    tracker_.ApplyReport(peer, ConvertReport(entry), now);
  }
  if (message.answered_sync_id() != 0) silent_peers_.erase(peer);
  if (!silent_peers_.contains(peer) && heard_peers_.insert(peer).second)
    UpdateGateways();
  if (!message.sync_address().empty()) AnswerSync(message);
  if (sync_id_ != 0 && message.answered_sync_id() == sync_id_ &&
      awaited_peers_.erase(peer) > 0 && awaited_peers_.empty()) {
    FinishSync();
  }
  return absl::OkStatus();
}

Duration QuotaGossip::GetMessageInterval() const {
  return kIntervalPerPeer * static_cast<int>(mesh_.peer_count());
}

void QuotaGossip::ScheduleBroadcast() {
  if (mesh_.peer_count() == 0 || std::exchange(is_broadcast_scheduled_, true)) {
    return;
  }
  broadcast_timer_.expires_at(last_broadcast_time_ + GetMessageInterval());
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

void QuotaGossip::SendPeriodicReports() {
  CollectReports();
  const TimePoint now = Clock::now();
  // An answer takes up to one interval, and a frozen gateway gives none.
  const bool can_start_sync =
      sync_id_ == 0 || (is_sync_deferred_ &&
                        now > sync_start_time_ + 3 * kBackgroundInterval / 2);
  const bool is_sync_started = can_start_sync && !heard_peers_.empty() &&
                               !is_sync_scheduled_ && tracker_.StartSync();
  if (is_sync_started) ExpectAnswers(/*is_deferred=*/true);
  for (const auto& [address, connection] : mesh_.ListConnections()) {
    wire::QuotaReports& message = unsent_reports_[connection];
    if (is_sync_started) {
      message.set_sync_address(own_peer_address_);
      message.set_deferred_sync_id(sync_id_);
    }
    if (is_sync_started || !message.reports().empty() ||
        message.answered_sync_id() != 0)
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

// The delay lets the sync cover all that the current handler admits. Requests
// that expect a refusal wait longer, so that they cause few messages.
void QuotaGossip::ScheduleSync() {
  if (sync_id_ != 0 && !is_sync_deferred_) return;
  sync_id_ = 0;
  const bool is_only_for_slots =
      tracker_.HasSlotWaiter() && !tracker_.HasSyncWaiter();
  const TimePoint now = Clock::now();
  const TimePoint start_time =
      is_only_for_slots ? std::max(now, slot_sync_time_) : now;
  if (std::exchange(is_sync_scheduled_, true) &&
      sync_timer_.expiry() <= start_time)
    return;
  sync_timer_.expires_at(start_time);
  sync_timer_.async_wait([this](boost::system::error_code error) {
    if (!error && is_sync_scheduled_) StartSync();
  });
}

void QuotaGossip::ExpectAnswers(bool is_deferred) {
  awaited_peers_ = heard_peers_;
  // Not 0, and of a fixed encoded size, which keeps simulations repeatable.
  sync_id_ = GenerateRandomUint64() | uint64_t{1} << 63;
  is_sync_deferred_ = is_deferred;
  sync_start_time_ = Clock::now();
}

void QuotaGossip::StartSync() {
  is_sync_scheduled_ = false;
  CollectReports();
  tracker_.StartSync();
  ExpectAnswers(/*is_deferred=*/false);
  const std::vector<int64_t> tenant_ids = tracker_.PromoteSlotWaiters();
  if (!tenant_ids.empty())
    slot_sync_time_ = sync_start_time_ + GetMessageInterval();
  for (const auto& [address, connection] : mesh_.ListConnections()) {
    wire::QuotaReports& message = unsent_reports_[connection];
    message.set_sync_address(own_peer_address_);
    message.set_sync_id(sync_id_);
    message.mutable_blocked_tenant_ids()->Add(tenant_ids.begin(),
                                              tenant_ids.end());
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
  Connection* connection = entry->second;
  // Every later message follows a CollectReports().
  unsent_reports_[connection].set_answered_sync_id(
      std::max(request.sync_id(), request.deferred_sync_id()));
  if (request.sync_id() == 0) return;
  for (const int64_t tenant_id : request.blocked_tenant_ids())
    tracker_.ReleaseDeliveredSlots(tenant_id);
  CollectReports();
  SendReports(*connection);
}

void QuotaGossip::FinishSync() {
  sync_id_ = 0;
  for (const QuotaTracker::PeerId peer : std::exchange(awaited_peers_, {}))
    silent_peers_.insert(heard_peers_.extract(peer));
  UpdateGateways();
  tracker_.FinishSync();
  if (tracker_.HasSlotWaiter()) ScheduleSync();
}

}  // namespace moeserve
