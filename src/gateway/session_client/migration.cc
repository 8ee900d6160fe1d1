#include "gateway/session_client/migration.h"

namespace moeserve {
namespace {

// The first session's tokens in which a migration must gain one. The least gain
// for which it starts takes 7.
constexpr int kMaxTokensWithoutGain = 16;
// An adopted session decodes its lag again, at worst at the pace of a stream.
// This many tokens take about a second.
constexpr int kMaxTakeoverLag = 20;

}  // namespace

Migration::Migration(OrchestratorLink& link, wire::StartSession command,
                     std::shared_ptr<const Grammar> grammar,
                     const RoutingRequest& request, SessionMoveCause cause,
                     TokenHandler on_token)
    : link_(&link),
      cause_(cause),
      has_prefix_source_(!command.prefix_source().empty()),
      start_token_count_(command.known_tokens_size()),
      session_id_(link.StartSession(std::move(command), std::move(grammar),
                                    request, *this)),
      on_token_(std::move(on_token)) {}

Migration::Migration(OrchestratorLink& link, uint64_t session_id,
                     TokenHandler on_token)
    : link_(&link),
      is_admitted_(true),
      session_id_(session_id),
      on_token_(std::move(on_token)) {
  link.SetObserver(session_id, *this);
}

void Migration::CloseSession() {
  if (has_session()) std::exchange(link_, nullptr)->CloseSession(session_id_);
}

std::pair<OrchestratorLink*, uint64_t> Migration::ReleaseSession(
    SessionObserver& observer) {
  link_->SetObserver(session_id_, observer);
  return {std::exchange(link_, nullptr), session_id_};
}

void Migration::RecordLeadingToken(int token_count) {
  if (is_stalled_session()) return CloseSession();
  if (!position_) return;
  if (token_count - *position_ < min_lag_) {
    min_lag_ = token_count - *position_;
    min_lag_token_count_ = token_count;
  } else if (token_count - min_lag_token_count_ >= kMaxTokensWithoutGain) {
    CloseSession();
  }
}

// A fetch needs the first session's orchestrator.
bool Migration::CanTakeOver(int token_count, TimePoint now) const {
  const int lag =
      token_count - (position_ ? *position_ + 1 : start_token_count_);
  return has_session() && !is_stalled_session() && !is_fetching() &&
         lag <= kMaxTakeoverLag && link_->IsAvailable(now) &&
         !link_->IsSuspected(now);
}

absl::Status Migration::HandleToken(const wire::GeneratedToken& token) {
  position_ = token.position();
  return TokenHandler(on_token_)(token);
}

void Migration::HandleStall() {
  if (!is_stalled_session()) CloseSession();
}

}  // namespace moeserve
