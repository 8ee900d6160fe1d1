#ifndef MOESERVE_GATEWAY_SESSION_CLIENT_GENERATION_H_
#define MOESERVE_GATEWAY_SESSION_CLIENT_GENERATION_H_

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/timer.h"
#include "gateway/session_client/migration.h"
#include "gateway/session_client/orchestrator_pool.h"
#include "gateway/session_client/stream_events.h"
#include "gateway/session_client/stream_pace.h"
#include "model/generation_request.h"

namespace moeserve {

struct GenerationOptions {
  int vocabulary_size = 0;
  // For an orchestrator to admit a new request, or to take over an old one.
  Duration recovery_timeout = std::chrono::seconds(20);
  // Without a token or a report of progress from a connected orchestrator.
  Duration stall_timeout = std::chrono::seconds(120);
  StreamEvents* events = nullptr;  // Optional.
};

// The prompts of one HTTP request that has several; see wire::StartSession.
struct PromptGroup {
  uint64_t id = 0;
  int token_count = 0;
  // Shared by the prompts' generations, and null without a group. A report of
  // progress counts as a token.
  std::shared_ptr<size_t> generated_token_count;
};

class Generation;

// The generations of the choices of one prompt, which must be stopped and
// destroyed together. Whenever they need new sessions, one computes the prompt,
// and the others fork from it after its first token.
struct ChoiceGroup {
  std::vector<Generation*> generations;
  const Generation* leader = nullptr;  // While it computes the prompt.
};

// Produces the tokens of one prompt, each exactly once and in order, from as
// many sessions as it takes. Destroying it stops the work.
class Generation : private SessionObserver {
 public:
  // Its methods never run inside a method of the generation, and may destroy
  // the generation.
  class Observer {
   public:
    virtual ~Observer() = default;
    // Runs once, before the first token, if the task is a new request.
    virtual void HandleAdmission(int cached_token_count) = 0;
    // Runs for every other admission. Must not destroy the generation.
    virtual void HandleReplayAdmission(int /*cached_token_count*/) {}
    virtual void HandleToken(SampledToken token, bool is_last) = 0;
    // Nothing follows. `error` is retryable.
    virtual void HandleGenerationFailure(const absl::Status& error) = 0;
    virtual void HandleFailover() = 0;  // Must not destroy the generation.
  };

  struct Task {
    std::string request_id;
    int64_t tenant_id = 0;
    double tenant_weight = 1;
    const GenerationRequest* request = nullptr;  // Outlives the generation.
    // Output tokens that need not be generated. Without the last token.
    std::vector<TokenId> known_tokens;
    int billed_token_count = 0;  // As in wire::StartSession.
    wire::StartReason reason = wire::START_REASON_NEW;  // Not a migration.
    // The client already has this many tokens, which may exceed the known ones.
    int client_token_count = 0;
    bool is_tenant_flooding = false;  // As in wire::StartSession.
    PromptGroup group;
    wire::PublicationTime publication_time{};
    int fork_count = 0;              // As in wire::StartSession.
    ChoiceGroup* choices = nullptr;  // Optional. Outlives the generation.
  };

  // `pool`, `options` and `observer` must outlive the generation.
  Generation(OrchestratorPool& pool, const GenerationOptions& options,
             Task task, Observer& observer);
  Generation(const Generation&) = delete;
  Generation& operator=(const Generation&) = delete;
  ~Generation() override { CloseSession(); }

  // Lets the positions behind the first `billed_token_count` output tokens
  // enter the prefix cache. A finished session is kept until all are billed.
  void PublishPrefix(int billed_token_count);

  // Calls the observer no more. An unfinished session with pages that may yet
  // be billed stays open briefly, for PublishPrefix().
  void Stop();

  // Makes the orchestrator keep the tokens for a resume when the session
  // closes, unless all are billed by then.
  void KeepTokens() { close_mode_ = OrchestratorLink::CloseMode::kKeepTokens; }

  // Returns the last report of the session's orchestrator, or null without one.
  const wire::OrchestratorLoad* GetOrchestratorLoad() const {
    return link_ != nullptr ? &link_->load() : nullptr;
  }

