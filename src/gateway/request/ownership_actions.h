#ifndef MOESERVE_GATEWAY_REQUEST_OWNERSHIP_ACTIONS_H_
#define MOESERVE_GATEWAY_REQUEST_OWNERSHIP_ACTIONS_H_

#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "base/clock.h"
#include "storage/ledger/request_log.h"

// The outputs of OwnershipMachine. Token counts start at position 0.
namespace moeserve::ownership {

// For the token source.

// Starts a new request, which an orchestrator may refuse.
struct StartGeneration {};

// Ends any generation, and replaces the output. Answer with OutputChanged.
struct LoadTokens {
  std::vector<TokenId> tokens;
  int cached_token_count = 0;
};

// Admits all choices together. Answer with SlotsAcquired or GenerationFailed.
struct AcquireSlots {};

// Generates the rest of the output. Without a stream slot, it needs a free one.
struct StartReplay {
  // The claim has superseded no connection, and so has freed no slot.
  bool is_reread = false;
};

// Stops the generation, and returns the stream slot and the unused calls.
struct ReleaseQuota {};

struct PublishPrefix {
  int billed_token_count = 0;
};

// For the ledger.

// These two are answered with RecordReturned. Each discards the answer to an
// earlier one.
struct LookUpRequest {};  // With its payload; by its key, if it has one.
struct ReadRecord {
  TimePoint time;
};

// These two are answered with ClaimReturned.
struct AcceptRequest {};
struct TakeOverRequest {};

struct WithdrawAccept {};

// Notices for `ownership` are due from now until it is superseded or settled.
struct BeginOwnership {
  Ownership ownership;
  bool is_takeover = false;
};

// Answered with GrantReturned.
struct RenewGrant {
  Ownership ownership;
  GrantRequest request;
};

// Answered with GrantDelayElapsed at `time`.
struct StartGrantDelay {
  TimePoint time;
};

struct WriteCheckpoint {
  Ownership ownership;
  int token_count = 0;
  bool should_report_commit = false;  // With PositionCommitted.
};

// Answered with SettlementReturned.
struct WriteSettlement {
  Ownership ownership;
  int token_count = 0;
  Settlement settlement;
};

// For the metrics and the log.

// The counts are what this connection has added to the bill.
struct CountSettlement {
  RequestStatus status = RequestStatus::kCompleted;
  int64_t token_count = 0;
  int64_t call_count = 0;
};

struct ReportBrokenInvariant {
  std::string description;
};

using Action =
    std::variant<StartGeneration, LoadTokens, AcquireSlots, StartReplay,
                 ReleaseQuota, PublishPrefix, LookUpRequest, ReadRecord,
                 AcceptRequest, TakeOverRequest, WithdrawAccept, BeginOwnership,
                 RenewGrant, StartGrantDelay, WriteCheckpoint, WriteSettlement,
                 CountSettlement, ReportBrokenInvariant>;

}  // namespace moeserve::ownership

#endif  // MOESERVE_GATEWAY_REQUEST_OWNERSHIP_ACTIONS_H_
