#ifndef MOESERVE_CLI_ADMIN_TENANT_CSV_H_
#define MOESERVE_CLI_ADMIN_TENANT_CSV_H_

#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "storage/ledger/tenant.h"

namespace moeserve {

struct TenantCsvOptions {
  // Any other unknown column is an error, since it may be a misspelled quota.
  std::vector<std::string> ignored_columns;
  // '.' or ','. If absent, the numbers of each column must be unambiguous.
  std::optional<char> decimal_separator;
};

// Parses a table of tenants as spreadsheets save it; see docs/tenants.md. The
// results are valid and have distinct names. An error names the row.
absl::StatusOr<std::vector<TenantUpdate>> ParseTenantCsv(
    const std::string& text, const TenantCsvOptions& options);

// Fails unless the row's `state` is that of the tenant before or after the
// import, since the import would ignore an edit. `current` is null for a new
// one.
absl::Status CheckStateCell(const TenantUpdate& update, const Tenant* current,
                            const Tenant& result);

// Writes 1.125 as 1.1250, which cannot be read as digit groups.
std::string FormatWeightCell(double weight);

}  // namespace moeserve

#endif  // MOESERVE_CLI_ADMIN_TENANT_CSV_H_
