#include "gateway/session_client/fake_orchestrator_testing.h"

#include <algorithm>
#include <utility>

#include "base/status_macros.h"

namespace moeserve {

FakeOrchestrator::FakeOrchestrator(boost::asio::io_context& event_loop,
                                   const ConnectionOptions& options) {
  ConnectionHandlers handlers{
      .on_open =
          [this](Connection& connection) {
            connections_.insert(&connection);
            SendEvents(connection);
          },
      .on_frame = std::bind_front(&FakeOrchestrator::HandleFrame, this),
      .on_close =
          [this](Connection& connection, const absl::Status&) {
            connections_.erase(&connection);
            std::erase_if(sessions_, [&connection](const auto& item) {
              return item.first.first == &connection;
            });
          }};
  server_ = RpcServer::Listen(event_loop, {"127.0.0.1", 0}, options,
                              std::move(handlers))
                .value();
}

std::string FakeOrchestrator::GetAddress() const {
  return Endpoint{"127.0.0.1", server_->GetPort()}.ToString();
}

void FakeOrchestrator::SetTokenLimit(int token_count) {
  token_limit_ = token_count;
  for (Connection* connection : connections_) SendEvents(*connection);
}

void FakeOrchestrator::SetDraining() {
  is_draining_ = true;
  SetTokenLimit(token_limit_);
}

void FakeOrchestrator::SetIsolated(float expert_deadline_seconds) {
  expert_deadline_seconds_ = expert_deadline_seconds;
  SetTokenLimit(token_limit_);
}

void FakeOrchestrator::SetPrefillDelay(double seconds) {
  prefill_delay_seconds_ = seconds;
  SetTokenLimit(token_limit_);
}

void FakeOrchestrator::SetFreePositionCount(int position_count) {
  free_position_count_ = position_count;
  SetTokenLimit(token_limit_);
}

void FakeOrchestrator::SendDetachedSession(const std::string& request_id,
                                           int token_count) {
  wire::SessionEvents events;
  wire::DetachedSession& session = *events.add_detached_sessions();
  session.set_request_id(request_id);
  session.set_token_count(token_count);
  for (Connection* connection : connections_) SendEvents(*connection, events);
}

void FakeOrchestrator::ReportProgress() {
  wire::SessionEvents events;
  events.add_advanced_session_ids(starts.back().session_id());
  for (Connection* connection : connections_) SendEvents(*connection, events);
}

void FakeOrchestrator::CloseConnections() {
  for (Connection* connection : connections_) {
    connection->Close(absl::DataLossError("damaged frame"));
  }
}

void FakeOrchestrator::FailSessions(const std::string& reason) {
  for (const auto& [key, session] : std::exchange(sessions_, {})) {
    wire::SessionEvents events;
    wire::SessionFailed& event = *events.add_failed();
    event.set_session_id(key.second);
    event.set_reason(reason);
    SendEvents(*key.first, std::move(events));
  }
}

void FakeOrchestrator::PreemptSessions() {
  for (const auto& [key, session] : std::exchange(sessions_, {})) {
    wire::SessionEvents events;
    events.add_refused()->set_session_id(key.second);
    SendEvents(*key.first, std::move(events));
  }
}

absl::Status FakeOrchestrator::HandleFrame(Connection& connection,
                                           const Frame& frame) {
  if (is_ignoring_commands) return absl::OkStatus();
  wire::SessionCommands message;
  RETURN_IF_ERROR(ParseMessage(frame, message));
  is_idle = message.is_idle();
  wire::SessionEvents events;
  for (const wire::SessionCommand& command : message.commands()) {
    if (command.has_publish()) {
      published_output_counts.push_back(command.publish().output_token_count());
    }
    if (command.has_close()) {
      sessions_.erase({&connection, command.close().session_id()});
    }
    if (command.has_set_grammar())
      grammar_commands.push_back(command.set_grammar().grammar());
    if (!command.has_start()) continue;
    const wire::StartSession& start = starts.emplace_back(command.start());
    events.set_received_session_id(start.session_id());
    if (is_queueing) continue;
    if (is_refusing) {
      wire::SessionRefused& event = *events.add_refused();
      event.set_session_id(start.session_id());
      event.set_reason("no capacity");
    } else {
      wire::SessionAdmitted& event = *events.add_admitted();
      event.set_session_id(start.session_id());
      event.set_cached_token_count(cached_token_count);
      sessions_[{&connection, start.session_id()}] = {
          start.known_tokens_size(), start.request().max_tokens()};
    }
  }
  SendEvents(connection, std::move(events));
  return absl::OkStatus();
}

void FakeOrchestrator::SendEvents(Connection& connection,
                                  wire::SessionEvents events) {
  for (auto& [key, session] : sessions_) {
    while (key.first == &connection &&
           session.position < std::min(session.max_tokens, token_limit_)) {
      wire::GeneratedToken& token = *events.add_tokens();
      token.set_session_id(key.second);
      token.set_position(session.position + position_error);
      token.set_token(GetToken(session.position));
      token.set_logprob(-0.25F * session.position);
      if (++session.position == session.max_tokens) {
        token.set_finish_reason(wire::FINISH_REASON_LENGTH);
      }
    }
  }
  if (sends_routing_reports) {
    events.mutable_routing()->mutable_page_changes()->Add(page_hashes.begin(),
                                                          page_hashes.end());
  }
  events.mutable_load()->set_min_gap_fraction(min_gap_fraction);
  events.mutable_load()->set_is_isolated(expert_deadline_seconds_ > 0);
  events.mutable_load()->set_expert_deadline_seconds(expert_deadline_seconds_);
  events.mutable_load()->set_thread_count(1);
  events.mutable_load()->set_session_count(sessions_.size());
  events.mutable_load()->set_prefill_delay_seconds(prefill_delay_seconds_);
  events.mutable_load()->set_is_draining(is_draining_);
  if (free_position_count_)
    events.mutable_load()->set_free_position_count(*free_position_count_);
  connection.Send(MessageType::kSessionEvents, events);
}

}  // namespace moeserve
