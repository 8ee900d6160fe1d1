#ifndef MOESERVE_ORCHESTRATOR_GATEWAY_LINK_H_
#define MOESERVE_ORCHESTRATOR_GATEWAY_LINK_H_

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "model/text/tokenizer.h"
#include "net/rpc/connection.h"
#include "orchestrator/detached_sessions.h"
#include "protocol/session/received_grammars.h"

namespace moeserve {

// The sessions of one gateway connection. Destroying it stops them. Use it only
// on the event loop.
class GatewayLink : public std::enable_shared_from_this<GatewayLink> {
 public:
  // The references must outlive the link.
  struct Dependencies {
    boost::asio::io_context& event_loop;
    const ModelConfig& config;
    const Tokenizer& tokenizer;
    Scheduler& scheduler;
    DetachedSessions& detached_sessions;
    std::function<wire::OrchestratorLoad()> get_load;
    // Receives the router counts of each new request.
    std::function<void(const ExpertSignature&)> on_prefill_complete;
    // As in SequenceRequest. It receives the link that is sending the token.
    std::function<void(const GatewayLink*, TimePoint required_time)>
        on_pending_prefix;
    // Receives the request ids of detached sessions that a resume may need.
    std::function<void(const std::vector<std::string>&)> on_detach;
    // Optional.
    std::function<void(const std::string& request_id, const LongGap&)>
        on_long_gap;
  };

  GatewayLink(const Dependencies& dependencies,
              std::shared_ptr<Connection> connection);

  absl::Status HandleFrame(const Frame& frame);

  // Adds `report` to the next message, and makes SendReportIfDue() send one.
  void QueueReport(const wire::RoutingReport& report);

  // Sends the queued reports now, ahead of the pending tokens, unless one that
  // was queued after `required_time` has been sent.
  void FlushReports(TimePoint required_time);

  // Sends a message unless one was sent recently, or the gateway has neither a
  // session nor a queued report. Call it every 100 ms.
  void SendReportIfDue(TimePoint now);

  // Adds the sessions without a token that arrived at `min_arrival_time` or
  // later to the next message's `advanced_session_ids`.
  void ReportProgress(TimePoint min_arrival_time, TimePoint now);

  // Tells the gateway of a change. Sessions are refused while it is true.
  void SetDraining(bool is_draining);

  // Moves the sessions to `detached_sessions`, and returns the request ids of
  // those that it keeps.
  std::vector<std::string> DetachSessions();
  void SendDetachedRequestIds(const std::vector<std::string>& request_ids);

  int GetSessionCount() const { return static_cast<int>(sessions_.size()); }

 private:
  absl::StatusOr<std::unique_ptr<Session>> AcquireSession(
      const wire::StartSession& start);
  void StartSession(const wire::StartSession& start);
  void CloseSession(const wire::CloseSession& close);
  void SendRefusal(uint64_t session_id, const std::string& request_id,
                   const absl::Status& reason);
  void HandleFailure(uint64_t session_id, const absl::Status& status);
  void SendToken(uint64_t session_id, int position, const SampledToken& token,
                 FinishReason reason);
  Session::Receiver MakeReceiver(uint64_t session_id);
  void SendPendingEvents();
  // Returns the message that is sent after the current handler, so that all
  // tokens of a cohort share one frame.
  wire::SessionEvents& GetPendingEvents();

  const Dependencies dependencies_;
  const std::shared_ptr<Connection> connection_;
  // Unlike an Abseil map, it iterates in the same order in every run.
  std::unordered_map<uint64_t, std::unique_ptr<Session>> sessions_;
  std::vector<uint64_t> starting_session_ids_;  // All that may lack a token.
  ReceivedGrammars grammars_;
  wire::SessionEvents pending_events_;
  TimePoint last_send_time_ = TimePoint::min();
  // When the last report, and the last that was sent, were queued.
  TimePoint queued_report_time_;
  TimePoint sent_report_time_;
  bool is_send_scheduled_ = false;
  bool is_draining_ = false;
  bool is_idle_ = false;  // As in SessionCommands.
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_GATEWAY_LINK_H_
