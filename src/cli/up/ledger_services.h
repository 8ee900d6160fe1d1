#ifndef MOESERVE_CLI_UP_LEDGER_SERVICES_H_
#define MOESERVE_CLI_UP_LEDGER_SERVICES_H_

#include <functional>
#include <string>
#include <vector>

#include "base/supervisor/port_allocator.h"
#include "base/supervisor/supervisor.h"
#include "cli/up/data_directory.h"

namespace moeserve {

struct LedgerServices {
  std::vector<Service> services;  // In the order in which to start them.
  std::string url;
  std::vector<std::string> controller_flags;
  // Returns Unavailable until the loss of the primary would be survived.
  std::function<absl::Status()> check_replication = absl::OkStatus;
};

// Plans one PostgreSQL server, or `replica_count` of them under Patroni. Fails
// if `directory` was created with another count.
absl::StatusOr<LedgerServices> PlanLedgerServices(
    int replica_count, const DataDirectory& directory, PortAllocator& ports);

}  // namespace moeserve

#endif  // MOESERVE_CLI_UP_LEDGER_SERVICES_H_
