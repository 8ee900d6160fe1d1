#ifndef MOESERVE_LEDGER_MEMBER_IO_OBSERVER_H_
#define MOESERVE_LEDGER_MEMBER_IO_OBSERVER_H_

#include <memory>
#include <mutex>
#include <string>

#include "ledger_member/io/sql_session.h"
#include "ledger_member/rules/observation.h"

namespace moeserve::ledger_member {

// Collects the evidence for the election rule from each member's Patroni and
// PostgreSQL.

inline constexpr const char* kCaughtUpMarker = "moeserve-caught-up";
inline constexpr const char* kLossAcceptedMarker = "moeserve-loss-accepted";
inline constexpr const char* kPrimaryLostMarker = "moeserve-primary-lost";
inline constexpr const char* kFaultMarker = "moeserve-cannot-lead";
// In the data directory; see Report::is_new.
inline constexpr const char* kNewLedgerFile = "moeserve-new-ledger";

// An upstream that is no member is named by its address.
absl::StatusOr<NameSet> FetchUpstreamNames(const MemberConfig& config,
                                           SqlSession& session);

// Asks PostgreSQL alone.
absl::StatusOr<Observation> ObserveServer(const MemberConfig& config,
                                          const std::string& name,
                                          SqlSession& session);

Observation ObserveMember(const MemberConfig& config, const Member& member,
                          SqlSession& session);

// Returns the first member whose server is not in recovery.
absl::StatusOr<Member> FindPrimaryMember(const MemberConfig& config);

// Polls each member on a thread of its own, so that a silent member delays no
// other. The threads run until the process exits. Thread-safe.
class Observer {
 public:
  Observer(const MemberConfig& config, Duration interval);

  Observations GetObservations() const;

 private:
  struct SharedState {
    std::mutex mutex;
    Observations observations;
  };

  const std::shared_ptr<SharedState> state_ = std::make_shared<SharedState>();
};

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_IO_OBSERVER_H_
