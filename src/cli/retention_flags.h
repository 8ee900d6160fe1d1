#ifndef MOESERVE_CLI_RETENTION_FLAGS_H_
#define MOESERVE_CLI_RETENTION_FLAGS_H_

#include <CLI/CLI.hpp>

#include "storage/ledger/retention_policy.h"

namespace moeserve {

// Declares the flags that decide when the ledger deletes and finalizes data.
void AddRetentionFlags(CLI::App& app, RetentionPolicy& policy);

// Also checks them against each other, in the final callback of `app`.
void AddGatewayRetentionFlags(CLI::App& app, RetentionPolicy& policy);

}  // namespace moeserve

#endif  // MOESERVE_CLI_RETENTION_FLAGS_H_
