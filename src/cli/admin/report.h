#ifndef MOESERVE_CLI_ADMIN_REPORT_H_
#define MOESERVE_CLI_ADMIN_REPORT_H_

#include <boost/json/array.hpp>
#include <string>
#include <vector>

namespace moeserve {

enum class ReportFormat { kTable, kCsv, kJson };

// Aligns at least one row of cells for a terminal.
std::string FormatColumns(const std::vector<std::vector<std::string>>& rows);

// Formats objects that all have the same scalar fields. Null is "none" in a
// table and empty in CSV. In CSV, text that a spreadsheet would evaluate as a
// formula gets a leading apostrophe.
std::string FormatReport(const boost::json::array& rows, ReportFormat format);

}  // namespace moeserve

#endif  // MOESERVE_CLI_ADMIN_REPORT_H_
