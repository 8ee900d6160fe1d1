#ifndef MOESERVE_LEDGER_MEMBER_RULES_SIZING_RULE_H_
#define MOESERVE_LEDGER_MEMBER_RULES_SIZING_RULE_H_

#include <cstdint>
#include <map>
#include <string>

namespace moeserve::ledger_member {

// Returns the default buffer and WAL sizes of PostgreSQL, by parameter name.
// `disk_bytes` is the capacity of the data directory's file system.
std::map<std::string, std::string> ComputeSizeParameters(uint64_t memory_bytes,
                                                         uint64_t disk_bytes);

}  // namespace moeserve::ledger_member

#endif  // MOESERVE_LEDGER_MEMBER_RULES_SIZING_RULE_H_
