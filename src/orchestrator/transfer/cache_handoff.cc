#include "orchestrator/transfer/cache_handoff.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <utility>

namespace moeserve {

void CacheHandoff::SendNewHistories(std::span<const std::string> addresses) {
  const TimePoint time = std::exchange(last_listing_time_, Clock::now());
  std::ranges::move(cache_.ListHistoriesUsedAfter(time),
                    std::front_inserter(queue_));
  for (const std::string& address : addresses) {
    if (busy_addresses_.size() < kMaxPeerCount &&
        !failed_addresses_.contains(address) &&
        busy_addresses_.insert(address).second) {
      SendNextHistory(address);
    }
  }
}

void CacheHandoff::Reset() {
  queue_.clear();
  failed_addresses_.clear();
  last_listing_time_ = TimePoint::min();
}

void CacheHandoff::SendNextHistory(const std::string& address) {
  if (queue_.empty()) {
    busy_addresses_.erase(address);
    return;
  }
  PrefixCache::History history = std::move(queue_.front());
  queue_.pop_front();
  SendPages(address, std::move(history), /*position_count=*/-1);
}

void CacheHandoff::SendPages(const std::string& address,
                             PrefixCache::History history, int position_count) {
  wire::KvRequest request;
  request.set_tenant_id(history.tenant);
  request.mutable_tokens()->Add(history.tokens.begin(), history.tokens.end());
  wire::KvStore& store = *request.mutable_store();
  store.set_idle_seconds(ToSeconds(Clock::now() - history.last_use_time));
  if (position_count >= 0) {
    const PrefixCache::Match match =
        cache_.PeekPrefix(history.tenant, history.tokens);
    if (match.token_count <= position_count) return SendNextHistory(address);
    *store.mutable_pages() =
        codec_.Encode(history.tenant, history.tokens, match,
                      position_count / kKvPagePositionCount);
    store.set_reused_page_count(history.reused_page_count);
  }
  peers_.SendRequest(
      address, std::move(request),
      [this, address, history = std::move(history),
       position_count](const absl::StatusOr<wire::KvReply>& reply) {
        if (!reply.ok() || reply->is_draining()) {
          spdlog::info(
              "orchestrator {} takes no cached pages: {}", address,
              reply.ok() ? "it is draining" : reply.status().ToString());
          queue_.push_front(history);
          failed_addresses_.insert(address);
          busy_addresses_.erase(address);
        } else if (reply->position_count() > position_count) {
          SendPages(address, history, reply->position_count());
        } else {
          // The peer's cache is full of newer pages.
          SendNextHistory(address);
        }
      });
}

}  // namespace moeserve
