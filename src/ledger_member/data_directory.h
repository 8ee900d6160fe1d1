#ifndef MOESERVE_LEDGER_MEMBER_DATA_DIRECTORY_H_
#define MOESERVE_LEDGER_MEMBER_DATA_DIRECTORY_H_

#include <string>

#include "ledger_member/io/member_config.h"

namespace moeserve::ledger_member {

// Creates and replaces the data directory. It appears complete or not at all.

// Completes a replacement that stopped between its two renames.
absl::Status FinishInterruptedClone(const MemberConfig& config);

// Patroni's method for creating a standby. It also replaces pg_rewind, which
// damages the only copy of the data while it runs. Keeps the old data unless a
// complete copy exists. `connection_string` is empty if Patroni knows no
// leader.
absl::Status ClonePrimary(const MemberConfig& config,
                          const std::string& connection_string);

// Creates the database of a new ledger, with all its roles.
absl::Status CreateDatabase(const MemberConfig& config);

// Installs the result of a restore, which is in `directory`.
absl::Status InstallRestoredData(const MemberConfig& config, uint64_t system_id,
                                 const fs::path& directory);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_DATA_DIRECTORY_H_
