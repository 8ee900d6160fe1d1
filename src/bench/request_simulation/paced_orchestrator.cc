#include "bench/request_simulation/paced_orchestrator.h"

#include <algorithm>
#include <utility>

#include "base/status_macros.h"
#include "bench/request_simulation/reference_model.h"
#include "protocol/session/conversion.h"

namespace moeserve::request_simulation {
namespace {

void SendEvents(Connection& connection, wire::SessionEvents& events) {
  events.mutable_load()->set_thread_count(1);
  connection.Send(MessageType::kSessionEvents, events);
}

}  // namespace

PacedOrchestrator::PacedOrchestrator(Environment& environment,
                                     const Scenario& scenario,
                                     simulation::Process& process,
                                     PublicationCallback on_publication)
    : environment_(environment),
      scenario_(scenario),
      process_(process),
      on_publication_(std::move(on_publication)) {
  ConnectionHandlers handlers{
      .on_open =
          [this](Connection& connection) {
            links_.push_back({&connection});
            wire::SessionEvents events;
            SendEvents(connection, events);
          },
      .on_frame = std::bind_front(&PacedOrchestrator::HandleFrame, this),
      .on_close =
          [this](Connection& connection, const absl::Status& /*reason*/) {
            links_.remove_if([&connection](const Link& link) {
              return link.connection == &connection;
            });
          }};
  NodeRuntime& runtime = process.runtime();
  server_ = RpcServer::Listen(runtime.event_loop(), runtime.options().listen,
                              runtime.connection_options(), std::move(handlers))
                .value();
}

void PacedOrchestrator::Restart() {
  for (const Link& link : links_)
    link.connection->Close(absl::UnavailableError("restart"));
}

int PacedOrchestrator::CountSessions(TenantId tenant_id,
                                     TimePoint start_time) const {
  int count = 0;
  for (const Link& link : links_) {
    for (const auto& [id, session] : link.sessions) {
      count += session.start.tenant_id() == tenant_id &&
               session.start_time < start_time &&
               session.position < std::ssize(session.output);
    }
  }
  return count;
}

bool PacedOrchestrator::HasSessions() const {
  return std::ranges::any_of(
      links_, [](const Link& link) { return !link.sessions.empty(); });
}

absl::Status PacedOrchestrator::HandleFrame(Connection& connection,
                                            const Frame& frame) {
  wire::SessionCommands message;
  RETURN_IF_ERROR(ParseMessage(frame, message));
  Link& link = *std::ranges::find(links_, &connection, &Link::connection);
  wire::SessionEvents events;
  for (const wire::SessionCommand& command : message.commands()) {
    if (command.has_set_grammar())
      link.grammars.ApplyCommand(command.set_grammar());
    if (command.has_start()) StartSession(link, command.start(), events);
    if (command.has_close()) link.sessions.erase(command.close().session_id());
    const auto entry = link.sessions.find(command.publish().session_id());
    if (!command.has_publish() || entry == link.sessions.end()) continue;
    const GenerationRequest& request = entry->second.request;
    on_publication_(request.sampling.seed, request.prompt.size(),
                    command.publish().output_token_count() + 1);
  }
  if (events.received_session_id() != 0) SendEvents(connection, events);
  return absl::OkStatus();
}

void PacedOrchestrator::StartSession(Link& link,
                                     const wire::StartSession& start,
                                     wire::SessionEvents& events) {
  events.set_received_session_id(start.session_id());
  if (environment_.DrawBool(5 * scenario_.session_fault_probability)) {
    environment_.Count("orchestrator: refusal");
    events.add_refused()->set_session_id(start.session_id());
    return;
  }
  GenerationRequest request = link.grammars.ConvertRequest(start).value();
  GenerationRequest unscored_request = request;  // Any choice may score.
  unscored_request.prompt_logprob_count.reset();
  const uint64_t hash = HashGenerationRequest(unscored_request);
  // As in RequestPlan::omits_seed.
  if (request.sampling.top_k > 0)
    request.sampling.seed = request.sampling.top_k - 1;
  // An orchestrator that finds kept sessions by id would send other tokens.
  environment_.Require(
      request_hashes_.try_emplace(start.request_id(), hash).first->second ==
          hash,
      "wrong_token", "one id of r{} has two seeds or prompts",
      request.sampling.seed);
  const Duration prefill_time =
      environment_.DrawDuration(0s, environment_.DrawBool(0.2) ? 2s : 100ms);
  Session& session =
      link.sessions[start.session_id()] = {start,
                                           request,
                                           GenerateOutput(request),
                                           start.known_tokens_size(),
                                           Clock::now(),
                                           Clock::now() + prefill_time};
  if (environment_.DrawBool(0.6)) AdmitSession(session, events);
  if (timer_) return;
  timer_.emplace(process_.runtime().event_loop(), scenario_.token_interval,
                 [this] { GenerateTokens(); });
}

void PacedOrchestrator::AdmitSession(Session& session,
                                     wire::SessionEvents& events) {
  if (std::exchange(session.is_admitted, true)) return;
  wire::SessionAdmitted& admitted = *events.add_admitted();
  admitted.set_session_id(session.start.session_id());
  if (environment_.DrawBool(0.3) && !session.request.prompt_logprob_count) {
    admitted.set_cached_token_count(
        environment_.DrawInteger(0, session.request.prompt.size() - 1));
  }
}

bool PacedOrchestrator::AdvanceSession(Session& session,
                                       wire::SessionEvents& events) {
  AdmitSession(session, events);
  if (session.position == std::ssize(session.output) ||
      Clock::now() < session.first_token_time) {
    return true;
  }
  const uint64_t session_id = session.start.session_id();
  if (environment_.DrawBool(scenario_.session_fault_probability)) {
    if (environment_.DrawBool(0.5)) {
      environment_.Count("orchestrator: preemption");
      events.add_refused()->set_session_id(session_id);
    } else {
      environment_.Count("orchestrator: session failure");
      events.add_failed()->set_session_id(session_id);
    }
    return false;
  }
  if (session.position == 0 && session.request.prompt_logprob_count) {
    for (int position = 1 - std::ssize(session.request.prompt); position < 0;
         ++position) {
      wire::GeneratedToken& entry = *events.add_tokens();
      entry.set_session_id(session_id);
      entry.set_position(position);
      entry.set_token(kPromptToken);
    }
  }
  wire::GeneratedToken& token = *events.add_tokens();
  token.set_session_id(session_id);
  token.set_position(session.position);
  token.set_token(session.output[session.position]);
  if (++session.position == std::ssize(session.output)) {
    token.set_finish_reason(token.token() == kEosToken
                                ? wire::FINISH_REASON_STOP
                                : wire::FINISH_REASON_LENGTH);
  }
  return true;
}

void PacedOrchestrator::GenerateTokens() {
  for (Link& link : links_) {
    wire::SessionEvents events;
    for (auto entry = link.sessions.begin(); entry != link.sessions.end();) {
      entry = AdvanceSession(entry->second, events)
                  ? std::next(entry)
                  : link.sessions.erase(entry);
    }
    if (events.ByteSizeLong() > 0) SendEvents(*link.connection, events);
  }
  if (!HasSessions()) timer_.reset();
}

}  // namespace moeserve::request_simulation
