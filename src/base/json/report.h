#ifndef MOESERVE_BASE_JSON_REPORT_H_
#define MOESERVE_BASE_JSON_REPORT_H_

#include <boost/json/array.hpp>
#include <boost/json/object.hpp>
#include <string>
#include <vector>

namespace moeserve {

enum class ReportFormat { kTable, kCsv, kJson };

// Aligns at least one row of cells for a terminal.
std::string FormatColumns(const std::vector<std::vector<std::string>>& rows);

// Each returns one line of FormatReport() with ReportFormat::kCsv.
std::string FormatCsvHeader(const boost::json::object& row);
std::string FormatCsvRow(const boost::json::object& row);

// Formats objects that all have the same scalar fields. Null is "none" in a
// table and empty in CSV. In CSV, text that a spreadsheet would evaluate as a
// formula gets a leading apostrophe.
std::string FormatReport(const boost::json::array& rows, ReportFormat format);

}  // namespace moeserve

#endif  // MOESERVE_BASE_JSON_REPORT_H_
