#include "orchestrator/execution/sequence.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

namespace moeserve {
namespace {

bool IsValidTransition(Sequence::State from, Sequence::State to) {
  using enum Sequence::State;
  switch (to) {
    case kAwaitingPrefix:
      return false;
    case kReceivingKv:
      return from == kAwaitingPrefix;
    case kQueued:
      return from < kQueued || from == kAwaitingMemory;
    case kAwaitingMemory:
    case kPrefilling:
      return from == kQueued;
    case kDecoding:
      return from == kPrefilling || from == kDecoding || from == kPaused;
    case kPaused:
    case kFinished:
      return from == kPrefilling || from == kDecoding;
    case kReleased:
      return from != kReleased;
  }
  return false;
}

}  // namespace

void Sequence::TransitionTo(State next_state) {
  if (!IsValidTransition(state, next_state)) {
    throw std::logic_error(
        fmt::format("a sequence cannot go from state {} to state {}",
                    static_cast<int>(state), static_cast<int>(next_state)));
  }
  if (next_state == State::kQueued && state < State::kQueued) {
    prompt_load = GetUnscheduledLoad();
    account->prompt_load += prompt_load;
  } else if (next_state > State::kPrefilling) {
    account->prompt_load -= std::exchange(prompt_load, {});
  }
  account->admitted_prompt_count -= state == State::kPrefilling;
  state = next_state;
  account->admitted_prompt_count += state == State::kPrefilling;
}

PrefixCache::Match Sequence::FindPrefix(PrefixCache& cache, TimePoint now) {
  PrefixCache::Match match =
      cache.FindPrefix(request.tenant, GetReusableTokens(), now);
  cached_token_count = scheduled_count =
      std::max(match.token_count, page_table.prefix_position_count());
  return match;
}

void Sequence::AdoptPrefix(PrefixCache& cache, TimePoint now) {
  PrefixCache::Match match = FindPrefix(cache, now);
  if (match.token_count == cached_token_count)
    page_table.AdoptPrefix(std::move(match));
}

}  // namespace moeserve
