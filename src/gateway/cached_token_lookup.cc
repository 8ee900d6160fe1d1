#include "gateway/cached_token_lookup.h"

#include <algorithm>
#include <utility>

#include "gateway/api/choice_decoder.h"
#include "gateway/request_content.h"

namespace moeserve {
namespace {

constexpr Duration kMinPrefixQueryInterval = std::chrono::milliseconds(20);
// Bounds the rows that a waiting lookup reads per second, in batches that all
// tenants share.
constexpr Duration kQueryIntervalPerMatch = std::chrono::milliseconds(10);
// From a delivery until its write is due.
constexpr Duration kMaxFirstWriteDelay = std::chrono::milliseconds(300);
constexpr Duration kMaxLaterWriteDelay = std::chrono::milliseconds(1000);

bool MatchesWholeOutput(const PrefixMatch& match) {
  return match.matched_token_count ==
         match.prompt_token_count + match.recorded_token_count;
}

}  // namespace

bool CachedTokenLookup::IsNeeded(const GenerationRequest& request,
                                 int hit_token_count) {
  const int reusable_count = static_cast<int>(request.prompt.size()) - 1;
  return !request.is_prompt_only && !request.prompt_logprob_count &&
         reusable_count + 1 >= kPrefixPageTokenCount &&
         hit_token_count < reusable_count;
}

CachedTokenLookup::CachedTokenLookup(RequestContext& context,
                                     TenantId tenant_id,
                                     std::span<const TokenId> prompt,
                                     int hit_token_count,
                                     LedgerCallback<int> on_done)
    : context_(context),
      tenant_id_(tenant_id),
      prompt_(prompt),
      on_done_(std::move(on_done)),
      token_count_(hit_token_count),
      timer_(std::make_shared<Timer>(context.event_loop)) {
  SendQuery();
}

void CachedTokenLookup::SendQuery() {
  query_time_ = Clock::now();
  context_.ledger.MatchPrompt(
      {tenant_id_,
       context_.config.fingerprint,
       {prompt_.begin(), prompt_.end()},
       token_count_},
      [this, timer = std::weak_ptr(timer_)](
          absl::StatusOr<std::vector<PrefixMatch>> matches) {
        if (timer.expired()) return;
        if (!matches.ok()) return Finish(matches.status());
        if (std::ranges::all_of(*matches, [](const PrefixMatch& match) {
              return match.payload.empty();
            }))
          return HandleMatches(*matches);
        // Decoding choices is work that no orchestrator paces.
        context_.backlog_queue->AddTask(
            [this, timer, matches = *std::move(matches)] {
              if (!timer.expired()) HandleMatches(matches);
            },
            tenant_id_);
      });
}

void CachedTokenLookup::HandleMatches(const std::vector<PrefixMatch>& matches) {
  std::vector<History> histories;
  for (const PrefixMatch& match : matches) AddHistories(match, histories);
  for (const History& history : histories) {
    const int paid_count = history.match.CountPaidTokens();
    if (paid_count < kPrefixPageTokenCount) continue;
    token_count_ =
        std::clamp<int>(paid_count, token_count_, prompt_.size() - 1);
  }
  std::optional<Duration> renewal_age;
  Duration write_delay = kMaxFirstWriteDelay;
  for (const History& history : histories) {
    if (!MayGrow(history, histories)) continue;
    renewal_age = std::max(renewal_age, history.match.renewal_age);
    if (history.match.recorded_token_count > 0)
      write_delay = kMaxLaterWriteDelay;
  }
  const TimePoint now = Clock::now();
  if (!wait_) wait_.emplace(now);
  if (!renewal_age) {
    // The other request may be a concurrent one, so its owner gets no longer.
    const TimePoint deadline = wait_->start_time() + kMaxFirstWriteDelay;
    const auto unbilled_count = std::ranges::count_if(
        matches, std::bind_front(&CachedTokenLookup::MayPayForStart, this));
    if (unbilled_count == 0 || query_time_ >= deadline)
      return Finish(token_count_);
    return ScheduleQuery(
        std::min(unbilled_count * kQueryIntervalPerMatch, deadline - now));
  }

  const CommitWait::State state =
      wait_->RecordRenewalAge(now, *renewal_age, write_delay);
  if (state == CommitWait::State::kCommitted) return Finish(token_count_);
  if (state == CommitWait::State::kTimedOut) {
    return Finish(absl::UnavailableError(
        "the gateway of the previous turn has not committed its bill"));
  }
  ScheduleQuery(Duration::zero());
}

void CachedTokenLookup::ScheduleQuery(Duration min_delay) {
  timer_->expires_after(std::max({min_delay, kMinPrefixQueryInterval,
                                  (Clock::now() - wait_->start_time()) / 4}));
  timer_->async_wait([this, timer = std::weak_ptr(timer_)](auto /*error*/) {
    if (!timer.expired()) SendQuery();
  });
}

// The ledger has the tokens of all choices in one sequence.
void CachedTokenLookup::AddHistories(const PrefixMatch& match,
                                     std::vector<History>& histories) const {
  const bool has_ended = !match.renewal_age;
  const auto content =
      match.payload.empty()
          ? absl::NotFoundError("")
          : RestoreContent({.tokens = match.tokens, .payload = match.payload},
                           context_.config);
  if (!content.ok()) return histories.push_back({match, has_ended});
  // Covers deliveries whose tokens are not recorded.
  histories.push_back({{match.prompt_token_count, match.prompt_token_count,
                        match.recorded_token_count},
                       /*is_complete=*/true});
  const size_t first_index = histories.size();
  histories.resize(first_index + content->generation.choice_count,
                   {{match.prompt_token_count, match.prompt_token_count,
                     /*recorded_token_count=*/0, match.renewal_age},
                    has_ended});
  ChoiceDecoder decoder(context_.tokenizer, content->generation,
                        content->options);
  int matching_choice_count = content->generation.choice_count;
  for (const TokenId token : match.tokens) {
    if (decoder.order().is_finished() || matching_choice_count == 0) break;
    History& history = histories[first_index + decoder.order().next_choice()];
    PrefixMatch& choice = history.match;
    if (MatchesWholeOutput(choice) &&
        choice.matched_token_count < std::ssize(prompt_) &&
        prompt_[choice.matched_token_count] == token) {
      ++choice.matched_token_count;
    } else if (MatchesWholeOutput(choice)) {
      --matching_choice_count;
    }
    ++choice.recorded_token_count;
    history.is_complete |=
        decoder.DecodeToken(token).finish_reason != FinishReason::kNone;
  }
}

// Returns true if the prompt may be the next turn of `history`, and a further
// delivery of that would raise the count.
bool CachedTokenLookup::MayGrow(const History& history,
                                std::span<const History> histories) const {
  const PrefixMatch& match = history.match;
  if (history.is_complete || match.prompt_token_count >= std::ssize(prompt_) ||
      token_count_ + 1 == std::ssize(prompt_)) {
    return false;
  }
  if (!MatchesWholeOutput(match)) {
    // The end of the prompt has merged with the answer.
    return match.recorded_token_count == 0 &&
           match.matched_token_count >=
               std::max(token_count_ + 1, kPrefixPageTokenCount);
  }
  // Of several answers to one prompt, the client continues one that has ended
  // by itself. Any other may be the start of this one.
  return std::ranges::none_of(histories, [&](const History& other) {
    return other.is_complete && other.match.recorded_token_count > 0 &&
           other.match.prompt_token_count >= match.prompt_token_count &&
           other.match.matched_token_count > match.matched_token_count &&
           MatchesWholeOutput(other.match) &&
           context_.tokenizer.IsEndOfSequence(
               prompt_[other.match.matched_token_count - 1]);
  });
}

// Returns true if the first delivery of `match` would raise the count.
bool CachedTokenLookup::MayPayForStart(const PrefixMatch& match) const {
  return match.renewal_age && match.recorded_token_count == 0 &&
         match.matched_token_count >= kPrefixPageTokenCount &&
         std::min<int>(match.matched_token_count, prompt_.size() - 1) >
             token_count_;
}

void CachedTokenLookup::Finish(absl::StatusOr<int> result) {
  std::exchange(on_done_, nullptr)(std::move(result));
}

}  // namespace moeserve
