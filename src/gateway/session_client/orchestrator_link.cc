#include "gateway/session_client/orchestrator_link.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <utility>
#include <vector>

#include "base/status_macros.h"
#include "model/grammar/grammar.h"
#include "protocol/session/limits.h"

namespace moeserve {
namespace {

// A frame is sent once it reaches either, far below kMaxFramePayloadSize.
constexpr int kMaxCommandsPerFrame = 128;
constexpr size_t kMaxStartBytesPerFrame = size_t{256} << 10;
// Bounds the unacknowledged starts, and so the delay of any other message and
// the work of one turn of the orchestrator's event loop.
constexpr size_t kStartWindowSize = size_t{1} << 20;
constexpr Duration kFailedLinkPenalty = std::chrono::seconds(3);
constexpr Duration kIdleDelay = std::chrono::seconds(1);
// Most slowdowns to a shorter pass end before the replays would, so there each
// stream waits for its own late gaps.
constexpr Duration kMinUrgentPassTime = kMaxTokenGap * 3 / 5;

}  // namespace

OrchestratorLink::OrchestratorLink(boost::asio::io_context& event_loop,
                                   const Endpoint& endpoint,
                                   const ConnectionOptions& options,
                                   FrameHandler on_other_frame)
    : event_loop_(event_loop),
      on_other_frame_(std::move(on_other_frame)),
      address_(endpoint.ToString()),
      address_hash_(XXH3_64bits(address_.data(), address_.size())),
      max_silence_(options.liveness_timeout * 2 / 3),
      answer_timeout_(options.liveness_timeout * 2),
      stall_timeout_(options.liveness_timeout * 2 / 5),
      client_(
          event_loop, endpoint, options,
          {.on_frame = std::bind_front(&OrchestratorLink::HandleFrame, this),
           .on_close = [this](Connection&, const absl::Status& reason) {
             HandleClose(reason);
           }}) {}

bool OrchestratorLink::HasRecentMessage(TimePoint now) const {
  const Connection* connection = client_.GetConnection();
  if (connection == nullptr) return false;
  const TimePoint receive_time = connection->last_receive_time();
  const bool was_idle = is_idle_ || receive_time < activation_time_;
  return now - receive_time <=
         (was_idle ? kSlowKeepaliveFactor : 1) * max_silence_;
}

bool OrchestratorLink::IsAvailable(TimePoint now) const {
  return HasRecentMessage(now) && view_.has_load() && !is_draining();
}

bool OrchestratorLink::CanSendPages(TimePoint now) const {
  return HasRecentMessage(now) && view_.has_load() && !IsSilent() &&
         !is_isolated();
}

OrchestratorCandidate OrchestratorLink::MakeCandidate(
    const RoutingRequest& request) const {
  OrchestratorCandidate candidate =
      view_.MakeCandidate(request, sessions_.size());
  candidate.address_hash = address_hash_;
  candidate.is_starved = pace_.is_starved();
  candidate.starvation_penalty = pace_.GetStarvationPenalty();
  if (candidate.session_count == 0)
    candidate.report_weight = pace_.GetReportWeight();
  candidate.can_send_pages =
      candidate.cached_token_count > 0 && CanSendPages(Clock::now());
  return candidate;
}

uint64_t OrchestratorLink::StartSession(wire::StartSession command,
                                        std::shared_ptr<const Grammar> grammar,
                                        const RoutingRequest& request,
                                        SessionObserver& observer) {
  const uint64_t session_id = next_session_id_++;
  view_.RecordStart(session_id, request);
  sessions_.emplace(session_id, Session{&observer});
  command.set_session_id(session_id);
  start_queue_.Push({std::move(command), std::move(grammar), Clock::now()});
  SendQueuedStarts();
  return session_id;
}

void OrchestratorLink::SendQueuedStarts() {
  while (sent_offset_ - acknowledged_offset_ < kStartWindowSize) {
    std::optional<StartQueue::Entry> entry = start_queue_.Pop();
    if (!entry) return;
    wire::StartSession& command = entry->command;
    const uint64_t session_id = command.session_id();
    if (entry->grammar) {
      auto& grammar = sessions_.at(session_id).grammar;
      grammar = SendGrammar(std::move(entry->grammar));
      command.set_grammar_id(grammar->id);
    }
    command.set_wait_seconds(command.wait_seconds() +
                             ToSeconds(Clock::now() - entry->arrival_time));
    const size_t byte_count = command.ByteSizeLong();
    *AddCommand().mutable_start() = std::move(command);
    CountStartBytes(byte_count);
    unacknowledged_starts_.push_back({session_id, sent_offset_});
  }
}

std::shared_ptr<const OrchestratorLink::SentGrammar>
OrchestratorLink::SendGrammar(std::shared_ptr<const Grammar> grammar) {
  std::shared_ptr<const SentGrammar>& sent = grammars_[grammar.get()];
  if (sent) return sent;
  wire::SetGrammar& command = *AddCommand().mutable_set_grammar();
  command.set_grammar_id(next_grammar_id_);
  command.set_grammar(grammar->bytes());
  CountStartBytes(grammar->bytes().size());
  sent = std::make_shared<SentGrammar>(
      SentGrammar{next_grammar_id_++, std::move(grammar)});
  return sent;
}

void OrchestratorLink::ReleaseUnusedGrammars() {
  std::erase_if(grammars_, [this](const auto& item) {
    if (item.second.use_count() > 1) return false;
    AddCommand().mutable_set_grammar()->set_grammar_id(item.second->id);
    return true;
  });
}

void OrchestratorLink::CountStartBytes(size_t byte_count) {
  start_byte_count_ += byte_count;
  sent_offset_ += byte_count;
}

void OrchestratorLink::AcknowledgeStarts(uint64_t last_session_id) {
  const auto last = std::ranges::find(unacknowledged_starts_, last_session_id,
                                      &SentStart::session_id);
  if (last == unacknowledged_starts_.end()) return;
  acknowledged_offset_ = last->end_offset;
  for (auto start = unacknowledged_starts_.begin(); start <= last; ++start) {
    const auto entry = sessions_.find(start->session_id);
    if (entry != sessions_.end()) entry->second.is_acknowledged = true;
  }
  unacknowledged_starts_.erase(unacknowledged_starts_.begin(), last + 1);
  SendQueuedStarts();
}

void OrchestratorLink::PublishPrefix(uint64_t session_id,
                                     int output_token_count) {
  wire::PublishPrefix& command = *AddCommand().mutable_publish();
  command.set_session_id(session_id);
  command.set_output_token_count(output_token_count);
}

void OrchestratorLink::CloseSession(uint64_t session_id, CloseMode mode) {
  sessions_.erase(session_id);
  if (start_queue_.Remove(session_id)) return;
  wire::CloseSession& command = *AddCommand().mutable_close();
  command.set_session_id(session_id);
  command.set_is_moving(mode == CloseMode::kKeepPages);
  command.set_should_keep_tokens(mode == CloseMode::kKeepTokens);
}

void OrchestratorLink::EvictSessions(size_t count, bool keeps_acknowledged) {
  const bool is_moving = CanSendPages(Clock::now());
  // A copy, because observers close and start sessions.
  std::vector<uint64_t> session_ids;
  for (const auto& [session_id, session] : sessions_) {
    if (session_ids.size() == count) break;
    if (keeps_acknowledged && session.is_acknowledged) continue;
    if (!is_moving || session.observer->CanMove())
      session_ids.push_back(session_id);
  }
  SortByReplayLength(session_ids);
  for (const uint64_t session_id : session_ids) {
    if (SessionObserver* observer = FindSession(session_id)) {
      CloseSession(session_id,
                   is_moving ? CloseMode::kKeepPages : CloseMode::kDiscard);
      observer->HandleLoss();
    }
  }
}

// Longest processing time first: the longest replays get the shortest queues.
void OrchestratorLink::SortByReplayLength(
    std::vector<uint64_t>& session_ids) const {
  std::ranges::stable_sort(session_ids, std::greater(), [this](uint64_t id) {
    return FindSession(id)->GetReplayTokenCount();
  });
}

std::vector<uint64_t> OrchestratorLink::ListSessionsByReplayLength() const {
  std::vector<uint64_t> session_ids;
  session_ids.reserve(sessions_.size());
  for (const auto& [session_id, session] : sessions_)
    session_ids.push_back(session_id);
  SortByReplayLength(session_ids);
  return session_ids;
}

// Shortest first, which completes the most replays before a long gap.
void OrchestratorLink::ReportStarvation() {
  if (!pace_.is_starved() || pace_.gap_fraction() * load().gap_limit_seconds() <
                                 ToSeconds(kMinUrgentPassTime))
    return;
  std::vector<uint64_t> session_ids = ListSessionsByReplayLength();
  std::ranges::reverse(session_ids);
  for (const uint64_t session_id : session_ids) {
    if (SessionObserver* observer = FindSession(session_id))
      observer->HandleStarvation();
  }
}

std::optional<int> OrchestratorLink::FindDetachedSession(
    const std::string& request_id, int position) const {
  const auto entry = detached_sessions_.find(request_id);
  if (entry == detached_sessions_.end()) return std::nullopt;
  const int token_count = entry->second.token_count;
  if (token_count < position) return std::nullopt;
  return token_count;
}

void OrchestratorLink::ExpireDetachedSessions(TimePoint now) {
  absl::erase_if(detached_sessions_, [now](const auto& entry) {
    return now - entry.second.report_time > kDetachedTokenLifetime;
  });
}

bool OrchestratorLink::IsSuspected(TimePoint now) const {
  return IsSilent() || is_isolated() ||
         (failure_time_ && now - *failure_time_ < kFailedLinkPenalty);
}

bool OrchestratorLink::HasRecovered() const {
  const Connection* connection = client_.GetConnection();
  return !IsSilent() && !is_isolated() && connection != nullptr &&
         failure_time_ && connection->last_receive_time() > *failure_time_;
}

// After a fault, retransmissions restore one link before the others. Frames
// that were under way at its start arrive within the margin.
bool OrchestratorLink::HasWorkedDuringSilenceOf(
    const OrchestratorLink& other) const {
  return receive_age_ + stall_timeout_ / 3 <= other.silence_ &&
         uninterrupted_time_.value_or(Duration::max()) >= other.silence_;
}

void OrchestratorLink::UpdateReceiveAge(Duration interval) {
  if (uninterrupted_time_) *uninterrupted_time_ += interval;
  const Connection* connection = client_.GetConnection();
  if (connection != nullptr &&
      connection->last_receive_time() != last_receive_time_) {
    // A link without sessions has only keepalives.
    const Duration max_age = stall_timeout_ / (sessions_.empty() ? 1 : 2);
    if (receive_age_ > max_age && last_receive_time_ != TimePoint())
      uninterrupted_time_ = Duration::zero();
    last_receive_time_ = connection->last_receive_time();
    receive_age_ = Duration::zero();
  }
  receive_age_ += interval;
}

void OrchestratorLink::HandleSilence(bool is_peer_at_fault) {
  const bool is_stalled = is_peer_at_fault && silence_ >= stall_timeout_;
  if (is_stalled) {
    if (!std::exchange(is_stall_logged_, true)) {
      spdlog::warn("orchestrator {} with {} sessions was silent for {} ms",
                   address_, sessions_.size(), ToMilliseconds(silence_));
    }
    for (const uint64_t session_id : ListSessionsByReplayLength()) {
      if (SessionObserver* observer = FindSession(session_id))
        observer->HandleStall();
    }
  }
  EvictSessions(sessions_.size(), /*keeps_acknowledged=*/true);
  if (is_stalled || sessions_.empty()) failure_time_ = Clock::now();
}

void OrchestratorLink::CheckResponsiveness(Duration interval) {
  UpdateReceiveAge(interval);
  Connection* connection = client_.GetConnection();
  const bool expects_messages =
      view_.has_routing_reports() && !sessions_.empty();
  silence_ = expects_messages ? silence_ + interval : Duration::zero();
  if (connection == nullptr || acknowledged_offset_ >= awaited_offset_) {
    awaited_offset_ =
        std::min(sent_offset_, acknowledged_offset_ + kMaxStartBytesPerFrame);
    answer_delay_ = Duration::zero();
  } else if ((answer_delay_ += interval) >= answer_timeout_) {
    connection->Close(absl::DeadlineExceededError(
        fmt::format("a session was not acknowledged within {} ms",
                    ToMilliseconds(answer_timeout_))));
  }
}

void OrchestratorLink::UpdateIdleState(bool is_foreign, Duration interval) {
  const bool is_unused = is_foreign && sessions_.empty() && view_.has_load();
  unused_time_ = is_unused ? unused_time_ + interval : Duration::zero();
  SetIdle(unused_time_ >= kIdleDelay);
}

void OrchestratorLink::SetIdle(bool is_idle) {
  Connection* connection = client_.GetConnection();
  if (std::exchange(is_idle_, is_idle) == is_idle || connection == nullptr)
    return;
  if (!is_idle) activation_time_ = Clock::now();
  connection->SetSlowKeepalives(is_idle);
  wire::SessionCommands message;
  message.set_is_idle(is_idle);
  connection->Send(MessageType::kSessionCommands, message);
}

wire::SessionCommand& OrchestratorLink::AddCommand() {
  unused_time_ = Duration::zero();
  SetIdle(false);
  if (commands_.commands_size() == kMaxCommandsPerFrame ||
      start_byte_count_ >= kMaxStartBytesPerFrame) {
    FlushCommands();
  }
  if (commands_.commands().empty()) {
    start_byte_count_ = 0;
    boost::asio::post(event_loop_, [weak_self = weak_from_this()] {
      if (const auto self = weak_self.lock()) self->FlushCommands();
    });
  }
  return *commands_.add_commands();
}

void OrchestratorLink::FlushCommands() {
  Connection* connection = client_.GetConnection();
  if (connection != nullptr && !commands_.commands().empty()) {
    connection->Send(MessageType::kSessionCommands, commands_);
  }
  commands_.Clear();
}

SessionObserver* OrchestratorLink::FindSession(uint64_t session_id) const {
  const auto entry = sessions_.find(session_id);
  return entry == sessions_.end() ? nullptr : entry->second.observer;
}

SessionObserver* OrchestratorLink::RemoveSession(uint64_t session_id) {
  SessionObserver* observer = FindSession(session_id);
  sessions_.erase(session_id);
  return observer;
}

absl::Status OrchestratorLink::HandleFrame(Connection& connection,
                                           const Frame& frame) {
  if (frame.type != MessageType::kSessionEvents)
    return on_other_frame_ ? on_other_frame_(connection, frame)
                           : absl::OkStatus();
  RETURN_IF_ERROR(ParseMessage(frame, events_));
  silence_meter_.RecordEvent(Clock::now());
  silence_ = Duration::zero();
  is_stall_logged_ = false;
  if (events_.received_session_id() != 0)
    AcknowledgeStarts(events_.received_session_id());
  // The view also counts the starts that were closed before they were sent.
  if (unacknowledged_starts_.empty())
    events_.set_received_session_id(next_session_id_ - 1);
  view_.ApplyEvents(events_, sessions_.size());
  for (const wire::SessionAdmitted& event : events_.admitted()) {
    if (SessionObserver* observer = FindSession(event.session_id())) {
      observer->HandleAdmission(event.cached_token_count());
    }
  }
  for (const wire::GeneratedToken& event : events_.tokens()) {
    if (SessionObserver* observer = FindSession(event.session_id())) {
      RETURN_IF_ERROR(observer->HandleToken(event));
    }
  }
  for (const uint64_t session_id : events_.advanced_session_ids()) {
    if (SessionObserver* observer = FindSession(session_id))
      observer->HandleProgress();
  }
  // A session can be preempted in the frame that has its last token.
  for (const wire::SessionRefused& event : events_.refused()) {
    if (SessionObserver* observer = RemoveSession(event.session_id())) {
      observer->HandleRefusal(event.reason());
    }
  }
  for (const wire::SessionFailed& event : events_.failed()) {
    if (SessionObserver* observer = RemoveSession(event.session_id())) {
      observer->HandleFailure(event.reason());
    }
  }
  for (const wire::DetachedSession& session : events_.detached_sessions()) {
    detached_sessions_[session.request_id()] = {
        .report_time = Clock::now(), .token_count = session.token_count()};
  }
  return absl::OkStatus();
}

void OrchestratorLink::HandleClose(const absl::Status& reason) {
  if (!sessions_.empty()) {
    spdlog::warn("lost orchestrator {} with {} sessions: {}", address_,
                 sessions_.size(), reason.ToString());
  }
  if (!is_draining()) failure_time_ = Clock::now();
  view_ = {};
  is_idle_ = false;
  detached_sessions_.clear();
  unacknowledged_starts_.clear();
  acknowledged_offset_ = sent_offset_;
  EvictSessions(sessions_.size());
  start_queue_ = {};
  grammars_.clear();
  commands_.Clear();
}

}  // namespace moeserve
