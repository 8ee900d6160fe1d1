#include "orchestrator/gateway_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <cmath>
#include <utility>

#include "base/status_macros.h"
#include "protocol/session/conversion.h"

namespace moeserve {
namespace {

// The silence after which a report gets a message of its own. Without sessions,
// it takes the place of the transport's keepalive.
constexpr Duration kReportDelayWithSessions = std::chrono::milliseconds(60);
constexpr Duration kReportDelayWithoutSessions = std::chrono::milliseconds(250);
// Under 2 MiB with 20 logprobs each. A reattached session sends all that it
// has.
constexpr int kMaxTokensPerFrame = 2048;
constexpr int kMaxSessionReportsPerFrame = 16384;
// The progress of a shorter wait is not reported.
constexpr Duration kMinReportedWaitTime = std::chrono::seconds(1);

// Gateways validate requests; this only protects the orchestrator's memory.
absl::Status ValidateRequest(const SequenceRequest& request,
                             const ModelConfig& config) {
  const GenerationRequest& generation = request.generation;
  const SamplingOptions& sampling = generation.sampling;
  const auto is_token = [&](TokenId token) {
    return token >= 0 && token < config.vocabulary_size;
  };
  if (generation.prompt.size() < (generation.prompt_logprob_count ? 2 : 1) ||
      generation.max_tokens < 1 || !generation.needs_model() ||
      generation.prompt.size() + generation.max_tokens >
          config.context_length + generation.is_prompt_only) {
    return absl::InvalidArgumentError(fmt::format(
        "a prompt of {} tokens with max_tokens {} does not fit the context",
        generation.prompt.size(), generation.max_tokens));
  }
  if (!std::ranges::all_of(generation.prompt, is_token) ||
      !std::ranges::all_of(request.known_tokens, is_token)) {
    return absl::InvalidArgumentError("a token id is outside the vocabulary");
  }
  if (!std::isfinite(sampling.temperature) || sampling.temperature < 0 ||
      !(sampling.top_p >= 0 && sampling.top_p <= 1) || sampling.top_k < 0 ||
      !is_token(sampling.top_logprob_count.value_or(0)) ||
      !is_token(generation.prompt_logprob_count.value_or(0))) {
    return absl::InvalidArgumentError("a sampling option is out of range");
  }
  if (!(request.tenant_weight > 0)) {
    return absl::InvalidArgumentError(fmt::format(
        "tenant_weight must be positive; got {}", request.tenant_weight));
  }
  return absl::OkStatus();
}

}  // namespace

GatewayLink::GatewayLink(const Dependencies& dependencies,
                         std::shared_ptr<Connection> connection)
    : dependencies_(dependencies), connection_(std::move(connection)) {}

absl::Status GatewayLink::HandleFrame(const Frame& frame) {
  if (frame.type != MessageType::kSessionCommands) return absl::OkStatus();
  wire::SessionCommands message;
  RETURN_IF_ERROR(ParseMessage(frame, message));
  if (std::exchange(is_idle_, message.is_idle()) != message.is_idle()) {
    connection_->SetSlowKeepalives(is_idle_);
    if (!is_idle_) GetPendingEvents();
  }
  for (const wire::SessionCommand& command : message.commands()) {
    if (command.has_start()) {
      StartSession(command.start());
    } else if (command.has_publish()) {
      const auto session = sessions_.find(command.publish().session_id());
      if (session == sessions_.end()) continue;
      dependencies_.scheduler.PublishPrefix(
          session->second->sequence(), command.publish().output_token_count());
    } else if (command.has_close()) {
      CloseSession(command.close());
    } else if (command.has_set_grammar()) {
      grammars_.ApplyCommand(command.set_grammar());
    }
  }
  return absl::OkStatus();
}

void GatewayLink::CloseSession(const wire::CloseSession& close) {
  auto entry = sessions_.extract(close.session_id());
  if (!entry) return;
  std::unique_ptr<Session>& session = entry.mapped();
  if (!close.is_moving() && !close.should_keep_tokens()) return;
  const std::string request_id = session->request_id();
  if (close.should_keep_tokens()) session->ReleaseSequence();
  if (dependencies_.detached_sessions.Add(std::move(session), Clock::now()) &&
      close.should_keep_tokens()) {
    dependencies_.on_detach({request_id});
  }
}

void GatewayLink::QueueReport(const wire::RoutingReport& report) {
  pending_events_.mutable_routing()->MergeFrom(report);
  queued_report_time_ = Clock::now();
}

void GatewayLink::FlushReports(TimePoint required_time) {
  if (sent_report_time_ > required_time ||
      pending_events_.routing().page_changes().empty()) {
    return;
  }
  sent_report_time_ = queued_report_time_;
  wire::SessionEvents events;
  events.mutable_routing()->Swap(pending_events_.mutable_routing());
  connection_->Send(MessageType::kSessionEvents, events);
}

void GatewayLink::SendReportIfDue(TimePoint now) {
  if (sessions_.empty() && !pending_events_.has_routing()) return;
  Duration delay = sessions_.empty() ? kReportDelayWithoutSessions
                                     : kReportDelayWithSessions;
  if (is_idle_) delay *= kSlowKeepaliveFactor;
  if (now >= last_send_time_ + delay) GetPendingEvents();
}

void GatewayLink::ReportProgress(TimePoint min_arrival_time, TimePoint now) {
  std::erase_if(starting_session_ids_, [&](uint64_t session_id) {
    const auto entry = sessions_.find(session_id);
    if (entry == sessions_.end() || !entry->second->has_sequence()) return true;
    const Sequence& sequence = entry->second->sequence();
    if (sequence.state > Sequence::State::kPrefilling) return true;
    if (sequence.arrival_time >= min_arrival_time &&
        now >= sequence.arrival_time + kMinReportedWaitTime) {
      pending_events_.add_advanced_session_ids(session_id);
    }
    return false;
  });
}

void GatewayLink::SetDraining(bool is_draining) {
  if (std::exchange(is_draining_, is_draining) != is_draining)
    GetPendingEvents();
}

std::vector<std::string> GatewayLink::DetachSessions() {
  std::vector<std::string> request_ids;
  for (auto& [session_id, session] : std::exchange(sessions_, {})) {
    std::string request_id = session->request_id();
    if (dependencies_.detached_sessions.Add(std::move(session), Clock::now())) {
      request_ids.push_back(std::move(request_id));
    }
  }
  return request_ids;
}

void GatewayLink::SendDetachedRequestIds(
    const std::vector<std::string>& request_ids) {
  for (const std::string& request_id : request_ids) {
    const Session& session =
        dependencies_.detached_sessions.GetSession(request_id);
    if (pending_events_.detached_sessions_size() == kMaxSessionReportsPerFrame)
      SendPendingEvents();
    wire::SessionEvents& events = GetPendingEvents();
    wire::DetachedSession& report = *events.add_detached_sessions();
    report.set_request_id(request_id);
    report.set_token_count(session.token_count());
  }
}

void GatewayLink::StartSession(const wire::StartSession& start) {
  GetPendingEvents().set_received_session_id(start.session_id());
  absl::StatusOr<std::unique_ptr<Session>> session = AcquireSession(start);
  if (!session.ok()) {
    return SendRefusal(start.session_id(), start.request_id(),
                       session.status());
  }
  // Attach() can call HandleFailure(), which removes the entry.
  const auto entry =
      sessions_.emplace(start.session_id(), *std::move(session)).first;
  starting_session_ids_.push_back(start.session_id());
  entry->second->Attach(start.known_tokens_size(),
                        MakeReceiver(start.session_id()));
}

void GatewayLink::SendRefusal(uint64_t session_id,
                              const std::string& request_id,
                              const absl::Status& reason) {
  wire::SessionRefused& refused = *GetPendingEvents().add_refused();
  refused.set_session_id(session_id);
  refused.set_reason(std::string(reason.message()));
  spdlog::log(absl::IsInvalidArgument(reason) ? spdlog::level::err
                                              : spdlog::level::debug,
              "refused request_id={}: {}", request_id, refused.reason());
}

void GatewayLink::HandleFailure(uint64_t session_id,
                                const absl::Status& status) {
  const auto session = std::move(sessions_.extract(session_id).mapped());
  if (absl::IsResourceExhausted(status)) {
    return SendRefusal(session_id, session->request_id(), status);
  }
  wire::SessionFailed& failed = *GetPendingEvents().add_failed();
  failed.set_session_id(session_id);
  failed.set_reason(std::string(status.message()));
  spdlog::warn("failed request_id={}: {}", session->request_id(),
               failed.reason());
}

absl::StatusOr<std::unique_ptr<Session>> GatewayLink::AcquireSession(
    const wire::StartSession& start) {
  if (is_draining_) return absl::UnavailableError("orchestrator is draining");
  if (sessions_.contains(start.session_id())) {
    return absl::InvalidArgumentError(
        fmt::format("session_id {} is in use", start.session_id()));
  }
  // Recoveries then arrive no faster than the gateway reads their tokens.
  if (start.reason() != wire::START_REASON_NEW && connection_->IsBacklogged()) {
    return absl::UnavailableError("the gateway has too many unread tokens");
  }
  ASSIGN_OR_RETURN(GenerationRequest generation,
                   grammars_.ConvertRequest(start));
  SequenceRequest request{
      .tenant = start.tenant_id(),
      .tenant_weight = start.tenant_weight(),
      .generation = std::move(generation),
      .known_tokens = {start.known_tokens().begin(),
                       start.known_tokens().end()},
      .billed_token_count = start.billed_token_count(),
      .reason = start.reason(),
      .has_alternative = start.has_alternative(),
      .is_cluster_overloaded = start.is_cluster_overloaded(),
      .wait_time = FromSeconds(start.wait_seconds()),
      .unpaced_token_count = start.unpaced_token_count(),
      .is_tenant_flooding = start.is_tenant_flooding(),
      .group_id = start.group_id(),
      .group_token_count = start.group_token_count(),
      .tenant_stream_fraction = start.tenant_stream_fraction(),
      .publication_time = start.publication_time(),
      .prefix_source = start.prefix_source(),
      .is_fork = start.is_fork() && start.reason() != wire::START_REASON_NEW,
      .fork_count = start.fork_count()};
  if (auto session =
          dependencies_.detached_sessions.Take(start.request_id(), request)) {
    return session;
  }
  if (dependencies_.on_long_gap) {
    request.on_long_gap =
        std::bind_front(dependencies_.on_long_gap, start.request_id());
  }
  RETURN_IF_ERROR(ValidateRequest(request, dependencies_.config));
  return Session::Start(dependencies_.scheduler, dependencies_.tokenizer,
                        start.request_id(), std::move(request));
}

void GatewayLink::SendToken(uint64_t session_id, int position,
                            const SampledToken& token, FinishReason reason) {
  if (token.prompt_logprobs) {
    int prompt_position = -std::ssize(*token.prompt_logprobs);
    for (const SampledToken& entry : *token.prompt_logprobs)
      SendToken(session_id, prompt_position++, entry, FinishReason::kNone);
  }
  if (pending_events_.tokens_size() == kMaxTokensPerFrame) SendPendingEvents();
  wire::GeneratedToken& message = *GetPendingEvents().add_tokens();
  message.set_session_id(session_id);
  message.set_position(position);
  message.set_finish_reason(ConvertToWire(reason));
  SetSampledToken(token, message);
  if (position != 0 || !sessions_.at(session_id)->has_sequence()) return;
  const ExpertSignature& counts =
      sessions_.at(session_id)->sequence().expert_counts;
  message.set_expert_signature(EncodeSignature(counts));
  dependencies_.on_prefill_complete(counts);
}

Session::Receiver GatewayLink::MakeReceiver(uint64_t session_id) {
  return {
      .on_admission =
          [this, session_id](int cached_token_count) {
            wire::SessionAdmitted& admitted =
                *GetPendingEvents().add_admitted();
            admitted.set_session_id(session_id);
            admitted.set_cached_token_count(cached_token_count);
          },
      .on_token = std::bind_front(&GatewayLink::SendToken, this, session_id),
      .on_failure =
          std::bind_front(&GatewayLink::HandleFailure, this, session_id),
      .on_pending_prefix =
          [this](TimePoint required_time) {
            dependencies_.on_pending_prefix(this, required_time);
          }};
}

void GatewayLink::SendPendingEvents() {
  last_send_time_ = Clock::now();
  sent_report_time_ = queued_report_time_;
  connection_->Send(MessageType::kSessionEvents, pending_events_);
  pending_events_.Clear();
}

wire::SessionEvents& GatewayLink::GetPendingEvents() {
  if (std::exchange(is_send_scheduled_, true)) return pending_events_;
  boost::asio::post(dependencies_.event_loop, [weak_self = weak_from_this()] {
    const std::shared_ptr<GatewayLink> self = weak_self.lock();
    if (!self) return;
    *self->pending_events_.mutable_load() = self->dependencies_.get_load();
    self->SendPendingEvents();
    self->is_send_scheduled_ = false;
  });
  return pending_events_;
}

}  // namespace moeserve
