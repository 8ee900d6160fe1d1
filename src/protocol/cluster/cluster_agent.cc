#include "protocol/cluster/cluster_agent.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/crypto.h"
#include "base/status_macros.h"
#include "protocol/cluster/cluster_table.h"
#include "protocol/cluster/release.h"

namespace moeserve {
namespace {

constexpr Duration kStatusTimeout = std::chrono::milliseconds(1750);

}  // namespace

ClusterAgent::ClusterAgent(NodeRuntime& runtime, const Identity& identity,
                           Handlers handlers)
    : handlers_(std::move(handlers)),
      process_id_(GenerateRandomUint64()),
      start_time_(Clock::now()),
      links_(runtime.options().controllers.size()),
      timer_(
          runtime.event_loop(), kHeartbeatInterval, [this] { HandleTimer(); },
          PeriodicTimer::Phase::kAligned,
          std::hash<std::string>()(runtime.options().machine)) {
  member_.set_address(identity.address);
  member_.set_role(identity.role);
  member_.set_machine(runtime.options().machine);
  member_.set_thread_count(identity.thread_count);
  member_.set_peer_address(identity.peer_address);

  for (size_t index = 0; index < links_.size(); ++index) {
    ControllerLink& link = links_[index];
    ConnectionHandlers link_handlers{
        .on_open =
            [this, &link](Connection& connection) {
              link.sent_version = 0;
              SendHeartbeat(link, connection, MakeHeartbeat());
            },
        .on_frame = [this, &link](Connection& connection,
                                  const Frame& frame) -> absl::Status {
          if (frame.type != MessageType::kControllerMessage) {
            return handlers_.on_other_frame ? handlers_.on_other_frame(frame)
                                            : absl::OkStatus();
          }
          wire::ControllerMessage message;
          RETURN_IF_ERROR(ParseMessage(frame, message));
          return HandleMessage(link, connection, message);
        },
        .on_close =
            [&link](Connection& /*connection*/,
                    const absl::Status& /*reason*/) {
              link.leader_epoch = 0;
              link.close_time = Clock::now();
            }};
    link.address = runtime.options().controllers[index].ToString();
    link.close_time = start_time_;
    link.client = std::make_unique<RpcClient>(
        runtime.event_loop(), runtime.options().controllers[index],
        runtime.connection_options(), std::move(link_handlers));
  }
}

std::map<std::string, Connection*> ClusterAgent::ListConnections() const {
  std::map<std::string, Connection*> connections;
  for (const ControllerLink& link : links_) {
    if (Connection* connection = link.client->GetConnection())
      connections[link.address] = connection;
  }
  return connections;
}

void ClusterAgent::StartDrain(Duration timeout,
                              std::function<void()> on_drained) {
  member_.set_state(wire::MEMBER_STATE_DRAINING);
  on_drained_ = std::move(on_drained);
  drain_deadline_ = Clock::now() + timeout;
  // An idle node exits before the next one.
  BroadcastHeartbeat(/*is_forced=*/true);
}

void ClusterAgent::FetchStatus(wire::StatusView view, StatusCallback callback) {
  wire::NodeMessage message;
  message.mutable_status_request()->set_view(view);
  message.mutable_status_request()->set_request_id(++next_request_id_);
  TimePoint deadline = Clock::now();
  if (const ControllerLink* link = FindPreferredLink()) {
    link->client->GetConnection()->Send(MessageType::kNodeMessage, message);
    deadline += kStatusTimeout;
  }
  status_requests_[next_request_id_] = {std::move(callback), deadline};
}

void ClusterAgent::HandleTimer() {
  BroadcastHeartbeat(/*is_forced=*/false);
  const TimePoint now = Clock::now();
  while (!status_requests_.empty() &&
         status_requests_.begin()->second.deadline <= now) {
    CompleteStatusRequest(status_requests_.begin()->first,
                          absl::UnavailableError("no controller answered"));
  }
  const ControllerLink* link = FindPreferredLink();
  if (link == nullptr || link->leader_epoch == 0 || now >= drain_deadline_) {
    CompleteDrain();
  }
}

wire::NodeMessage ClusterAgent::MakeHeartbeat() const {
  wire::NodeMessage message;
  wire::Heartbeat& heartbeat = *message.mutable_heartbeat();
  if (handlers_.fill_heartbeat) handlers_.fill_heartbeat(heartbeat);
  *heartbeat.mutable_member() = member_;
  if (is_cordoned_ && member_.state() == wire::MEMBER_STATE_ACTIVE) {
    heartbeat.set_is_cordoned(true);
    heartbeat.mutable_member()->set_state(wire::MEMBER_STATE_DRAINING);
  }
  heartbeat.set_process_id(process_id_);
  heartbeat.set_uptime_seconds(ToSeconds(Clock::now() - start_time_));
  heartbeat.set_highest_epoch(highest_epoch_);
  if (table_) *heartbeat.mutable_table_version() = table_->version();
  heartbeat.set_release(GetRelease());
  for (const ControllerLink& link : links_) {
    if (link.client->GetConnection() == nullptr) {
      wire::LostController& controller = *heartbeat.add_lost_controllers();
      controller.set_address(link.address);
      controller.set_stale_seconds(ToSeconds(Clock::now() - link.close_time));
      controller.set_machine(link.identity.machine());
    } else if (member_.role() == wire::ROLE_GATEWAY &&
               link.identity.process_id() != 0) {
      auto& controller = *heartbeat.add_connected_controllers();
      controller.set_address(link.address);
      *controller.mutable_identity() = link.identity;
      if (link.restart_time) {
        controller.set_restart_age_seconds(
            ToSeconds(Clock::now() - *link.restart_time));
      }
    }
  }
  return message;
}

void ClusterAgent::SendHeartbeat(ControllerLink& link, Connection& connection,
                                 wire::NodeMessage message) {
  if (handlers_.add_changes) {
    link.sent_version =
        handlers_.add_changes(link.sent_version, *message.mutable_heartbeat());
  }
  const SharedBuffer payload = SerializeMessage(message);
  link.heartbeat_byte_count = payload.size();
  connection.Send(MessageType::kNodeMessage, {payload});
}

void ClusterAgent::BroadcastHeartbeat(bool is_forced) {
  if (FindPreferredLink() == nullptr) return;
  const wire::NodeMessage message = MakeHeartbeat();
  for (ControllerLink& link : links_) {
    Connection* connection = link.client->GetConnection();
    if (connection != nullptr &&
        (is_forced ||
         connection->GetQueuedByteCount() < link.heartbeat_byte_count)) {
      SendHeartbeat(link, *connection, message);
    }
  }
}

absl::Status ClusterAgent::HandleMessage(ControllerLink& link,
                                         Connection& connection,
                                         wire::ControllerMessage& message) {
  link.leader_epoch = message.leader_epoch();
  highest_epoch_ = std::max(highest_epoch_, link.leader_epoch);
  const bool is_from_leader = link.leader_epoch == highest_epoch_;
  if (message.has_table()) return AcceptTable(*message.mutable_table());
  if (message.has_directive() && is_from_leader && handlers_.on_directive) {
    handlers_.on_directive(message.directive());
  } else if (message.has_table_request() && table_) {
    wire::NodeMessage reply;
    *reply.mutable_table() = *table_;
    for (auto& [address, seconds] :
         *reply.mutable_table()->mutable_heartbeat_age_seconds()) {
      seconds += ToSeconds(Clock::now() - table_time_);
    }
    connection.Send(MessageType::kNodeMessage, reply);
  } else if (message.has_status_reply()) {
    wire::StatusReply& reply = *message.mutable_status_reply();
    CompleteStatusRequest(reply.request_id(), std::move(*reply.mutable_json()));
  } else if (message.has_should_cordon() && is_from_leader) {
    is_cordoned_ = message.should_cordon();
  } else if (message.has_stop_admission() && is_from_leader && is_cordoned_ &&
             handlers_.on_stop_admission) {
    handlers_.on_stop_admission(message.stop_admission());
  } else if (message.has_drain_complete() && is_from_leader) {
    CompleteDrain();
  } else if (message.has_identity()) {
    if (link.identity.process_id() != 0 && !link.identity.is_draining() &&
        link.identity.process_id() != message.identity().process_id()) {
      link.restart_time = Clock::now();
    }
    link.identity = message.identity();
  }
  return absl::OkStatus();
}

absl::Status ClusterAgent::AcceptTable(wire::ClusterTable& table) {
  if (table_ && !IsNewerVersion(table.version(), table_->version())) return {};
  RETURN_IF_ERROR(ValidateTable(table));
  table_ = std::make_shared<wire::ClusterTable>(std::move(table));
  table_time_ = Clock::now();
  spdlog::debug("received table epoch={} number={}", table_->version().epoch(),
                table_->version().number());
  if (handlers_.on_table) handlers_.on_table(table_);
  return absl::OkStatus();
}

const ClusterAgent::ControllerLink* ClusterAgent::FindPreferredLink() const {
  const ControllerLink* preferred = nullptr;
  for (const ControllerLink& link : links_) {
    if (link.client->GetConnection() != nullptr &&
        (preferred == nullptr || link.leader_epoch > preferred->leader_epoch)) {
      preferred = &link;
    }
  }
  return preferred;
}

void ClusterAgent::CompleteStatusRequest(uint64_t request_id,
                                         absl::StatusOr<std::string> json) {
  if (auto request = status_requests_.extract(request_id)) {
    request.mapped().callback(std::move(json));
  }
}

void ClusterAgent::CompleteDrain() {
  if (on_drained_) std::exchange(on_drained_, nullptr)();
}

}  // namespace moeserve
