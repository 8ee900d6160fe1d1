#include "orchestrator/transfer/kv_fetcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/status_macros.h"

namespace moeserve {
namespace {

// About one commit of the ledger.
constexpr Duration kFetchRetryDelay = std::chrono::milliseconds(20);

int GetNextPageIndex(const Sequence& sequence) {
  return sequence.page_table.prefix_position_count() / kKvPagePositionCount;
}

}  // namespace

KvFetcher::KvFetcher(boost::asio::io_context& event_loop,
                     const Decoder& decoder, PrefixCache& cache, KvPeers& peers,
                     SchedulerStatistics& statistics, EndHandler on_end)
    : codec_(decoder),
      cache_(cache),
      peers_(peers),
      statistics_(statistics),
      on_end_(std::move(on_end)),
      retry_timer_(event_loop) {}

void KvFetcher::StartFetch(const std::shared_ptr<Sequence>& sequence) {
  PrefixCache::Match match = cache_.PeekPrefix(sequence->request.tenant,
                                               sequence->GetReusableTokens());
  match.pages.resize(match.token_count / kKvPagePositionCount);
  match.token_count = match.pages.size() * kKvPagePositionCount;
  sequence->page_table.AdoptPrefix(std::move(match));
  RequestPages(sequence);
}

void KvFetcher::RequestPages(const std::shared_ptr<Sequence>& sequence) {
  const std::span<const TokenId> tokens = sequence->GetReusableTokens();
  wire::KvRequest request;
  request.set_tenant_id(sequence->request.tenant);
  request.mutable_tokens()->Add(tokens.begin(), tokens.end());
  wire::KvFetch& fetch = *request.mutable_fetch();
  fetch.set_first_page_index(GetNextPageIndex(*sequence));
  fetch.set_is_replay(!sequence->request.is_new());
  fetch.set_wait_seconds(ToSeconds(Clock::now() - sequence->arrival_time));
  peers_.SendRequest(sequence->request.prefix_source, std::move(request),
                     [this, weak_sequence = std::weak_ptr(sequence)](
                         const absl::StatusOr<wire::KvReply>& reply) {
                       if (const auto owner = weak_sequence.lock())
                         HandleReply(owner, reply);
                     });
}

void KvFetcher::HandleReply(const std::shared_ptr<Sequence>& sequence,
                            const absl::StatusOr<wire::KvReply>& reply) {
  if (sequence->is_released()) return;
  if (!sequence->has_memory()) return on_end_(sequence);  // A waiter took it.
  const absl::Status status = reply.ok() && reply->has_pages()
                                  ? StorePages(*sequence, reply->pages())
                                  : reply.status();
  if (!status.ok()) {
    ++statistics_.failed_fetch_count;
    spdlog::log(
        absl::IsDataLoss(status) ? spdlog::level::err : spdlog::level::debug,
        "no KV pages from {}: {}", sequence->request.prefix_source,
        status.ToString());
    return on_end_(sequence);
  }
  if (Clock::now() >= sequence->arrival_time + kTimeout)
    return on_end_(sequence);
  if (reply->is_pending()) return ScheduleRetry(sequence);
  const int position_count = sequence->page_table.prefix_position_count();
  if (reply->has_pages() && position_count < reply->position_count() &&
      position_count % kKvPagePositionCount == 0) {
    return RequestPages(sequence);
  }
  on_end_(sequence);
}

absl::Status KvFetcher::StorePages(Sequence& sequence,
                                   const wire::KvPages& pages) {
  RETURN_IF_ERROR(codec_.Verify(sequence.request.tenant,
                                sequence.GetReusableTokens(), pages));
  if (pages.first_page_index() != GetNextPageIndex(sequence)) {
    return absl::DataLossError(
        fmt::format("first_page_index must be {}; got {}",
                    GetNextPageIndex(sequence), pages.first_page_index()));
  }
  KvCache::PageTable& table = sequence.page_table;
  statistics_.fetched_token_count +=
      pages.end_position() - table.prefix_position_count();
  table.ExtendPrefix(pages.end_position());
  codec_.Decode(pages, table.pages());
  return absl::OkStatus();
}

void KvFetcher::ScheduleRetry(const std::shared_ptr<Sequence>& sequence) {
  pending_sequences_.push_back(sequence);
  if (pending_sequences_.size() > 1) return;
  retry_timer_.expires_after(kFetchRetryDelay);
  retry_timer_.async_wait([this](boost::system::error_code error) {
    if (error) return;
    for (const auto& pending : std::exchange(pending_sequences_, {})) {
      if (!pending->is_released()) RequestPages(pending);
    }
  });
}

}  // namespace moeserve
