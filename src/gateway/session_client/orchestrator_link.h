#ifndef MOESERVE_GATEWAY_SESSION_CLIENT_ORCHESTRATOR_LINK_H_
#define MOESERVE_GATEWAY_SESSION_CLIENT_ORCHESTRATOR_LINK_H_

#include <boost/asio/io_context.hpp>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/silence_meter.h"
#include "gateway/session_client/orchestrator_pace.h"
#include "gateway/session_client/orchestrator_view.h"
#include "gateway/session_client/start_queue.h"
#include "net/rpc/rpc_client.h"
#include "protocol/session/session.pb.h"

namespace moeserve {

// Receives the events of one session. A method may close any session.
class SessionObserver {
 public:
  virtual ~SessionObserver() = default;

  virtual void HandleAdmission(int cached_token_count) = 0;
  // An error closes the link's connection.
  virtual absl::Status HandleToken(const wire::GeneratedToken& token) = 0;
  // As in wire::SessionEvents.advanced_session_ids.
  virtual void HandleProgress() {}

  // The session no longer exists when one of these is called.
  virtual void HandleRefusal(const std::string& reason) = 0;
  virtual void HandleFailure(const std::string& reason) = 0;
  virtual void HandleLoss() = 0;  // The orchestrator is gone or draining.
  // The orchestrator is silent, and may be lost or only paused. It repeats
  // while the session exists.
  virtual void HandleStall() {}
  // The orchestrator's passes approach kMaxTokenGap. It repeats while they do.
  virtual void HandleStarvation() {}
  // Returns the positions that another orchestrator would prefill after a loss.
  virtual int GetReplayTokenCount() const { return 0; }
  // Returns false if a move now would lose a prefill, or pages that await their
  // bill.
  virtual bool CanMove() const { return true; }
};

// The connection to one orchestrator, and the sessions on it. Commands of one
// event-loop turn share a frame. Starts wait while a window of them is not
// acknowledged. Must be owned by a shared_ptr.
class OrchestratorLink : public std::enable_shared_from_this<OrchestratorLink> {
 public:
  // What the orchestrator does with a closed session; see wire::CloseSession.
  enum class CloseMode { kDiscard, kKeepTokens, kKeepPages };

  using FrameHandler = std::function<absl::Status(Connection&, const Frame&)>;

  // `on_other_frame` gets the frames that are no SessionEvents. It may be
  // empty.
  OrchestratorLink(boost::asio::io_context& event_loop,
                   const Endpoint& endpoint, const ConnectionOptions& options,
                   FrameHandler on_other_frame = nullptr);

  // Returns the session id. `grammar` is the one that `command` omits, or null.
  // Requires IsAvailable().
  uint64_t StartSession(wire::StartSession command,
                        std::shared_ptr<const Grammar> grammar,
                        const RoutingRequest& request,
                        SessionObserver& observer);
  // Returns whether the session's start waits for the window. That wait ends,
  // because CheckResponsiveness() closes a link that does not advance.
  bool IsStartQueued(uint64_t session_id) const {
    return start_queue_.Contains(session_id);
  }
  void PublishPrefix(uint64_t session_id, int output_token_count);
  void SetObserver(uint64_t session_id, SessionObserver& observer) {
    sessions_.at(session_id).observer = &observer;
  }
  // Discards all later events of the session.
  void CloseSession(uint64_t session_id, CloseMode mode = CloseMode::kDiscard);

  // Closes up to `count` sessions and reports them as lost. If another
  // orchestrator can fetch their KV pages, it takes only those that can move.
  void EvictSessions(size_t count, bool keeps_acknowledged = false);

  // Returns whether other orchestrators can fetch KV pages from this one.
  bool CanSendPages(TimePoint now) const;

  // Returns whether the orchestrator can take a session.
  bool IsAvailable(TimePoint now) const;
  // Requires IsAvailable().
  OrchestratorCandidate MakeCandidate(const RoutingRequest& request) const;
  int CountCachedTokens(const RoutingRequest& request) const {
    return view_.CountCachedTokens(request);
  }

  // Returns the token count of the request's detached session, if the
  // orchestrator has reported one that reaches `position`.
  std::optional<int> FindDetachedSession(const std::string& request_id,
                                         int position) const;
  void RemoveDetachedSession(const std::string& request_id) {
    detached_sessions_.erase(request_id);
  }
  void ExpireDetachedSessions(TimePoint now);

  // Returns true while the orchestrator is isolated or its messages are
  // overdue, and for a few seconds after the link has lost its sessions. A link
  // that damages frames reconnects at once, and would lose its new sessions
  // too.
  bool IsSuspected(TimePoint now) const;

  // Returns true if the link has lost its sessions, and responds again.
  bool HasRecovered() const;

  // Acts on a silent orchestrator before its connection times out. It evicts
  // the sessions that it has not acknowledged, since they need no replay, and
  // later reports the stall to the others, if `is_peer_at_fault`.
  void HandleSilence(bool is_peer_at_fault);

