#ifndef MOESERVE_CLI_RETENTION_FLAGS_H_
#define MOESERVE_CLI_RETENTION_FLAGS_H_

#include <CLI/CLI.hpp>

#include "storage/ledger/ledger.h"

namespace moeserve {

// Declares the flags that decide when the ledger deletes data. Sets the final
// callback of `app`.
void AddRetentionFlags(CLI::App& app, LedgerOptions& options);

}  // namespace moeserve

#endif  // MOESERVE_CLI_RETENTION_FLAGS_H_
