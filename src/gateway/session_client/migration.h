#ifndef MOESERVE_GATEWAY_SESSION_CLIENT_MIGRATION_H_
#define MOESERVE_GATEWAY_SESSION_CLIENT_MIGRATION_H_

#include <cstdint>
#include <functional>
#include <utility>

#include "gateway/session_client/orchestrator_link.h"
#include "gateway/session_client/stream_events.h"

namespace moeserve {

// A second session of a stream, which replays it while the first continues, so
// that the client sees no stall; or a stalled session, which may continue
// before its replay does. If it fails, it ends silently. Destroying it closes
// the session, unless that was released.
class Migration : private SessionObserver {
 public:
  // It may destroy the migration.
  using TokenHandler = std::function<absl::Status(const wire::GeneratedToken&)>;

  Migration(OrchestratorLink& link, wire::StartSession command,
            const RoutingRequest& request, SessionMoveCause cause,
            TokenHandler on_token)
      : link_(&link),
        cause_(cause),
        is_fetching_(!command.prefix_source().empty()),
        session_id_(link.StartSession(std::move(command), request, *this)),
        on_token_(std::move(on_token)),
        deadline_(Clock::now() + kTimeout) {}
  // Takes over a stalled session. It has failed once its replay has a token.
  Migration(OrchestratorLink& link, uint64_t session_id, TokenHandler on_token)
      : link_(&link), session_id_(session_id), on_token_(std::move(on_token)) {
    link.SetObserver(session_id, *this);
  }
  Migration(const Migration&) = delete;
  Migration& operator=(const Migration&) = delete;
  ~Migration() override {
    if (link_ != nullptr) link_->CloseSession(session_id_);
  }

  // Passes the session's later events to `observer`, which must close it.
  // Returns its link and id. Call it only from the token handler.
  std::pair<OrchestratorLink*, uint64_t> ReleaseSession(
      SessionObserver& observer) {
    link_->SetObserver(session_id_, observer);
    return {std::exchange(link_, nullptr), session_id_};
  }

  SessionMoveCause cause() const { return cause_; }
  // Whether the session may still be waiting for KV pages.
  bool is_fetching() const { return is_fetching_; }

  bool HasFailed(TimePoint now) const {
    return link_ == nullptr || now > deadline_;
  }

 private:
  // For the session to overtake the first one.
  static constexpr Duration kTimeout = std::chrono::seconds(5);

  void HandleAdmission(int /*cached_token_count*/) override {
    is_fetching_ = false;
  }
  absl::Status HandleToken(const wire::GeneratedToken& token) override {
    return TokenHandler(on_token_)(token);
  }
  void HandleRefusal(const std::string& /*reason*/) override { HandleLoss(); }
  void HandleFailure(const std::string& /*reason*/) override { HandleLoss(); }
  void HandleLoss() override { link_ = nullptr; }

  OrchestratorLink* link_;  // Null without a session.
  const SessionMoveCause cause_ = SessionMoveCause::kResumption;
  bool is_fetching_ = false;
  const uint64_t session_id_;
  const TokenHandler on_token_;
  const TimePoint deadline_ = TimePoint::min();
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_SESSION_CLIENT_MIGRATION_H_
