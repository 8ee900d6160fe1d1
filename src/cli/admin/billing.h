#ifndef MOESERVE_CLI_ADMIN_BILLING_H_
#define MOESERVE_CLI_ADMIN_BILLING_H_

#include <boost/json/array.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "storage/ledger/request_record.h"

namespace moeserve {

struct TenantUsage {
  std::string name;
  PeriodUsage usage;
};

// Parses a decimal such as "0.25" into millionths of the currency unit.
absl::StatusOr<int64_t> ParsePrice(const std::string& text);

// Parses Unix seconds, a UTC date (2027-01-31) or an RFC 3339 time.
absl::StatusOr<int64_t> ParseUnixTime(const std::string& text);

// Parses a UTC month (2027-01).
absl::StatusOr<Period> ParseMonth(const std::string& text);

// Returns one row for each tenant and, if asked to, a row named "(total)". With
// a price per million expert calls, each row gets an `amount`: a decimal
// string, rounded half up to millionths. The total is the sum of the rows.
boost::json::array BuildUsageRows(const std::vector<TenantUsage>& tenants,
                                  std::optional<int64_t> price_millionths,
                                  bool should_add_total);

}  // namespace moeserve

#endif  // MOESERVE_CLI_ADMIN_BILLING_H_
