#include "orchestrator/transfer/kv_page_server.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/status_macros.h"

namespace moeserve {
namespace {

// Maps NaN to zero.
Duration ConvertPeerSeconds(float seconds) {
  return FromSeconds(std::min(ToSeconds(PrefixCache::kPageLifetime),
                              std::max(0.0, double{seconds})));
}

}  // namespace

absl::StatusOr<wire::KvReply> KvPageServer::HandleRequest(
    const wire::KvRequest& request, bool is_draining) {
  const TenantId tenant = request.tenant_id();
  const std::span tokens(request.tokens().data(), request.tokens_size());
  if (request.fetch().first_page_index() < 0 ||
      std::ranges::any_of(tokens, [](TokenId token) { return token < 0; })) {
    return absl::InvalidArgumentError(
        fmt::format("KV request {} has a negative token or first_page_index",
                    request.id()));
  }
  wire::KvReply reply;
  if (request.has_fetch()) {
    reply = FetchPages(tenant, tokens, request.fetch());
  } else if (!is_draining) {
    RETURN_IF_ERROR(StorePages(tenant, tokens, request.store()));
    reply.set_position_count(
        kv_cache_.prefix_cache().PeekPrefix(tenant, tokens).token_count);
  }
  reply.set_id(request.id());
  reply.set_is_draining(is_draining);
  return reply;
}

wire::KvReply KvPageServer::FetchPages(TenantId tenant,
                                       std::span<const TokenId> tokens,
                                       const wire::KvFetch& fetch) {
  wire::KvReply reply;
  PrefixCache::Match match =
      kv_cache_.prefix_cache().PeekPrefix(tenant, tokens);
  if (fetch.is_replay()) {
    PrefixCache::Match computed = memory_.FindComputedPrefix(tenant, tokens);
    if (computed.token_count > match.token_count) match = std::move(computed);
  } else if (publisher_.pending().ShouldWait(
                 tenant, tokens, match.token_count,
                 ConvertPeerSeconds(fetch.wait_seconds()))) {
    reply.set_is_pending(true);
    return reply;
  }
  reply.set_position_count(match.token_count);
  if (fetch.first_page_index() < std::ssize(match.pages)) {
    *reply.mutable_pages() =
        codec_.Encode(tenant, tokens, match, fetch.first_page_index());
  }
  return reply;
}

// Without memory or the earlier pages, it stores nothing, as the reply shows.
absl::Status KvPageServer::StorePages(TenantId tenant,
                                      std::span<const TokenId> tokens,
                                      const wire::KvStore& store) {
  if (!store.has_pages()) return absl::OkStatus();
  const wire::KvPages& message = store.pages();
  RETURN_IF_ERROR(codec_.Verify(tenant, tokens, message));
  tokens = tokens.first(message.end_position());
  PrefixCache& cache = kv_cache_.prefix_cache();
  auto [position_count, pages] = cache.PeekPrefix(tenant, tokens);
  if (position_count < message.first_page_index() * kKvPagePositionCount)
    return absl::OkStatus();
  pages.resize(message.first_page_index());
  while (pages.size() * kKvPagePositionCount < tokens.size()) {
    if (!pages.emplace_back(kv_cache_.TryAllocatePage(pages)))
      return absl::OkStatus();
  }
  codec_.Decode(message, pages);
  on_store_();
  cache.Insert(tenant, tokens, pages,
               Clock::now() - ConvertPeerSeconds(store.idle_seconds()),
               store.reused_page_count());
  return absl::OkStatus();
}

}  // namespace moeserve
