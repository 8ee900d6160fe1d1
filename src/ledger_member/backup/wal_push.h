#ifndef MOESERVE_LEDGER_MEMBER_BACKUP_WAL_PUSH_H_
#define MOESERVE_LEDGER_MEMBER_BACKUP_WAL_PUSH_H_

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "absl/status/status.h"

namespace moeserve::ledger_member {

// Pushes one WAL file to one repository. Is called on several threads.
using PushFunction =
    std::function<absl::Status(int repository_key, const std::string& name)>;

// Pushes the file `name` to each repository separately, so that one failure
// stops no other. Returns whether all have it.
//
// PostgreSQL offers only its oldest unarchived file. While a repository lacks
// that, the others receive the later ones too. Those are pushed again when
// PostgreSQL offers them, so the record of that progress decides nothing about
// their removal.
bool PushToRepositories(const PushFunction& push, const std::vector<int>& keys,
                        const std::filesystem::path& wal_directory,
                        const std::string& name);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_BACKUP_WAL_PUSH_H_
