#ifndef MOESERVE_BENCH_REQUEST_SIMULATION_LEDGER_CHECKER_H_
#define MOESERVE_BENCH_REQUEST_SIMULATION_LEDGER_CHECKER_H_

#include <map>

#include "bench/request_simulation/history.h"

namespace moeserve::request_simulation {

// Returns the row of a prompt, or null.
const in_memory::RequestRow* FindRow(const in_memory::Store& store,
                                     const RequestHistory& request,
                                     int prompt_index);

// Compares the ledger with what the clients have received.
class LedgerChecker {
 public:
  // The references must outlive the checker.
  LedgerChecker(Environment& environment, const History& history,
                const in_memory::Store& store)
      : environment_(environment), history_(history), store_(store) {}

  // Call it after each transaction. It also traces the changes.
  void CheckRows();

  // Call it when an orchestrator is told that `token_count` tokens are billed.
  void CheckPublication(uint64_t seed, int prompt_token_count, int token_count);

  // Requires that no request or write is in progress.
  void CheckFinalBills();

 private:
  struct RowState {
    bool operator==(const RowState&) const = default;

    RequestStatus status = RequestStatus::kRunning;
    int epoch = 0;
    bool is_cancel_requested = false;
    int recorded_token_count = 0;
    int billed_token_count = 0;
  };

  struct KnownRow {
    std::string id;  // Empty without a row.
    RowState state;
  };

  void CheckPrompt(const RequestHistory& request, int prompt_index);
  void CheckChange(const PromptHistory& prompt,
                   const in_memory::RequestRow& row, const RowState& previous,
                   const RowState& state);
  void CheckCap(TenantId tenant_id);
  void RecordBodyGrant(const RequestHistory& request);
  int64_t CountLargestDelivery(TenantId tenant_id) const;
  void CheckAcknowledgedTokens(const Attempt& attempt);
  void CheckRefusals(const RequestHistory& request);

  Environment& environment_;
  const History& history_;
  const in_memory::Store& store_;
  std::map<const PromptHistory*, KnownRow> known_rows_;
  std::map<TenantId, int64_t> largest_body_grants_;  // In expert calls.
};

}  // namespace moeserve::request_simulation

#endif  // MOESERVE_BENCH_REQUEST_SIMULATION_LEDGER_CHECKER_H_
