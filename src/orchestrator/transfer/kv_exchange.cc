#include "orchestrator/transfer/kv_exchange.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/status_macros.h"

namespace moeserve {
namespace {

// In this time, a moved session starts its fetch, and gateways learn where the
// cached pages went.
constexpr Duration kHandoffLingerTime = std::chrono::milliseconds(500);
// A peer that leaves this much unread gets no reply, and so computes.
constexpr size_t kMaxKvBacklogBytes = size_t{64} << 20;

// Returns the other active orchestrators, starting after `address`, so that
// concurrent drains prefer different ones.
std::vector<std::string> ListPeerAddresses(const wire::ClusterTable& table,
                                           const std::string& address) {
  std::vector<std::string> addresses;
  for (const wire::Member& member : table.members()) {
    if (member.role() == wire::ROLE_ORCHESTRATOR &&
        member.state() == wire::MEMBER_STATE_ACTIVE &&
        member.address() != address) {
      addresses.push_back(member.address());
    }
  }
  std::ranges::sort(addresses);
  std::rotate(addresses.begin(), std::ranges::upper_bound(addresses, address),
              addresses.end());
  return addresses;
}

}  // namespace

KvExchange::KvExchange(SchedulingContext& context, KvMemoryManager& memory,
                       PrefixPublisher& publisher,
                       std::unique_ptr<KvPeers> peers,
                       KvFetcher::EndHandler on_fetch_end,
                       std::function<void()> on_store)
    : peers_(std::move(peers)),
      fetcher_(context.event_loop, context.decoder,
               memory.kv_cache().prefix_cache(), *peers_, context.statistics,
               std::move(on_fetch_end)),
      server_(context.decoder, memory, publisher, std::move(on_store)),
      handoff_(context.decoder, memory.kv_cache().prefix_cache(), *peers_) {}

absl::Status KvExchange::HandleRequest(Connection& connection,
                                       const Frame& frame) {
  if (connection.GetQueuedByteCount() > kMaxKvBacklogBytes)
    return absl::OkStatus();
  wire::KvRequest request;
  RETURN_IF_ERROR(ParseMessage(frame, request));
  ASSIGN_OR_RETURN(const wire::KvReply reply,
                   server_.HandleRequest(request, is_leaving_));
  if (is_leaving_ && request.has_fetch()) last_handoff_time_ = Clock::now();
  connection.Send(MessageType::kKvReply, reply, Priority::kBackground);
  return absl::OkStatus();
}

void KvExchange::ContinueHandoff(const wire::ClusterTable& table,
                                 const std::string& address,
                                 bool has_sessions) {
  is_leaving_ = true;
  handoff_.SendNewHistories(ListPeerAddresses(table, address));
  if (has_sessions || handoff_.is_sending()) last_handoff_time_ = Clock::now();
}

void KvExchange::CancelHandoff() {
  is_leaving_ = false;
  handoff_.Reset();
}

bool KvExchange::IsHandingOff() const {
  return Clock::now() <= last_handoff_time_ + kHandoffLingerTime;
}

}  // namespace moeserve
