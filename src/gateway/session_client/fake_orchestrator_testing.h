#ifndef MOESERVE_GATEWAY_SESSION_CLIENT_FAKE_ORCHESTRATOR_TESTING_H_
#define MOESERVE_GATEWAY_SESSION_CLIENT_FAKE_ORCHESTRATOR_TESTING_H_

#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/rpc/rpc_server.h"
#include "protocol/session/session.pb.h"

namespace moeserve {

// An orchestrator on a free loopback port whose tokens are GetToken(position).
// Use it only on `event_loop`. Destroying it is a crash.
class FakeOrchestrator {
 public:
  static int GetToken(int position) { return 1000 + position * 7 % 5000; }

  FakeOrchestrator(boost::asio::io_context& event_loop,
                   const ConnectionOptions& options);

  std::string GetAddress() const;

  // Sessions generate up to `token_count` tokens, and then wait.
  void SetTokenLimit(int token_count);
  void SetDraining();
  // Zero ends the isolation.
  void SetIsolated(float expert_deadline_seconds);
  void SetPrefillDelay(double seconds);
  void SetFreePositionCount(int position_count);
  void SendDetachedSession(const std::string& request_id, int token_count);
  void ReportProgress();  // Of the last session that was started.
  void CloseConnections();
  void FailSessions(const std::string& reason);
  void PreemptSessions();

  size_t session_count() const { return sessions_.size(); }

  bool is_refusing = false;
  bool is_queueing = false;  // New sessions are neither admitted nor refused.
  bool is_ignoring_commands = false;
  float min_gap_fraction = 0;  // Of a gap limit that every gap exceeds.
  bool sends_routing_reports = false;
  bool is_idle = false;               // As in the last SessionCommands.
  std::vector<uint32_t> page_hashes;  // In every routing report.
  int cached_token_count = 0;
  int position_error = 0;  // Added to the position of every token.
  std::vector<wire::StartSession> starts;
  std::vector<std::string> grammar_commands;  // The bytes of each SetGrammar.
  std::vector<int> published_output_counts;

 private:
  struct Session {
    int position = 0;
    int max_tokens = 0;
  };

  absl::Status HandleFrame(Connection& connection, const Frame& frame);
  void SendEvents(Connection& connection, wire::SessionEvents events = {});

  int token_limit_ = std::numeric_limits<int>::max();
  double prefill_delay_seconds_ = 0;
  std::optional<int> free_position_count_;
  bool is_draining_ = false;
  float expert_deadline_seconds_ = 0;
  absl::flat_hash_set<Connection*> connections_;
  std::map<std::pair<Connection*, uint64_t>, Session> sessions_;
  std::unique_ptr<RpcServer> server_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_SESSION_CLIENT_FAKE_ORCHESTRATOR_TESTING_H_
