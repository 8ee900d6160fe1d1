#include "controller/controller_server.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/crypto.h"
#include "base/status_macros.h"
#include "controller/cluster_status.h"
#include "controller/cluster_summary.h"
#include "controller/message_json.h"
#include "protocol/cluster/cluster_agent.h"
#include "protocol/cluster/release.h"

namespace moeserve {
namespace {

// An early update waits this long per member, so that nodes that join together
// share one table.
constexpr Duration kEarlyUpdateDelayPerNode = std::chrono::microseconds(500);
// A status is reused for this multiple of the time that it took to make, which
// bounds the share of the event loop that status requests can take.
constexpr int kStatusReuseFactor = 10;

}  // namespace

absl::StatusOr<std::unique_ptr<ControllerServer>> ControllerServer::Start(
    NodeRuntime& runtime, const ControllerOptions& options) {
  std::unique_ptr<ControllerServer> controller(
      new ControllerServer(runtime, options));
  ConnectionHandlers handlers{
      .on_frame = std::bind_front(&ControllerServer::HandleFrame, &*controller),
      .on_close =
          std::bind_front(&ControllerServer::RemoveConnection, &*controller)};
  ASSIGN_OR_RETURN(
      controller->server_,
      RpcServer::Listen(runtime.event_loop(), runtime.options().listen,
                        runtime.connection_options(), std::move(handlers)));
  controller->address_ = runtime.GetAdvertisedAddress(controller->GetPort());
  ASSIGN_OR_RETURN(
      controller->lease_,
      options.create_lease(
          runtime.event_loop(),
          {.url = options.ledger_url,
           .address = controller->address_,
           .model_fingerprint = runtime.connection_options().model_fingerprint,
           .get_node_count =
               [&connections = controller->connections_] {
                 return static_cast<int>(connections.size());
               }},
          std::bind_front(&ControllerServer::HandleLeadership, &*controller)));
  controller->ScheduleUpdate(kHeartbeatInterval);
  spdlog::info("listening on {}", controller->address_);
  return controller;
}

ControllerServer::ControllerServer(NodeRuntime& runtime,
                                   const ControllerOptions& options)
    : options_(options),
      control_plane_(options.placement, options.workers),
      metrics_(runtime.metrics()),
      ledger_watcher_(options.ledger_monitors, runtime.metrics()),
      owner_call_server_(runtime.event_loop(), options.ledger_url),
      update_timer_(runtime.event_loop()) {
  identity_.set_process_id(GenerateRandomUint64());
  identity_.set_machine(runtime.options().machine);
  identity_.set_release(GetRelease());
}

void ControllerServer::Resign(std::function<void()> on_done) {
  identity_.set_is_draining(true);
  control_plane_.StopLeading();
  for (const auto& [address, connection] : connections_) {
    SendIdentity(*connection);
  }
  lease_->Resign(std::move(on_done));
}

void ControllerServer::HandleLeadership(const Leadership& leadership) {
  if (leadership.is_leader && !identity_.is_draining()) {
    control_plane_.StartLeading(leadership.epoch, Clock::now());
    spdlog::info("leading epoch={}", control_plane_.leader_epoch());
  } else {
    control_plane_.StopLeading();
    spdlog::info("standing by leader={}", leadership.leader_address);
  }
  ScheduleUpdate({});
}

absl::Status ControllerServer::HandleFrame(Connection& connection,
                                           const Frame& frame) {
  if (frame.type == MessageType::kOwnerCall)
    return owner_call_server_.HandleCall(connection, frame);
  if (frame.type != MessageType::kNodeMessage) return absl::OkStatus();
  metrics_.RecordReceivedBytes(frame.payload.size());
  wire::NodeMessage message;
  RETURN_IF_ERROR(ParseMessage(frame, message));
  if (message.has_heartbeat()) {
    return HandleHeartbeat(connection, message.heartbeat());
  }
  const auto address = addresses_.find(&connection);
  if (address == addresses_.end()) {
    return absl::FailedPreconditionError("first message must be a heartbeat");
  }
  if (message.has_table()) {
    ScheduleEarlyUpdate();
    return control_plane_.HandleTable(address->second, message.table(),
                                      Clock::now());
  }
  if (message.has_status_request()) {
    SendStatus(connection, message.status_request());
  }
  return absl::OkStatus();
}

absl::Status ControllerServer::HandleHeartbeat(
    Connection& connection, const wire::Heartbeat& heartbeat) {
  const std::string& address = heartbeat.member().address();
  if (const auto known = addresses_.find(&connection);
      known == addresses_.end()) {
    RETURN_IF_ERROR(Membership::ValidateHeartbeat(heartbeat));
    if (const auto old = connections_.find(address);
        old != connections_.end()) {
      Connection& old_connection = *old->second;
      const absl::Status reason =
          absl::AbortedError("another connection has the same address");
      RemoveConnection(old_connection, reason);
      old_connection.Close(reason);
    }
    connections_[address] = &connection;
    addresses_[&connection] = address;
    spdlog::info("{} {} connected", GetRoleName(heartbeat.member().role()),
                 address);
    SendIdentity(connection);
  } else if (known->second != address) {
    return absl::InvalidArgumentError(
        fmt::format("address must remain {}; got {}", known->second, address));
  }

  const bool was_leader = control_plane_.is_leader();
  ASSIGN_OR_RETURN(const bool has_changed,
                   control_plane_.HandleHeartbeat(heartbeat, Clock::now()));
  if (has_changed) ScheduleEarlyUpdate();
  if (was_leader && !control_plane_.is_leader()) {
    spdlog::warn("standing by: {} has seen epoch {}", address,
                 heartbeat.highest_epoch());
    // If the ledger still names this controller, it leads with a new epoch.
    lease_->RestartCandidacy();
  }
  return absl::OkStatus();
}

void ControllerServer::SendIdentity(Connection& connection) {
  wire::ControllerMessage message;
  message.set_leader_epoch(control_plane_.leader_epoch());
  *message.mutable_identity() = identity_;
  connection.Send(MessageType::kControllerMessage, message);
}

void ControllerServer::SendStatus(Connection& connection,
                                  const wire::StatusRequest& request) {
  const bool is_summary = request.view() == wire::STATUS_VIEW_SUMMARY;
  CachedJson& cache = is_summary ? summary_json_ : status_json_;
  if (const TimePoint now = Clock::now(); now >= cache.expiry_time) {
    wire::ConnectedController own_entry;
    own_entry.set_address(address_);
    *own_entry.mutable_identity() = identity_;
    wire::ClusterStatus status =
        MakeClusterStatus(control_plane_, now, &own_entry);
    status.set_model(options_.model_name);
    status.mutable_controller()->set_address(address_);
    if (auto ledger = ledger_watcher_.GetStatus()) {
      *status.mutable_ledger() = *std::move(ledger);
    }
    cache.text =
        is_summary
            ? FormatMessageJson(MakeClusterSummary(status, traffic_window_))
            : FormatMessageJson(status);
    cache.expiry_time = now + kStatusReuseFactor * (Clock::now() - now);
  }
  wire::ControllerMessage message;
  message.set_leader_epoch(control_plane_.leader_epoch());
  message.mutable_status_reply()->set_request_id(request.request_id());
  message.mutable_status_reply()->set_json(cache.text);
  connection.Send(MessageType::kControllerMessage, message);
  metrics_.RecordSentBytes(cache.text.size());
}

void ControllerServer::RemoveConnection(Connection& connection,
                                        const absl::Status& reason) {
  const auto entry = addresses_.extract(&connection);
  if (entry.empty()) return;
  spdlog::warn("{} disconnected: {}", entry.mapped(),
               std::string(reason.message()));
  connections_.erase(entry.mapped());
  control_plane_.HandleDisconnect(entry.mapped(), Clock::now());
}

void ControllerServer::ScheduleUpdate(Duration delay) {
  const TimePoint time = Clock::now() + delay;
  if (time >= next_update_time_) return;
  next_update_time_ = time;
  update_timer_.expires_at(time);
  update_timer_.async_wait([this](boost::system::error_code error) {
    if (!error) Update();
  });
}

void ControllerServer::ScheduleEarlyUpdate() {
  ScheduleUpdate(kEarlyUpdateDelayPerNode * connections_.size());
}

void ControllerServer::Update() {
  const TimePoint now = Clock::now();
  traffic_window_.UpdateSnapshots();
  // Without any node, this controller is cut off, and no worker is missing.
  const bool may_manage_workers = lease_->IsHeld(now) && !connections_.empty();
  for (const OutgoingMessage& outgoing :
       control_plane_.Update(now, may_manage_workers)) {
    const SharedBuffer payload = SerializeMessage(outgoing.message);
    for (const std::string& address : outgoing.addresses) {
      connections_.at(address)->Send(MessageType::kControllerMessage,
                                     {payload});
    }
    metrics_.RecordSentBytes(payload.size() * outgoing.addresses.size());
  }
  metrics_.RecordUpdate(control_plane_, Clock::now() - now);
  next_update_time_ = TimePoint::max();
  ScheduleUpdate(kHeartbeatInterval);
}

}  // namespace moeserve
