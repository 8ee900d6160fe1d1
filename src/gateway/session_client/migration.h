#ifndef MOESERVE_GATEWAY_SESSION_CLIENT_MIGRATION_H_
#define MOESERVE_GATEWAY_SESSION_CLIENT_MIGRATION_H_

#include <cstdint>
#include <functional>
#include <limits>
#include <optional>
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
            std::shared_ptr<const Grammar> grammar,
            const RoutingRequest& request, SessionMoveCause cause,
            TokenHandler on_token);
  // Takes over a stalled session.
  Migration(OrchestratorLink& link, uint64_t session_id, TokenHandler on_token);
  Migration(const Migration&) = delete;
  Migration& operator=(const Migration&) = delete;
  ~Migration() override { CloseSession(); }

  // Passes the session's later events to `observer`, which must close it.
  // Returns its link and id. Requires has_session().
  std::pair<OrchestratorLink*, uint64_t> ReleaseSession(
      SessionObserver& observer);

  // Records that the first session has reached `token_count` tokens. That ends
  // a stalled session, and one that decodes without gaining on the first. A
  // prefill may take any time.
  void RecordLeadingToken(int token_count);

  // Returns whether the session can replace a first one that has stopped at
  // `token_count` tokens, sooner than a new replay could.
  bool CanTakeOver(int token_count, TimePoint now) const;

  SessionMoveCause cause() const { return cause_; }
  bool is_stalled_session() const {
    return cause_ == SessionMoveCause::kResumption;
  }
  bool has_session() const { return link_ != nullptr; }
  bool is_admitted() const { return is_admitted_; }
  // Whether the session may still be waiting for KV pages.
  bool is_fetching() const { return has_prefix_source_ && !is_admitted_; }

 private:
  void CloseSession();

  void HandleAdmission(int /*cached_token_count*/) override {
    is_admitted_ = true;
  }
  absl::Status HandleToken(const wire::GeneratedToken& token) override;
  void HandleRefusal(const std::string& /*reason*/) override { HandleLoss(); }
  void HandleFailure(const std::string& /*reason*/) override { HandleLoss(); }
  void HandleLoss() override { link_ = nullptr; }
  void HandleStall() override;

  OrchestratorLink* link_;  // Null without a session.
  const SessionMoveCause cause_ = SessionMoveCause::kResumption;
  const bool has_prefix_source_ = false;
  const int start_token_count_ = 0;  // The known tokens in its command.
  bool is_admitted_ = false;
  const uint64_t session_id_;
  const TokenHandler on_token_;
  std::optional<int> position_;                    // Of its last token.
  int min_lag_ = std::numeric_limits<int>::max();  // In tokens.
  int min_lag_token_count_ = 0;  // Of the first session, at that lag.
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_SESSION_CLIENT_MIGRATION_H_
