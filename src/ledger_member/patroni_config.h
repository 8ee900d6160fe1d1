#ifndef MOESERVE_LEDGER_MEMBER_PATRONI_CONFIG_H_
#define MOESERVE_LEDGER_MEMBER_PATRONI_CONFIG_H_

#include <string>

#include "base/json/json_fields.h"
#include "ledger_member/io/member_config.h"
#include "ledger_member/io/subprocess.h"
#include "ledger_member/rules/state_machine.h"

namespace moeserve::ledger_member {

// The settings of Patroni and PostgreSQL; see docs/replication.md.

// Returns the settings that Patroni reads from etcd: `stored`, with those that
// the election rule needs. Keeps the stored parameters of PostgreSQL.
json::object BuildClusterSettings(const MemberConfig& config,
                                  json::object stored);

// Returns the options for PostgreSQL's command line. Patroni rewrites
// postgresql.conf in place, so a full disk can leave that file empty.
CommandLine BuildServerOptions(const MemberConfig& config);

// Returns the shell command for `subcommand` of `moeserve ledger-member`.
std::string FormatHook(const MemberConfig& config,
                       const std::string& subcommand);

fs::path GetPatroniConfigFile(const MemberConfig& config);
absl::Status WritePatroniConfig(const MemberConfig& config,
                                Candidacy candidacy);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_PATRONI_CONFIG_H_
