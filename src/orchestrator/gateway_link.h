#ifndef MOESERVE_ORCHESTRATOR_GATEWAY_LINK_H_
#define MOESERVE_ORCHESTRATOR_GATEWAY_LINK_H_

#include <cstdint>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "model/text/tokenizer.h"
#include "net/rpc/connection.h"
#include "orchestrator/detached_sessions.h"
#include "protocol/session/session.pb.h"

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
  };

  GatewayLink(const Dependencies& dependencies,
              std::shared_ptr<Connection> connection);

  absl::Status HandleFrame(const Frame& frame);

  // If `load` says that the orchestrator is draining, later sessions are
  // refused.
  void SendLoad(const wire::OrchestratorLoad& load);

  // Moves the sessions to `detached_sessions`, and returns the request ids of
  // those that it keeps.
  std::vector<std::string> DetachSessions();
  void SendDetachedRequestIds(const std::vector<std::string>& request_ids);

  int GetSessionCount() const { return static_cast<int>(sessions_.size()); }

 private:
  absl::StatusOr<std::unique_ptr<Session>> AcquireSession(
      const wire::StartSession& start);
  void StartSession(const wire::StartSession& start);
  void SendRefusal(uint64_t session_id, const std::string& request_id,
                   const absl::Status& reason);
  void HandleFailure(uint64_t session_id, const absl::Status& status);
  Session::Receiver MakeReceiver(uint64_t session_id);
  // Returns the message that is sent after the current handler, so that all
  // tokens of a cohort share one frame.
  wire::SessionEvents& GetPendingEvents();

  const Dependencies dependencies_;
  const std::shared_ptr<Connection> connection_;
  // Unlike an Abseil map, it iterates in the same order in every run.
  std::unordered_map<uint64_t, std::unique_ptr<Session>> sessions_;
  wire::SessionEvents pending_events_;
  bool is_send_scheduled_ = false;
  bool is_draining_ = false;
};

}  // namespace moeserve

#endif  // MOESERVE_ORCHESTRATOR_GATEWAY_LINK_H_
