#include "gateway/session_client/generation.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/latency_limits.h"
#include "protocol/session/conversion.h"

namespace moeserve {
namespace {

// Bounds the cost of a refusal when every orchestrator is overloaded.
constexpr size_t kMaxAttemptCount = 3;
// From the previous release; see StartSession.grammar_id.
constexpr std::string_view kGrammarRefusalReason = "has a malformed grammar";
constexpr Duration kRecoveryRetryDelay = std::chrono::milliseconds(200);
// A waiting replay looks this often for an orchestrator with free KV memory.
constexpr Duration kMemoryCheckInterval = std::chrono::milliseconds(500);
// After this wait it moves even if its own reports no lack of memory.
constexpr Duration kMaxReplayWaitTime = std::chrono::seconds(3);
// Unpaced decoding takes time from prefill, so the last second of the tokens
// that the client already has stays paced.
constexpr int kPacedCatchUpTokenCount = 20;
// Its first tokens are unpaced, to overtake and to recover the mean gap.
constexpr int kUnpacedMigrationTokenCount = 20;
// The wait of a stopped session for its settlement. A cancel must free the KV
// memory within 1 s, also in a ledger outage.
constexpr Duration kStoppedSessionLifetime = std::chrono::milliseconds(600);
// A finished session keeps its KV pages for longer than this.
constexpr Duration kMaxForkSourceAge = std::chrono::seconds(1);
// After a fault of the gateway, its links reconnect up to this far apart.
constexpr Duration kReattachTimeout = std::chrono::milliseconds(600);
constexpr Duration kReattachCheckInterval = std::chrono::milliseconds(50);
constexpr const char* kStallMessage =
    "no token was generated within the stall timeout";
constexpr const char* kFailoverLimitMessage =
    "three orchestrators were lost while they computed the same token";

}  // namespace

Generation::Generation(OrchestratorPool& pool, const GenerationOptions& options,
                       Task task, Observer& observer)
    : pool_(pool),
      options_(options),
      task_(std::move(task)),
      observer_(observer),
      prefix_key_(ComputePrefixKey(task_.tenant_id, task_.request->prompt)),
      recovery_deadline_(Clock::now() + options.recovery_timeout),
      stall_deadline_(Clock::now() + options.stall_timeout) {
  if (is_new()) pool_.RecordOfferedPrompt(task_.request->prompt.size());
  if (task_.choices != nullptr) task_.choices->generations.push_back(this);
  StartSession();
}

int Generation::GetReplayTokenCount() const {
  return task_.request->prompt.size() + task_.known_tokens.size();
}

bool Generation::CanMove() const {
  return !is_finished_ &&
         (!is_admitted_ || task_.known_tokens.size() > admission_position_);
}

bool Generation::HasComputedPrompt() const {
  return link_ != nullptr && is_admitted_ && has_kv_memory_ &&
         task_.known_tokens.size() > admission_position_ &&
         (!is_finished_ || Clock::now() < last_token_time_ + kMaxForkSourceAge);
}

OrchestratorLink* Generation::FindForkLink(
    std::span<const std::string> excluded_addresses) const {
  if (task_.choices == nullptr) return nullptr;
  for (const Generation* other : task_.choices->generations) {
    if (!other->HasComputedPrompt()) continue;
    OrchestratorLink& link = *other->link_;
    if (link.IsAvailable(Clock::now()) &&
        std::ranges::count(excluded_addresses, link.address()) == 0 &&
        !(link.LacksMemory(GetReplayTokenCount()) &&
          pool_.HasFreeMemory(GetReplayTokenCount(), {&link.address(), 1}))) {
      return &link;
    }
  }
  return nullptr;
}

void Generation::StartWaitingChoices() {
  task_.choices->leader = nullptr;
  for (Generation* other : task_.choices->generations) {
    if (!other->is_waiting_for_leader_) continue;
    other->tried_addresses_.clear();
    other->recovery_deadline_ = Clock::now() + options_.recovery_timeout;
    other->StartSession();
  }
}

bool Generation::IsOtherChoiceMigrating() const {
  return task_.choices != nullptr &&
         std::ranges::any_of(task_.choices->generations, [](const auto* other) {
           return other->migration_ &&
                  other->migration_->cause() == SessionMoveCause::kVerySlow &&
                  other->migration_->has_session();
         });
}

bool Generation::CanAdoptMigration() const {
  return migration_ &&
         migration_->CanTakeOver(task_.known_tokens.size(), Clock::now());
}

const Generation* Generation::SelectLeader() const {
  for (const Generation* other : task_.choices->generations) {
    if (other->CanAdoptMigration()) return other;
  }
  return this;
}

RoutingRequest Generation::MakeRoutingRequest() const {
  const std::vector<TokenId>& prompt = task_.request->prompt;
  return {.prefix_key = prefix_key_,
          .token_count = GetReplayTokenCount(),
          .prompt = prompt,
          .page_hashes = !IsScoringPrompt()
                             ? ComputePageHashes(task_.tenant_id, prompt)
                             : std::vector<PageHash>(),
          .signature =
              pool_.signatures().PredictSignature(task_.tenant_id, prefix_key_),
          .is_recovery = task_.reason == wire::START_REASON_RECOVERY,
          .is_redirected =
              !tried_addresses_.empty() && pool_.HasCapacity(tried_addresses_),
          .may_move_prefix = may_move_prefix_,
          .id_hash = std::hash<std::string>()(task_.request_id)};
}

bool Generation::HasRemainingAttempt() const {
  return tried_addresses_.size() < kMaxAttemptCount + grammar_refusal_count_;
}

OrchestratorLink* Generation::SelectLink(const RoutingRequest& request) {
  if (!HasRemainingAttempt()) return nullptr;
  return pool_.SelectLink(request, tried_addresses_);
}

wire::StartSession Generation::MakeStartCommand() const {
  wire::StartSession command;
  command.set_request_id(task_.request_id);
  command.set_tenant_id(task_.tenant_id);
  command.set_tenant_weight(task_.tenant_weight);
  command.set_tenant_stream_fraction(pool_.GetStreamFraction(task_.tenant_id));
  *command.mutable_request() =
      ConvertToWire(*task_.request, GrammarEncoding::kOmitted);
  command.mutable_known_tokens()->Add(task_.known_tokens.begin(),
                                      task_.known_tokens.end());
  command.set_billed_token_count(task_.billed_token_count);
  command.set_reason(task_.reason);
  if (is_new()) command.set_fork_count(task_.fork_count);
  command.set_wait_seconds(ToSeconds(Clock::now() - last_token_time_));
  command.set_group_id(task_.group.id);
  command.set_group_token_count(task_.group.token_count);
  // A replay's first token bills nothing new, so no publication follows it.
  command.set_publication_time(
      task_.known_tokens.empty() ? task_.publication_time
                                 : std::min(task_.publication_time,
                                            wire::PUBLICATION_TIME_LAST_TOKEN));
  command.set_is_cluster_overloaded(pool_.overload_detector().IsOverloaded());
  command.set_is_tenant_flooding(task_.is_tenant_flooding);
  command.set_unpaced_token_count(
      std::max(0, task_.client_token_count - kPacedCatchUpTokenCount));
  return command;
}

void Generation::StartSession() {
  is_admitted_ = is_catching_up_ = false;
  // A failed move is no attempt, so the request returns to its prefix.
  if (std::exchange(moved_prefix_token_count_, 0) > 0) {
    may_move_prefix_ = false;
    if (!tried_addresses_.empty()) tried_addresses_.pop_back();
  }
  const Duration remaining_time = GetRecoveryDeadline() - Clock::now();
  link_ = is_new() ? nullptr
                   : pool_.TakeDetachedSession(task_.request_id,
                                               task_.known_tokens.size());
  // A session that has pages elsewhere does not compute the prompt.
  const bool needs_prompt = link_ == nullptr && moved_session_address_.empty();
  if (needs_prompt) link_ = FindForkLink(tried_addresses_);
  const bool is_fork = needs_prompt && link_ != nullptr;
  is_waiting_for_leader_ = false;
  if (task_.choices != nullptr && !is_fork) {
    const Generation*& leader = task_.choices->leader;
    // A recovery must not wait for a choice that waits for capacity.
    if (leader == nullptr ||
        (task_.reason == wire::START_REASON_RECOVERY &&
         leader->task_.reason == wire::START_REASON_CHOICE)) {
      leader = needs_prompt ? SelectLeader() : this;
    }
    is_waiting_for_leader_ = needs_prompt && leader != this;
    if (is_waiting_for_leader_) return timer_.reset();
  }
  RoutingRequest routing_request = MakeRoutingRequest();
  if (link_ == nullptr) link_ = SelectLink(routing_request);
  if (link_ == nullptr) {
    if (!is_new() && remaining_time > Duration::zero()) {
      tried_addresses_.clear();
      return Schedule(kRecoveryRetryDelay, [this] { StartSession(); });
    }
    if (is_new() && !refusal_reason_.empty())
      pool_.overload_detector().RecordRefusal();
    return ScheduleFailure(
        Duration::zero(),
        refusal_reason_.empty()
            ? pool_.DescribeOutage()
            : "the service is overloaded: " + refusal_reason_);
  }
  wire::StartSession command = MakeStartCommand();
  command.set_is_fork(is_fork);
  if (!moved_session_address_.empty()) {
    command.set_prefix_source(moved_session_address_);
  } else if (const OrchestratorLink* source =
                 pool_.FindPrefixSource(routing_request, *link_)) {
    command.set_prefix_source(source->address());
    if (is_new() && std::exchange(routing_request.may_move_prefix, false) &&
        SelectLink(routing_request) != link_) {
      moved_prefix_token_count_ =
          std::min(source->CountCachedTokens(routing_request),
                   routing_request.token_count - 1);
    }
  }
  tried_addresses_.push_back(link_->address());
  command.set_has_alternative(HasRemainingAttempt() &&
                              pool_.HasCapacity(tried_addresses_));
  session_id_ = link_->StartSession(std::move(command), task_.request->grammar,
                                    routing_request, *this);
  // The orchestrator limits the wait of a new request, except within an array.
  if (is_new()) return ScheduleStallCheck();
  replay_start_time_ = Clock::now();
  ScheduleRecoveryCheck(GetProgressCount());
}

void Generation::RecordTokenTime() {
  const TimePoint now = Clock::now();
  const Duration gap = now - std::exchange(last_token_time_, now);
  if (gap > kMaxTokenGap && has_received_token_) RecordLongGap(now - gap, now);
  has_failed_over_ = false;
  if (migration_) migration_->RecordLeadingToken(task_.known_tokens.size());
  if (is_finished_ || (migration_ && !migration_->has_session()))
    migration_.reset();
  if (!std::exchange(has_received_token_, true) || is_finished_) return;
  const StreamPace::Risk risk =
      pace_.RecordGap(gap, FromSeconds(link_->load().gap_limit_seconds()));
  if (risk != StreamPace::Risk::kNone) StartMigration(risk);
}

void Generation::HandleStarvation() {
  if (!is_finished_ && HasComputedPrompt())
    StartMigration(StreamPace::Risk::kMaxGap);
}

void Generation::RecordLongGap(TimePoint start_time, TimePoint now) const {
  if (options_.events == nullptr) return;
  const Duration pause = pool_.pause_meter().GetSilence(start_time, now);
  const Duration silence = link_->silence_meter().GetSilence(start_time, now);
  StreamGapCause cause = StreamGapCause::kOrchestrator;
  if (silence > Duration::zero()) cause = StreamGapCause::kLinkSilence;
  if (has_failed_over_) cause = StreamGapCause::kFailover;
  if (pause > Duration::zero()) cause = StreamGapCause::kGatewayPause;
  options_.events->long_gaps.Record(
      cause,
      "request_id={} position={} gap_ms={:.0f} orchestrator={} "
      "silence_ms={:.0f} pause_ms={:.0f} session_tokens={}",
      task_.request_id, task_.known_tokens.size() - 1,
      ToMilliseconds(now - start_time), link_->address(),
      ToMilliseconds(silence), ToMilliseconds(pause),
      task_.known_tokens.size() - admission_position_);
}

void Generation::RecordMove(SessionMoveCause cause,
                            const OrchestratorLink* source) {
  observer_.HandleFailover();
  if (options_.events == nullptr) return;
  options_.events->session_moves.Record(
      cause,
      "request_id={} position={} orchestrator={} min_gap_fraction={:.2f}",
      task_.request_id, task_.known_tokens.size(),
      source != nullptr ? source->address() : "",
      source != nullptr ? source->load().min_gap_fraction() : 0);
}

// The stream is not stalled, so it is routed and admitted like a new request.
// Near the limit on one gap, all streams of its orchestrator move at once, and
// their pages would take seconds to send. They replay on the shortest queues.
void Generation::StartMigration(StreamPace::Risk risk) {
  const bool is_urgent = risk == StreamPace::Risk::kMaxGap;
  if (migration_ && migration_->has_session() &&
      !(is_urgent && migration_->is_fetching()))
    return;
  const bool should_fetch = !is_urgent && link_->CanSendPages(Clock::now());
  const MovePlan plan{
      .remaining_token_count = task_.request->max_tokens -
                               static_cast<int>(task_.known_tokens.size()),
      .replay_token_count = should_fetch ? 0 : GetReplayTokenCount()};
  OrchestratorLink* link =
      is_urgent ? FindForkLink({&link_->address(), 1}) : nullptr;
  const bool is_fork = link != nullptr && link->pace().gap_fraction() < 1;
  RoutingRequest request = MakeRoutingRequest();
  request.is_recovery = false;
  request.is_urgent_move = is_urgent;
  if (!is_fork) {
    if (is_urgent && IsOtherChoiceMigrating()) return;
    link = pool_.SelectFasterLink(request, plan, *link_);
  }
  if (link == nullptr) return;
  wire::StartSession command = MakeStartCommand();
  command.set_reason(wire::START_REASON_MIGRATION);
  command.set_is_fork(is_fork);
  command.set_has_alternative(true);
  command.clear_group_id();
  if (should_fetch) command.set_prefix_source(link_->address());
  command.set_unpaced_token_count(task_.known_tokens.size() +
                                  kUnpacedMigrationTokenCount);
  migration_.emplace(
      *link, std::move(command), task_.request->grammar, request,
      is_urgent ? SessionMoveCause::kVerySlow : SessionMoveCause::kSlow,
      std::bind_front(&Generation::HandleMigrationToken, this));
}

// Makes the migration's session the current one, in place of any other.
void Generation::AdoptMigration(bool should_keep_session) {
  const bool is_admitted = migration_->is_admitted();
  const auto [link, session_id] = migration_->ReleaseSession(*this);
  if (should_keep_session) {
    KeepStalledSession();
  } else {
    CloseSession();
  }
  link_ = link;
  session_id_ = session_id;
  is_admitted_ = false;
  is_catching_up_ = true;
  pace_.RecordMove();
  if (is_admitted) return HandleAdmission(/*cached_token_count=*/0);
  tried_addresses_ = {link->address()};
  replay_start_time_ = Clock::now();
  ScheduleRecoveryCheck(GetProgressCount());
}

void Generation::KeepStalledSession() {
  migration_.emplace(*std::exchange(link_, nullptr), session_id_,
                     std::bind_front(&Generation::HandleMigrationToken, this));
}

absl::Status Generation::HandleMigrationToken(
    const wire::GeneratedToken& token) {
  if (token.position() < std::ssize(task_.known_tokens))
    return absl::OkStatus();
  RecordMove(migration_->cause(), link_);
  AdoptMigration(/*should_keep_session=*/false);
  return HandleToken(token);
}

void Generation::CloseSession() {
  migration_.reset();
  if (link_ != nullptr)
    std::exchange(link_, nullptr)->CloseSession(session_id_, close_mode_);
}

int Generation::CountBilledPages(int billed_token_count) const {
  if (billed_token_count == 0) return 0;
  return (task_.request->prompt.size() + billed_token_count - 1) /
         kHashedPageTokenCount;
}

void Generation::Stop() {
  if (std::exchange(is_finished_, true)) return;
  is_stopped_ = true;
  is_waiting_for_leader_ = false;
  migration_.reset();
  timer_.reset();
  if (link_ == nullptr || !is_admitted_ ||
      CountBilledPages(task_.known_tokens.size()) <= published_page_count_) {
    return CloseSession();
  }
  Schedule(kStoppedSessionLifetime, [this] { CloseSession(); });
}

void Generation::PublishPrefix(int billed_token_count) {
  if (link_ == nullptr || billed_token_count == 0) return;
  published_page_count_ = CountBilledPages(billed_token_count);
  link_->PublishPrefix(session_id_, billed_token_count - 1);
  if (is_finished_ && billed_token_count >= task_.known_tokens.size()) {
    close_mode_ = OrchestratorLink::CloseMode::kDiscard;
    CloseSession();
  }
}

void Generation::HandleAdmission(int cached_token_count) {
  // The fetch failed, and the tenant must not pay for the move.
  if (moved_prefix_token_count_ > 0 &&
      cached_token_count < moved_prefix_token_count_) {
    CloseSession();
    return StartSession();
  }
  moved_prefix_token_count_ = 0;
  is_admitted_ = true;
  has_kv_memory_ = cached_token_count >= 0;
  is_waiting_for_leader_ = false;
  admission_position_ = task_.known_tokens.size();
  moved_session_address_.clear();
  published_page_count_ = 0;
  prompt_logprobs_.clear();
  tried_addresses_ = {};
  refusal_reason_.clear();
  const size_t token_count = GetRequestTokenCount();
  if (std::exchange(admission_token_count_, token_count) != token_count)
    stall_deadline_ = Clock::now() + options_.stall_timeout;
  ScheduleStallCheck();
  if (std::exchange(task_.reason, wire::START_REASON_RECOVERY) !=
      wire::START_REASON_NEW) {
    if (!has_kv_memory_) return;  // The replay follows.
    return observer_.HandleReplayAdmission(
        std::clamp(cached_token_count, 0, GetReplayTokenCount() - 1));
  }
  pool_.overload_detector().RecordAdmission();
  observer_.HandleAdmission(
      std::clamp<int>(cached_token_count, 0, task_.request->prompt.size() - 1));
}

absl::Status Generation::HandleToken(const wire::GeneratedToken& token) {
  const auto is_in_vocabulary = [this](TokenId id) {
    return id >= 0 && id < options_.vocabulary_size;
  };
  if (is_stopped_) return absl::OkStatus();
  const int64_t expected_position =
      IsScoringPrompt()
          ? std::ssize(prompt_logprobs_) + 1 - std::ssize(task_.request->prompt)
          : std::ssize(task_.known_tokens);
  if (is_catching_up_ && token.position() < expected_position)
    return absl::OkStatus();
  is_catching_up_ = false;
  if (!is_admitted_ || is_finished_ || token.position() != expected_position ||
      !is_in_vocabulary(token.token()) ||
      !std::ranges::all_of(token.top_tokens(), is_in_vocabulary)) {
    return absl::DataLossError(fmt::format(
        "unexpected token {} at position {} after {} tokens; request_id={}",
        token.token(), token.position(), task_.known_tokens.size(),
        task_.request_id));
  }
  SampledToken sampled_token = GetSampledToken(token);
  if (token.position() < 0) {
    prompt_logprobs_.push_back(std::move(sampled_token));
    return absl::OkStatus();
  }
  if (!prompt_logprobs_.empty()) {
    sampled_token.prompt_logprobs = std::make_shared<std::vector<SampledToken>>(
        std::exchange(prompt_logprobs_, {}));
  }
  if (!token.expert_signature().empty()) {
    pool_.signatures().RecordSignature(
        task_.tenant_id, prefix_key_,
        DecodeSignature(token.expert_signature()));
  }
  task_.known_tokens.push_back(token.token());
  if (task_.group.generated_token_count) ++*task_.group.generated_token_count;
  is_finished_ = token.finish_reason() != wire::FINISH_REASON_NONE;
  if (is_finished_) timer_.reset();
  RecordTokenTime();
  if (task_.choices != nullptr && task_.choices->leader == this &&
      has_kv_memory_)
    StartWaitingChoices();
  observer_.HandleToken(std::move(sampled_token), is_finished_);
  return absl::OkStatus();
}

void Generation::HandleProgress() {
  const TimePoint now = Clock::now();
  stall_deadline_ = now + options_.stall_timeout;
  recovery_deadline_ =
      std::max(recovery_deadline_, now + options_.recovery_timeout);
  if (task_.group.generated_token_count) ++*task_.group.generated_token_count;
}

void Generation::HandleRefusal(const std::string& reason) {
  refusal_reason_ = reason;
  if (reason.ends_with(kGrammarRefusalReason)) ++grammar_refusal_count_;
  ReplaceSession(SessionMoveCause::kPreemption);
}

void Generation::HandleFailure(const std::string& reason) {
  const std::string address = std::exchange(link_, nullptr)->address();
  if (is_finished_) return;
  if (failover_limit_.Allows(SessionMoveCause::kFailure,
                             task_.known_tokens.size()) &&
      pool_.HasAvailableLink({&address, 1})) {
    tried_addresses_ = {address};
    return ReplaceSession(SessionMoveCause::kFailure);
  }
  timer_.reset();
  migration_.reset();
  observer_.HandleGenerationFailure(absl::UnavailableError(reason));
}

void Generation::HandleLoss() {
  if (!link_->is_connected())
    return ReplaceSession(SessionMoveCause::kDisconnect);
  ReplaceSession(link_->is_isolated() ? SessionMoveCause::kIsolation
                                      : SessionMoveCause::kDrain);
}

void Generation::ReplaceSession(SessionMoveCause cause, bool is_stalled) {
  const OrchestratorLink* source = link_;
  if (is_admitted_ && link_ != nullptr && link_->is_draining() &&
      link_->CanSendPages(Clock::now())) {
    moved_session_address_ = link_->address();
  }
  if (!is_stalled) link_ = nullptr;
  if (is_finished_) return;
  const size_t position = task_.known_tokens.size();
  const bool is_gateway_at_fault =
      cause == SessionMoveCause::kDisconnect && pool_.IsGatewayAtFault(*source);
  if (is_admitted_) {
    // Sessions can end so soon after their admission that no check runs.
    if (admission_token_count_ == GetRequestTokenCount() &&
        Clock::now() >= stall_deadline_) {
      return Abandon(kStallMessage);
    }
    if (!is_gateway_at_fault && !failover_limit_.Allows(cause, position))
      return Abandon(kFailoverLimitMessage);
    spdlog::debug("failover request_id={} position={}", task_.request_id,
                  position);
    has_failed_over_ = true;
    recovery_deadline_ = Clock::now() + options_.recovery_timeout;
    RecordMove(cause, source);
  }
  if ((is_admitted_ && !is_gateway_at_fault) ||
      cause == SessionMoveCause::kFailure)
    failover_limit_.RecordFailover(cause, position);
  // The logprobs of a prompt come from one session.
  const bool can_keep_session =
      is_stalled && is_admitted_ && !IsScoringPrompt();
  // Fetching the pages is faster than the rest of a migration's replay.
  if (moved_session_address_.empty() && CanAdoptMigration()) {
    if (task_.choices != nullptr && task_.choices->leader == nullptr)
      task_.choices->leader = this;
    return AdoptMigration(can_keep_session);
  }
  if (migration_ && !migration_->is_stalled_session()) migration_.reset();
  if (can_keep_session && !(migration_ && migration_->has_session())) {
    KeepStalledSession();
  } else if (is_stalled) {
    std::exchange(link_, nullptr)->CloseSession(session_id_);
  }
  // An orchestrator detaches only the sessions that have finished their
  // prefill.
  if (is_gateway_at_fault && is_admitted_ && position > admission_position_)
    return WaitForDetachedSession(kReattachTimeout);
  StartSession();
}

// The first link to reconnect would otherwise replay the streams of all others.
void Generation::WaitForDetachedSession(Duration timeout) {
  if (timeout <= Duration::zero() || Clock::now() >= GetRecoveryDeadline() ||
      pool_.FindDetachedSession(task_.request_id, task_.known_tokens.size())) {
    return StartSession();
  }
  if (pool_.HasAvailableLink()) timeout -= kReattachCheckInterval;
  Schedule(kReattachCheckInterval,
           [this, timeout] { WaitForDetachedSession(timeout); });
}

// A paused machine usually continues before a replay would. At the limit of
// failovers, the stream waits for that or for the connection's timeout.
void Generation::HandleStall() {
  if (is_finished_ ||
      (is_admitted_ && !failover_limit_.Allows(SessionMoveCause::kSilence,
                                               task_.known_tokens.size()))) {
    return;
  }
  ReplaceSession(SessionMoveCause::kSilence, /*is_stalled=*/true);
}

void Generation::Abandon(std::string message) {
  CloseSession();
  ScheduleFailure(Duration::zero(), std::move(message));
}

size_t Generation::GetRequestTokenCount() const {
  return task_.group.generated_token_count ? *task_.group.generated_token_count
                                           : task_.known_tokens.size();
}

// A prompt that is not admitted may be waiting for the others of its array.
size_t Generation::GetProgressCount() const {
  return is_admitted_ ? task_.known_tokens.size() : GetRequestTokenCount();
}

// The stall timeout bounds the extension if outages follow each other.
TimePoint Generation::GetRecoveryDeadline() const {
  return std::clamp(pool_.GetMinRecoveryDeadline(options_.recovery_timeout),
                    recovery_deadline_,
                    recovery_deadline_ + options_.stall_timeout);
}

bool Generation::ShouldMoveReplay() const {
  const std::span<const std::string> own_address(&link_->address(), 1);
  // A new choice would wait on any other full orchestrator too.
  const bool has_waited_too_long =
      Clock::now() >= replay_start_time_ + kMaxReplayWaitTime &&
      (task_.reason != wire::START_REASON_CHOICE ||
       pool_.HasCapacity(own_address));
  return (link_->LacksMemory(GetReplayTokenCount()) || has_waited_too_long) &&
         pool_.HasFreeMemory(GetReplayTokenCount(), own_address);
}

void Generation::ScheduleRecoveryCheck(size_t token_count) {
  const Duration delay =
      std::min(kMemoryCheckInterval, GetRecoveryDeadline() - Clock::now());
  Schedule(delay, [this, token_count] {
    if (link_->IsStartQueued(session_id_)) HandleProgress();
    // The wait queue for KV memory serves every replay in turn.
    if (link_->LacksMemory(GetReplayTokenCount())) {
      recovery_deadline_ =
          std::max(recovery_deadline_,
                   std::min(Clock::now() + options_.recovery_timeout,
                            last_token_time_ + options_.stall_timeout));
    }
    const bool should_move = ShouldMoveReplay();
    const bool is_overdue = Clock::now() >= GetRecoveryDeadline();
    if (!should_move && !is_overdue) return ScheduleRecoveryCheck(token_count);
    if (GetProgressCount() != token_count) {
      recovery_deadline_ = Clock::now() + options_.recovery_timeout;
    } else if (is_overdue) {
      return ScheduleFailure(
          Duration::zero(),
          "no orchestrator admitted the request within the recovery timeout");
    }
    if (!should_move) return ScheduleRecoveryCheck(GetProgressCount());
    tried_addresses_ = {link_->address()};
    CloseSession();
    StartSession();
  });
}

void Generation::ScheduleStallCheck() {
  // Comparing counts twice per timeout keeps timers off the path of a token.
  const Duration delay =
      std::min(options_.stall_timeout / 2, stall_deadline_ - Clock::now());
  Schedule(delay, [this, token_count = GetProgressCount()] {
    if (GetProgressCount() > token_count) {
      stall_deadline_ = Clock::now() + options_.stall_timeout;
    } else if (Clock::now() >= stall_deadline_) {
      return ScheduleFailure(Duration::zero(), kStallMessage);
    }
    ScheduleStallCheck();
  });
}

void Generation::ScheduleFailure(Duration delay, std::string message) {
  Schedule(delay, [this, message = std::move(message)] {
    CloseSession();
    observer_.HandleGenerationFailure(absl::UnavailableError(message));
  });
}

void Generation::Schedule(Duration delay, std::function<void()> action) {
  timer_ = std::make_shared<Timer>(pool_.event_loop(), delay);
  timer_->async_wait(
      [timer = std::weak_ptr(timer_),
       action = std::move(action)](boost::system::error_code /*error*/) {
        if (!timer.expired()) action();
      });
}

}  // namespace moeserve