 private:
  bool IsScoringPrompt() const {
    return task_.request->prompt_logprob_count && task_.known_tokens.empty();
  }
  bool is_new() const { return task_.reason == wire::START_REASON_NEW; }
  bool HasComputedPrompt() const;
  // Returns the usable link of another choice that has computed the prompt.
  OrchestratorLink* FindForkLink(
      std::span<const std::string> excluded_addresses) const;
  void StartWaitingChoices();
  bool IsOtherChoiceMigrating() const;
  bool CanAdoptMigration() const;
  // Returns a choice that can adopt its migration, or else this one.
  const Generation* SelectLeader() const;
  RoutingRequest MakeRoutingRequest() const;
  bool HasRemainingAttempt() const;
  OrchestratorLink* SelectLink(const RoutingRequest& request);
  wire::StartSession MakeStartCommand() const;
  void StartSession();
  void StartMigration(StreamPace::Risk risk);
  void KeepStalledSession();
  void AdoptMigration(bool should_keep_session);
  absl::Status HandleMigrationToken(const wire::GeneratedToken& token);
  void RecordTokenTime();
  void RecordLongGap(TimePoint start_time, TimePoint now) const;
  // `source` is the link that the stream leaves, or null.
  void RecordMove(SessionMoveCause cause, const OrchestratorLink* source);
  // With `is_stalled`, the session stays open in case it continues first.
  void ReplaceSession(SessionMoveCause cause, bool is_stalled = false);
  // Starts the next session once an orchestrator reports the detached one, or
  // links have been available for `timeout`.
  void WaitForDetachedSession(Duration timeout);
  int CountBilledPages(int billed_token_count) const;
  void CloseSession();
  // Closes the sessions, and reports the failure in a later event.
  void Abandon(std::string message);
  void ScheduleFailure(Duration delay, std::string message);
  size_t GetRequestTokenCount() const;  // Of all prompts of an array.
  size_t GetProgressCount() const;
  TimePoint GetRecoveryDeadline() const;
  bool ShouldMoveReplay() const;
  // `token_count` is GetProgressCount() at the start of the timeout.
  void ScheduleRecoveryCheck(size_t token_count);
  void ScheduleStallCheck();
  void Schedule(Duration delay, std::function<void()> action);

  void HandleAdmission(int cached_token_count) override;
  absl::Status HandleToken(const wire::GeneratedToken& token) override;
  void HandleProgress() override;
  void HandleRefusal(const std::string& reason) override;
  void HandleFailure(const std::string& reason) override;
  void HandleLoss() override;
  void HandleStall() override;
  void HandleStarvation() override;
  int GetReplayTokenCount() const final;
  bool CanMove() const override;

  OrchestratorPool& pool_;
  const GenerationOptions& options_;
  Task task_;  // `known_tokens` grows; the admission sets `reason`.
  Observer& observer_;
  const uint64_t prefix_key_;
  const TenantStreams::Entry stream_entry_{pool_.tenant_streams(),
                                           task_.tenant_id};

  OrchestratorLink* link_ = nullptr;  // Null without a session.
  uint64_t session_id_ = 0;
  bool is_admitted_ = false;       // The current session.
  size_t admission_position_ = 0;  // Its count of known tokens.
  // It was a migration, and may repeat known tokens.
  bool is_catching_up_ = false;
  bool has_kv_memory_ = false;  // False if it only sends its kept tokens.
  bool is_waiting_for_leader_ = false;  // Without a session and a timer.
  // The orchestrator that keeps the pages of the last admitted session.
  std::string moved_session_address_;
  // The tokens that the current session must fetch, if it left its cached
  // prefix only because a fetch costs the tenant nothing. Otherwise zero.
  int moved_prefix_token_count_ = 0;
  bool may_move_prefix_ = true;  // False after a move has failed.
  bool is_finished_ = false;     // By the last token, or by Stop().
  bool is_stopped_ = false;
  OrchestratorLink::CloseMode close_mode_{};
  int published_page_count_ = 0;

  StreamPace pace_;
  bool has_received_token_ = false;
  bool has_failed_over_ = false;               // Since the last token.
  std::vector<SampledToken> prompt_logprobs_;  // Until the first token.
  std::optional<Migration> migration_;

  std::vector<std::string> tried_addresses_;
  size_t grammar_refusal_count_ = 0;  // These are no sign of an overload.
  std::string refusal_reason_;
  FailoverLimit failover_limit_;
  TimePoint last_token_time_ = Clock::now();  // At first, the creation.
  TimePoint replay_start_time_;               // Of the current session.
  TimePoint recovery_deadline_;
  TimePoint stall_deadline_;
  // GetRequestTokenCount() at the last admission. The next one restarts the
  // stall timeout only if that has changed.
  std::optional<size_t> admission_token_count_;
  // Shared, so that a handler that is already queued can detect destruction.
  std::shared_ptr<Timer> timer_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_SESSION_CLIENT_GENERATION_H_
