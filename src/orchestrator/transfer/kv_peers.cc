#include "orchestrator/transfer/kv_peers.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/status_macros.h"

namespace moeserve {
namespace {

constexpr Duration kIdlePeerTimeout = std::chrono::seconds(30);
// No request waits for a store, and its failure ends the handoff to that peer.
constexpr Duration kStoreTimeout = std::chrono::milliseconds(2500);

}  // namespace

KvPeerClient::KvPeerClient(boost::asio::io_context& event_loop,
                           ConnectionOptions options, Duration fetch_timeout)
    : event_loop_(event_loop),
      options_(std::move(options)),
      fetch_timeout_(fetch_timeout),
      idle_timer_(event_loop, kIdlePeerTimeout,
                  [this] { CloseIdleConnections(Clock::now()); }) {}

KvPeerClient::~KvPeerClient() {
  for (auto& [address, peer] : peers_) peer.connection->Abandon();
}

void KvPeerClient::SendRequest(const std::string& address,
                               wire::KvRequest request, ReplyHandler on_reply) {
  const uint64_t id = next_call_id_++;
  const absl::StatusOr<Endpoint> endpoint = Endpoint::Parse(address);
  const Duration timeout = request.has_store() ? kStoreTimeout : fetch_timeout_;
  auto timer = std::make_shared<Timer>(
      event_loop_, endpoint.ok() ? timeout : Duration::zero());
  timer->async_wait([this, id, timeout, weak_timer = std::weak_ptr(timer),
                     status = endpoint.status()](boost::system::error_code) {
    if (weak_timer.expired()) return;
    CompleteCall(
        id, status.ok() ? absl::DeadlineExceededError(fmt::format(
                              "no reply within {} ms", ToMilliseconds(timeout)))
                        : status);
  });
  calls_[id] = {address, std::move(on_reply), std::move(timer)};
  if (!endpoint.ok()) return;

  Peer& peer = peers_[address];
  if (!peer.connection) peer.connection = Connect(address, *endpoint);
  peer.last_request_time = Clock::now();
  request.set_id(id);
  if (peer.connection->IsBacklogged()) return;  // The call times out.
  if (peer.connection->is_open()) {
    peer.connection->Send(MessageType::kKvRequest, request,
                          Priority::kBackground);
  } else {
    peer.unsent_requests.push_back(SerializeMessage(request));
  }
}

std::shared_ptr<Connection> KvPeerClient::Connect(const std::string& address,
                                                  const Endpoint& endpoint) {
  ConnectionHandlers handlers{
      .on_open =
          [this, address](Connection& connection) {
            for (const SharedBuffer& request :
                 std::exchange(peers_.at(address).unsent_requests, {})) {
              if (connection.IsBacklogged()) break;
              connection.Send(MessageType::kKvRequest, {request},
                              Priority::kBackground);
            }
          },
      .on_frame = [this](Connection& /*connection*/,
                         const Frame& frame) -> absl::Status {
        if (frame.type != MessageType::kKvReply) return absl::OkStatus();
        absl::StatusOr<wire::KvReply> reply = wire::KvReply();
        RETURN_IF_ERROR(ParseMessage(frame, *reply));
        CompleteCall(reply->id(), reply);
        return absl::OkStatus();
      },
      .on_close =
          [this, address](Connection& /*connection*/,
                          const absl::Status& reason) {
            RemovePeer(std::string(address),
                       absl::UnavailableError(reason.message()));
          }};
  return options_.network->Connect(event_loop_, endpoint, options_,
                                   std::move(handlers));
}

void KvPeerClient::CompleteCall(uint64_t id,
                                const absl::StatusOr<wire::KvReply>& reply) {
  if (const auto entry = calls_.extract(id)) entry.mapped().on_reply(reply);
}

void KvPeerClient::RemovePeer(const std::string& address,
                              const absl::Status& reason) {
  const auto entry = peers_.extract(address);
  std::vector<uint64_t> ids;  // A copy, because handlers send requests.
  for (const auto& [id, call] : calls_) {
    if (call.address == address) ids.push_back(id);
  }
  for (const uint64_t id : ids) CompleteCall(id, reason);
}

void KvPeerClient::CloseIdleConnections(TimePoint now) {
  std::erase_if(peers_, [now](const auto& item) {
    const Peer& peer = item.second;
    if (now < peer.last_request_time + kIdlePeerTimeout) return false;
    peer.connection->Abandon();
    return true;
  });
}

}  // namespace moeserve