  // Calls HandleStarvation() of the sessions if that applies.
  void ReportStarvation();

  bool IsSilent() const { return silence_ >= stall_timeout_ / 2; }

  // Returns whether this link has worked throughout the silence of `other`,
  // which therefore is no fault of the gateway's own network.
  bool HasWorkedDuringSilenceOf(const OrchestratorLink& other) const;

  const std::string& address() const { return address_; }
  Connection* GetConnection() const { return client_.GetConnection(); }
  bool is_connected() const { return client_.GetConnection() != nullptr; }
  const wire::OrchestratorLoad& load() const { return view_.load(); }
  bool LacksMemory(int position_count) const {
    return view_.LacksMemory(position_count);
  }
  bool is_draining() const { return load().is_draining(); }
  bool is_isolated() const { return load().is_isolated(); }
  size_t session_count() const { return sessions_.size(); }
  const OrchestratorPace& pace() const { return pace_; }
  OrchestratorPace& pace() { return pace_; }
  const SilenceMeter& silence_meter() const { return silence_meter_; }

  // Measures the orchestrator's silence, and closes the connection if
  // StartSession commands stay unanswered, as on a link that passes only a few
  // bytes per second. Call it every `interval`.
  void CheckResponsiveness(Duration interval);

  // Removes the grammars that no session uses from the orchestrator.
  void ReleaseUnusedGrammars();

  // Makes the link idle, as in SessionCommands, once it has been in another
  // group and without a session for a while. Call it every `interval`.
  void UpdateIdleState(bool is_foreign, Duration interval);

 private:
  struct DetachedSession {
    TimePoint report_time;
    int token_count;
  };

  struct SentGrammar {
    uint64_t id;
    std::shared_ptr<const Grammar> grammar;
  };

  struct Session {
    SessionObserver* observer;
    std::shared_ptr<const SentGrammar> grammar;
    bool is_acknowledged = false;
  };

  struct SentStart {
    uint64_t session_id;
    uint64_t end_offset;  // `sent_offset_` after it.
  };

  void SendQueuedStarts();
  std::shared_ptr<const SentGrammar> SendGrammar(
      std::shared_ptr<const Grammar> grammar);
  void CountStartBytes(size_t byte_count);
  void AcknowledgeStarts(uint64_t last_session_id);
  absl::Status HandleFrame(Connection& connection, const Frame& frame);
  void HandleClose(const absl::Status& reason);
  void SortByReplayLength(std::vector<uint64_t>& session_ids) const;
  std::vector<uint64_t> ListSessionsByReplayLength() const;
  bool HasRecentMessage(TimePoint now) const;
  void UpdateReceiveAge(Duration interval);
  void SetIdle(bool is_idle);
  SessionObserver* FindSession(uint64_t session_id) const;
  SessionObserver* RemoveSession(uint64_t session_id);
  wire::SessionCommand& AddCommand();
  void FlushCommands();

  boost::asio::io_context& event_loop_;
  const FrameHandler on_other_frame_;
  const std::string address_;
  const uint64_t address_hash_;
  // New sessions avoid a silent orchestrator before its connection times out.
  const Duration max_silence_;
  const Duration answer_timeout_;
  const Duration stall_timeout_;  // Half of it makes the link suspected.
  uint64_t next_session_id_ = 1;
  uint64_t next_grammar_id_ = 1;
  StartQueue start_queue_;
  std::deque<SentStart> unacknowledged_starts_;
  // In the bytes of all starts and grammars. An orchestrator acknowledges them
  // at once, in the order of sending.
  uint64_t sent_offset_ = 0;
  uint64_t acknowledged_offset_ = 0;
  uint64_t awaited_offset_ = 0;
  std::unordered_map<const Grammar*, std::shared_ptr<const SentGrammar>>
      grammars_;
  // Summed from intervals, so that a pause of this process does not count.
  Duration answer_delay_{};
  Duration silence_{};      // While there are sessions.
  Duration receive_age_{};  // Of the last frame of any type.
  TimePoint last_receive_time_;
  // Since the end of the last overdue frame's wait. Unset before the first.
  std::optional<Duration> uninterrupted_time_;
  SilenceMeter silence_meter_;  // By SessionEvents.
  bool is_stall_logged_ = false;
  Duration unused_time_{};
  bool is_idle_ = false;
  TimePoint activation_time_;  // The last time at which it stopped being idle.
  // Unlike an Abseil map, it iterates in the same order in every run.
  std::unordered_map<uint64_t, Session> sessions_;
  wire::SessionCommands commands_;
  size_t start_byte_count_ = 0;  // Of the starts and grammars in `commands_`.
  wire::SessionEvents events_;   // Reused, so that parsing does not allocate.
  OrchestratorView view_;
  OrchestratorPace pace_;
  absl::flat_hash_map<std::string, DetachedSession> detached_sessions_;
  std::optional<TimePoint> failure_time_;
  RpcClient client_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_SESSION_CLIENT_ORCHESTRATOR_LINK_H_
