#ifndef MOESERVE_LEDGER_MEMBER_RESTORE_CALLS_H_
#define MOESERVE_LEDGER_MEMBER_RESTORE_CALLS_H_

#include <filesystem>
#include <string>

namespace moeserve::ledger_member {

// Runs a function of this module for the restore, which is written in Python;
// see deploy/ledger_member/member_command.py. `arguments` is a JSON array.
// Returns a JSON object with `result` or `error`. Only functions that need the
// configuration read `config_file`.
std::string CallForRestore(const std::filesystem::path& config_file,
                           const std::string& function,
                           const std::string& arguments);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_RESTORE_CALLS_H_
