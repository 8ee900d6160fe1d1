#ifndef MOESERVE_CLI_UP_REPLICATED_LEDGER_H_
#define MOESERVE_CLI_UP_REPLICATED_LEDGER_H_

#include "cli/up/ledger_services.h"

namespace moeserve {

// Plans `replica_count` etcd members and as many Patroni-managed PostgreSQL
// servers, as docs/replication.md describes.
absl::StatusOr<LedgerServices> PlanReplicatedLedger(
    int replica_count, const DataDirectory& directory, PortAllocator& ports);

}  // namespace moeserve

#endif  // MOESERVE_CLI_UP_REPLICATED_LEDGER_H_
