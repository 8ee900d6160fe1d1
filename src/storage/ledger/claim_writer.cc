#include "storage/ledger/claim_writer.h"

#include <type_traits>
#include <utility>

#include "base/crypto.h"
#include "net/node/metrics.h"

namespace moeserve {
namespace {

// An outage fails accepts once, since none is sent until their undo commits.
constexpr int kUnhealthyFailureCount = 3;
// Outlasts the 30 s of the alerts. It must end, because a load balancer sends
// no requests to an unhealthy gateway.
constexpr Duration kUnhealthyDuration = std::chrono::seconds(45);

constexpr size_t kMaxAcceptBytes = 8 << 20;

// Accepts the items up to the first group beyond kMaxAcceptBytes.
BatchResult AcceptFirstRequests(LeaseId lease_id,
                                postgres::Connection& connection,
                                std::span<const AcceptItem> items) {
  size_t item_count = 0;
  for (size_t byte_count = 0;
       item_count < items.size() &&
       (byte_count < kMaxAcceptBytes || items[item_count].continues_group);
       ++item_count) {
    byte_count += items[item_count].payload.size();
  }
  return AcceptRequests(lease_id, connection, items.first(item_count));
}

int64_t GenerateClaimId() {
  return static_cast<int64_t>(GenerateRandomUint64());
}

}  // namespace

ClaimWriter::ClaimWriter(boost::asio::io_context& event_loop,
                         LedgerConnector& connector,
                         const LedgerOptions& options,
                         prometheus::Registry& metrics, LeaseId lease_id,
                         Spool& spool, RequestOwner& owner, Ledger::Relay relay)
    : storage_limits_{options.max_tenant_payload_bytes,
                      options.max_total_payload_bytes,
                      options.max_tenant_daily_requests},
      owner_(owner),
      duration_histogram_(AddHistogram(
          metrics, "ledger_claim_duration_seconds",
          "Time to commit an accept or a takeover",
          {0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 5})),
      worker_(event_loop, connector.GetWorkerOptions(
                              GetClaimWorkerName(lease_id), options.timeout)),
      accepts_(worker_, std::bind_front(AcceptFirstRequests, lease_id)),
      takeovers_(worker_, std::bind_front(TakeOverRequests, lease_id)),
      undoer_(worker_, lease_id, spool, std::move(relay)) {}

void ClaimWriter::Accept(NewRequest request, LedgerCallback<Claim> callback) {
  const RequestReference reference{request.tenant_id, request.id,
                                   GenerateClaimId()};
  AddClaim(accepts_,
           AcceptItem{std::move(request), reference.claim_id, storage_limits_,
                      accepts_.has_group_item()},
           reference, std::move(callback));
}

void ClaimWriter::WithdrawAccept(const std::string& request_id) {
  const auto accept = open_accepts_.find(request_id);
  if (accept != open_accepts_.end()) undoer_.RecordUndo(accept->second);
}

void ClaimWriter::TakeOver(RequestReference reference,
                           LedgerCallback<Claim> callback) {
  reference.claim_id = GenerateClaimId();
  AddClaim(takeovers_, reference, reference, std::move(callback));
}

void ClaimWriter::GroupCalls(absl::FunctionRef<void()> make_calls) {
  accepts_.AddGroup([&] { takeovers_.AddGroup(make_calls); });
}

bool ClaimWriter::IsAvailable() const {
  return !undoer_.HasFailedClaims() && owner_.CanAddOwnership(Clock::now());
}

bool ClaimWriter::IsHealthy() const {
  return IsAvailable() && !owner_.IsRenewalLate(Clock::now()) &&
         (accept_failure_count_ < kUnhealthyFailureCount ||
          Clock::now() >= accept_failure_time_ + kUnhealthyDuration);
}

template <typename Item>
void ClaimWriter::AddClaim(auto& batcher, Item item,
                           const RequestReference& reference,
                           LedgerCallback<Claim> callback) {
  if (!IsAvailable()) {
    return worker_.Post(
        std::bind_front(std::move(callback),
                        absl::UnavailableError("the ledger is unavailable")));
  }
  owner_.BeginClaim(reference.id);
  if (std::is_same_v<Item, AcceptItem>) open_accepts_[reference.id] = reference;
  batcher.Add(
      std::move(item),
      [this, reference, start_time = Clock::now(),
       callback = std::move(callback)](ItemResult result) {
        duration_histogram_.Observe(ToSeconds(Clock::now() - start_time));
        if (std::is_same_v<Item, AcceptItem>) {
          open_accepts_.erase(reference.id);
          RecordAcceptResult(result.status());
        }
        if (!result.ok()) undoer_.RecordUndo(reference);
        const bool has_failed =
            !result.ok() && !postgres::IsLockTimeout(result.status());
        if (undoer_.StartUndo(reference, has_failed) && result.ok()) {
          result = absl::CancelledError("the accept was withdrawn");
        }
        absl::StatusOr<Claim> claim = UnwrapClaim(std::move(result));
        owner_.EndClaim(reference.id, claim.ok() ? &*claim : nullptr);
        callback(std::move(claim));
      },
      reference.tenant_id);
}

void ClaimWriter::RecordAcceptResult(const absl::Status& status) {
  if (status.ok()) {
    accept_failure_count_ = 0;
  } else if (postgres::IsStatementError(status) && !undoer_.HasFailedClaims()) {
    ++accept_failure_count_;
    accept_failure_time_ = Clock::now();
  }
}

}  // namespace moeserve
