#ifndef MOESERVE_GATEWAY_REQUEST_OWNERSHIP_STATES_H_
#define MOESERVE_GATEWAY_REQUEST_OWNERSHIP_STATES_H_

#include <optional>
#include <variant>

#include "base/clock.h"
#include "storage/ledger/request_log.h"

// The states of OwnershipMachine. ResponseEnded leads from Owning and
// Superseded to Settling, and from the earlier states to Settled.
//
//   LookingUp <--> AwaitingAdmission ---> Prepared <---> Accepting
//       |                                  ^   |             |
//       +-------> (AwaitingSlots) ---------+   v             v
//                            Rereading <--- TakingOver ---> Owning
//                                                            |
//   Settled <--- Confirming <--- Settling <--- Superseded <--+
namespace moeserve::ownership {

// An ownership that has yet to be settled.
struct OpenOwnership {
  enum class Renewal { kIdle, kInFlight, kDelayed };
  Ownership ownership;
  // The positions that are granted, or were recorded before the claim.
  int granted_count = 0;
  int checkpoint_count = 0;  // The tokens of its last checkpoint.
  // Stays kInFlight once the ledger has answered Aborted, which is final.
  Renewal renewal = Renewal::kIdle;
  bool is_grant_denied = false;  // By the ledger, in the last renewal.
};

struct LookingUp {
  static constexpr char kName[] = "LookingUp";
};

struct AwaitingAdmission {
  static constexpr char kName[] = "AwaitingAdmission";
};

// A resume, whose lookup has shown that it has several choices.
struct AwaitingSlots {
  static constexpr char kName[] = "AwaitingSlots";
};

// Waits for ClaimPermitted, so that the prompts of an array claim together.
struct Prepared {
  static constexpr char kName[] = "Prepared";
};

struct Accepting {
  static constexpr char kName[] = "Accepting";
};

struct TakingOver {
  static constexpr char kName[] = "TakingOver";
};

struct Owning : OpenOwnership {
  static constexpr char kName[] = "Owning";
  // When the renewals for the next delivery began.
  std::optional<TimePoint> grant_wait_start_time;
};

// A newer claim has won for good. The client may still acknowledge tokens,
// which the old epoch records. Unless the request has an error, it follows: it
// delivers the positions that the ledger has recorded, and so bills nothing.
struct Superseded : OpenOwnership {
  static constexpr char kName[] = "Superseded";
  enum class RecordState { kUnread, kRunning, kCompleted };
  RecordState record_state = RecordState::kUnread;
  int recorded_count = 0;
};

// The request has ended, so it has no owner and its bill does not change.
struct Rereading {
  static constexpr char kName[] = "Rereading";
};

struct Settling {
  static constexpr char kName[] = "Settling";
  int token_count = 0;
  RequestStatus status = RequestStatus::kCompleted;
};

// The last token was delivered under a superseded epoch. The record has the
// outcome and the usage.
struct Confirming {
  static constexpr char kName[] = "Confirming";
};

struct Settled {
  static constexpr char kName[] = "Settled";
};

using State = std::variant<LookingUp, AwaitingAdmission, AwaitingSlots,
                           Prepared, Accepting, TakingOver, Owning, Superseded,
                           Rereading, Settling, Confirming, Settled>;

}  // namespace moeserve::ownership

#endif  // MOESERVE_GATEWAY_REQUEST_OWNERSHIP_STATES_H_
