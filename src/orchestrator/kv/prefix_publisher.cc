#include "orchestrator/kv/prefix_publisher.h"

#include <algorithm>
#include <utility>

namespace moeserve {
namespace {

// Enough to distinguish the outputs of one prompt; see AddMarker().
constexpr size_t kMarkerOutputTokenCount = 8;
// How often the timeouts of requests that wait for a prefix are checked.
constexpr Duration kPrefixCheckInterval = std::chrono::milliseconds(50);

// Returns the positions that may be cached along with `output_token_count`
// output tokens.
size_t CountCacheablePositions(const Sequence& sequence,
                               size_t output_token_count) {
  const size_t position_count =
      std::min(sequence.request.generation.prompt.size() + output_token_count,
               sequence.tokens.size() - 1);
  // A running sequence still writes to its last page.
  return sequence.is_stopped()
             ? position_count
             : position_count - position_count % kKvPagePositionCount;
}

}  // namespace

PrefixPublisher::PrefixPublisher(boost::asio::io_context& event_loop,
                                 PrefixCache& cache, ReadyHandler on_ready)
    : cache_(cache), on_ready_(std::move(on_ready)), timer_(event_loop) {}

void PrefixPublisher::AwaitPrefix(const std::shared_ptr<Sequence>& sequence) {
  if (TryEndWait(sequence)) return;
  waiting_sequences_.push_back(sequence);
  if (waiting_sequences_.size() == 1) ScheduleCheck(kPrefixCheckInterval);
}

bool PrefixPublisher::TryEndWait(const std::shared_ptr<Sequence>& sequence) {
  const TimePoint now = Clock::now();
  sequence->FindPrefix(cache_, now);
  if (sequence->request.is_new() && pending_.ShouldWait(*sequence, now))
    return false;
  on_ready_(sequence);
  return true;
}

// The plan must not change during a launch, which may release sequences.
void PrefixPublisher::ScheduleCheck(Duration delay) {
  if (waiting_sequences_.empty()) return;
  timer_.expires_at(Clock::now() + delay);
  timer_.async_wait([this](boost::system::error_code error) {
    if (error) return;
    std::erase_if(waiting_sequences_, [this](const auto& sequence) {
      return sequence->is_stopped() || TryEndWait(sequence);
    });
    ScheduleCheck(kPrefixCheckInterval);
  });
}

void PrefixPublisher::RecordToken(const std::shared_ptr<Sequence>& sequence) {
  const SequenceRequest& request = sequence->request;
  if (sequence->is_released() ||
      request.publication_time < (sequence->is_stopped()
                                      ? wire::PUBLICATION_TIME_LAST_TOKEN
                                      : wire::PUBLICATION_TIME_EVERY_TOKEN)) {
    return;
  }
  const size_t prompt_length = request.generation.prompt.size();
  const size_t output_count = sequence->tokens.size() - prompt_length;
  pending_.Add(sequence, CountCacheablePositions(*sequence, output_count));
  const TimePoint now = Clock::now();
  if (!sequence->is_stopped() &&
      sequence->tokens.size() ==
          std::max<size_t>(prompt_length + kMarkerOutputTokenCount,
                           kKvPagePositionCount)) {
    pending_.AddMarker(sequence, now);
  }
  if (!request.on_pending_prefix) return;
  if (sequence->is_stopped()) {
    request.on_pending_prefix(pending_.FindMarkerTime(*sequence).value_or(now));
  } else if (output_count == 1) {
    request.on_pending_prefix(TimePoint::min());
  }
}

void PrefixPublisher::PublishReplay(const Sequence& sequence,
                                    size_t computed_count) {
  const SequenceRequest& request = sequence.request;
  if (request.billed_token_count <= 0) return;
  const size_t position_count = std::min(
      CountCacheablePositions(sequence, request.billed_token_count - 1),
      computed_count - computed_count % kKvPagePositionCount);
  cache_.Insert(request.tenant,
                std::span(sequence.tokens).first(position_count),
                sequence.page_table.pages(), Clock::now(),
                /*reused_page_count=*/position_count / kKvPagePositionCount);
}

void PrefixPublisher::Publish(Sequence& sequence, size_t output_token_count) {
  const SequenceRequest& request = sequence.request;
  const size_t prompt_length = request.generation.prompt.size();
  if (sequence.tokens.size() == prompt_length + request.known_tokens.size()) {
    return;
  }
  const size_t position_count =
      CountCacheablePositions(sequence, output_token_count);
  const auto tokens = std::span(sequence.tokens).first(position_count);
  if (sequence.has_memory()) {
    cache_.Insert(request.tenant, tokens, sequence.page_table.pages(),
                  Clock::now());
  }
  pending_.RecordPublication(sequence, position_count);
  ScheduleCheck();
}

}  // namespace moeserve
