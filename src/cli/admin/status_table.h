#ifndef MOESERVE_CLI_ADMIN_STATUS_TABLE_H_
#define MOESERVE_CLI_ADMIN_STATUS_TABLE_H_

#include <string>

#include "absl/status/statusor.h"

namespace moeserve {

// Formats the body of GET /admin/status for a terminal.
absl::StatusOr<std::string> FormatStatusTable(const std::string& status_json);

}  // namespace moeserve

#endif  // MOESERVE_CLI_ADMIN_STATUS_TABLE_H_
