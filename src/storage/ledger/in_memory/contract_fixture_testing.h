#ifndef MOESERVE_STORAGE_LEDGER_IN_MEMORY_CONTRACT_FIXTURE_TESTING_H_
#define MOESERVE_STORAGE_LEDGER_IN_MEMORY_CONTRACT_FIXTURE_TESTING_H_

#include <memory>
#include <string>

#include "storage/ledger/in_memory/in_memory_request_log.h"
#include "storage/ledger/ledger_fixture_testing.h"

namespace moeserve::in_memory {

enum class Backend { kPostgres, kInMemory };

// Its members outlive the gateways of LedgerTest, which is a later base class.
struct InMemoryBackend {
  Store store;
  SpoolDirectory spool;
};

// A LedgerTest whose gateways use either backend.
class ContractFixture : private InMemoryBackend, public LedgerTest {
 protected:
  static constexpr int kMaxTokens = 20;

  // Later gateways use `backend`. Creates their tenant with a key.
  void UseBackend(Backend backend);

  // Returns a request of kMaxTokens.
  NewRequest MakeKeyedRequest(const std::string& idempotency_key = "") const;
  void UpdateTenant(Gateway& gateway, TenantUpdate update);
  absl::StatusOr<Grant> RenewGrant(Gateway& gateway, const Ownership& ownership,
                                   GrantRequest request);
  void StartOutage();
  void EndOutage();

 private:
  std::unique_ptr<Ledger> CreateLedger(boost::asio::io_context& event_loop,
                                       Ledger::Listener listener) override;

  Backend backend_ = Backend::kPostgres;
  bool is_down_ = false;
};

}  // namespace moeserve::in_memory

#endif  // MOESERVE_STORAGE_LEDGER_IN_MEMORY_CONTRACT_FIXTURE_TESTING_H_
