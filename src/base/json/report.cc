#include "base/json/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json.hpp>

#include "absl/strings/escaping.h"
#include "absl/strings/str_replace.h"

namespace moeserve {
namespace {

namespace json = boost::json;

std::string EscapeCsvText(std::string text) {
  const bool is_negative_amount =
      text.starts_with('-') && text.find('.') != std::string::npos &&
      text.find_first_not_of("0123456789.", 1) == std::string::npos;
  if (text.find_first_of("=+-@\t\r") == 0 && !is_negative_amount)
    text = fmt::format("'{}", text);
  if (text.find_first_of(",\"\r\n") == std::string::npos) return text;
  return '"' + absl::StrReplaceAll(text, {{"\"", "\"\""}}) + '"';
}

std::string FormatCell(const json::value& value, ReportFormat format) {
  const bool is_csv = format == ReportFormat::kCsv;
  if (value.is_null()) return is_csv ? "" : "none";
  if (value.is_double()) return fmt::format("{}", value.get_double());
  if (!value.is_string()) return json::serialize(value);
  const std::string text(value.get_string());
  return is_csv ? EscapeCsvText(text) : text;
}

std::vector<std::string> ListColumnNames(const json::object& row) {
  std::vector<std::string> names;
  for (const auto& field : row) names.emplace_back(field.key());
  return names;
}

std::vector<std::string> FormatCells(const json::object& row,
                                     ReportFormat format) {
  std::vector<std::string> cells;
  for (const auto& field : row)
    cells.push_back(FormatCell(field.value(), format));
  return cells;
}

}  // namespace

std::string FormatCsvHeader(const json::object& row) {
  return fmt::format("{}\n", fmt::join(ListColumnNames(row), ","));
}

std::string FormatCsvRow(const json::object& row) {
  return fmt::format("{}\n",
                     fmt::join(FormatCells(row, ReportFormat::kCsv), ","));
}

std::string FormatColumns(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths(rows[0].size());
  for (const auto& row : rows) {
    for (size_t column = 0; column + 1 < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size() + 2);
    }
  }
  std::string text;
  for (const auto& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      text += fmt::format("{:<{}}", absl::Utf8SafeCEscape(row[column]),
                          widths[column]);
    }
    text += '\n';
  }
  return text;
}

std::string FormatReport(const json::array& rows, ReportFormat format) {
  if (format == ReportFormat::kJson) return json::serialize(rows) + "\n";
  if (rows.empty()) return "";
  if (format == ReportFormat::kCsv) {
    std::string csv = FormatCsvHeader(rows[0].as_object());
    for (const json::value& row : rows) csv += FormatCsvRow(row.as_object());
    return csv;
  }
  std::vector<std::vector<std::string>> lines = {
      ListColumnNames(rows[0].as_object())};
  for (const json::value& row : rows)
    lines.push_back(FormatCells(row.as_object(), format));
  return FormatColumns(lines);
}

}  // namespace moeserve
