#ifndef MOESERVE_STORAGE_LEDGER_IN_MEMORY_STORE_H_
#define MOESERVE_STORAGE_LEDGER_IN_MEMORY_STORE_H_

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "storage/ledger/in_memory/budgets.h"
#include "storage/ledger/prompt_prefixes.h"

namespace moeserve::in_memory {

struct AcceptItem {
  NewRequest request;
  ClaimId claim_id;
};

struct TakeoverItem {
  TenantId tenant_id = 0;
  std::string request_id;
  std::string key_id;
  ClaimId claim_id;
};

struct RenewalItem {
  Ownership ownership;
  GrantRequest request;
  int64_t delivery_number = 0;  // Equal for the items of one delivery.
};

struct Undo {
  std::string request_id;
  ClaimId claim_id;
};

// A checkpoint or a settlement.
struct Progress {
  Ownership ownership;
  int token_count = 0;
  std::vector<TokenId> tokens;  // From position 0. Empty if from a spool.
  std::optional<Settlement> settlement;
};

// The ledger's database. Each method is one transaction, and follows the SQL
// function of functions/ that has a similar name. Nothing expires except
// leases, and no period becomes final.
class Store {
 public:
  std::vector<absl::StatusOr<Claim>> AcceptRequests(
      std::span<const AcceptItem> items);
  absl::StatusOr<Claim> TakeOverRequest(const TakeoverItem& item);
  void ReleaseClaim(const Undo& undo);
  std::vector<absl::StatusOr<Grant>> RenewGrants(
      std::span<const RenewalItem> items);

  // Returns the outcome of a settlement that was not superseded.
  std::optional<Outcome> RecordProgress(const Progress& progress);
  // The same for the spool of a gateway that has exited.
  void ReplayProgress(const Progress& progress);

  // The caller repeats it while the record has `is_cancel_requested`.
  absl::StatusOr<RequestRecord> CancelRequest(TenantId tenant_id,
                                              const std::string& request_id,
                                              bool can_supersede);
  absl::StatusOr<RequestRecord> FindRequest(const RequestQuery& query);
  // Compares the query with every request, and omits none that matches.
  absl::StatusOr<std::vector<PrefixMatch>> MatchPrompt(
      const PrefixQuery& query);
  // Counts each request at its creation, also after its month was closed.
  PeriodUsage GetUsage(TenantId tenant_id, const Period& period) const;
  // Also counts what running requests have delivered against a new cap.
  PutTenantResult PutTenant(const TenantUpdate& update);
  void RunMaintenance(Duration lease_duration);

  // As when another transaction has the lock of the budget: no grant is raised,
  // and no accept is denied.
  void set_is_budget_locked(bool is_locked) { is_budget_locked_ = is_locked; }

  TenantTable& tenants() { return tenants_; }
  const TenantTable& tenants() const { return tenants_; }
  LeaseTable& leases() { return leases_; }
  const LeaseTable& leases() const { return leases_; }
  const RequestTable& requests() const { return requests_; }
  const Budgets& budgets() const { return budgets_; }

 private:
  // These return null if there is no match.
  RequestRow* FindRow(const std::string& request_id);
  RequestRow* FindRow(const RequestQuery& query);

  absl::StatusOr<Claim> AcceptRequest(
      const AcceptItem& item,
      std::map<TenantId, std::optional<GrantDenial>>& denials);
  void NotifyOwner(const RequestRow& row, OwnerNotice kind);
  void SupersedeOwner(RequestRow& row);
  bool IsUsageFinal(const RequestRow& row) const;
  void BillRequest(RequestRow& row, RequestStatus status, RequestError error);
  void EndWithoutOwner(RequestRow& row);
  void RecordDelivery(RequestRow& row, const Progress& progress);

  TenantTable tenants_;
  LeaseTable leases_;
  RequestTable requests_;
  Budgets budgets_{tenants_, requests_};
  bool is_budget_locked_ = false;
};

}  // namespace moeserve::in_memory

#endif  // MOESERVE_STORAGE_LEDGER_IN_MEMORY_STORE_H_
