#ifndef MOESERVE_STORAGE_LEDGER_POSTGRES_TESTING_H_
#define MOESERVE_STORAGE_LEDGER_POSTGRES_TESTING_H_

#include <memory>
#include <string>

#include "absl/status/statusor.h"
#include "storage/ledger/tenant.h"

namespace moeserve {

// A private PostgreSQL server in a temporary directory. Starting one takes
// about a second. Link `ledger_testing`.
class TestPostgres {
 public:
  static absl::StatusOr<std::unique_ptr<TestPostgres>> Create();

  virtual ~TestPostgres() = default;

  // Returns the URL of a new, empty database, so that tests can share a server.
  virtual absl::StatusOr<std::string> CreateDatabase() = 0;

  virtual void Kill() = 0;             // As in a crash.
  virtual absl::Status Restart() = 0;  // On the same port, after Kill().
  virtual void Freeze() = 0;           // SIGSTOP for all of its processes.
  virtual void Unfreeze() = 0;
};

// Creates or updates a tenant in the database at `url`, and blocks until done.
absl::StatusOr<PutTenantResult> PutTestTenant(const std::string& url,
                                              const TenantUpdate& update);

}  // namespace moeserve

#endif  // MOESERVE_STORAGE_LEDGER_POSTGRES_TESTING_H_
