#include "bench/table.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <vector>

#include "absl/strings/ascii.h"

namespace moeserve::bench {

namespace {

constexpr size_t kNameWidth = 34;
constexpr size_t kMaxTenantRowCount = 10;
constexpr size_t kMaxInlineLength = 70;

std::string FormatValue(const json::value& value) {
  if (value.is_null()) return "-";
  if (value.is_bool()) return value.get_bool() ? "yes" : "no";
  if (value.is_string()) return std::string(value.get_string());
  if (value.is_double()) {
    const double number = value.get_double();
    return std::abs(number) >= 1000 ? fmt::format("{:.0f}", number)
                                    : fmt::format("{:.4g}", number);
  }
  if (!value.is_object()) return json::serialize(value);
  std::vector<std::string> members;
  for (const auto& [name, member] : value.get_object()) {
    members.push_back(
        absl::StrCat(std::string(name), " ", FormatValue(member)));
  }
  return fmt::format("{}", fmt::join(members, "  "));
}

void AppendLine(size_t indent, std::string line, std::string& text) {
  absl::StripTrailingAsciiWhitespace(&line);
  absl::StrAppend(&text, std::string(indent, ' '), line, "\n");
}

void AppendColumns(const json::array& rows, size_t row_count, size_t indent,
                   std::string& text) {
  std::vector<std::string> lines(row_count + 1);
  for (const auto& column : rows.front().get_object()) {
    std::vector<std::string> cells = {std::string(column.key())};
    for (size_t row = 0; row < row_count; ++row) {
      const json::value* cell = rows[row].as_object().if_contains(column.key());
      cells.push_back(FormatValue(cell == nullptr ? json::value() : *cell));
    }
    size_t width = 0;
    for (const std::string& cell : cells) width = std::max(width, cell.size());
    for (size_t row = 0; row < cells.size(); ++row) {
      lines[row] += fmt::format("{:<{}}  ", cells[row], width);
    }
  }
  for (std::string& line : lines) AppendLine(indent, std::move(line), text);
}

void AppendArray(const std::string& name, const json::array& rows,
                 size_t indent, std::string& text) {
  const size_t row_count = name == "tenants"
                               ? std::min(rows.size(), kMaxTenantRowCount)
                               : rows.size();
  AppendLine(indent,
             row_count == rows.size()
                 ? name
                 : fmt::format("{} (first {} of {}; --json lists all)", name,
                               row_count, rows.size()),
             text);
  if (rows.front().is_object()) {
    return AppendColumns(rows, row_count, indent + 2, text);
  }
  for (const json::value& row : rows) {
    AppendLine(indent + 2, FormatValue(row), text);
  }
}

void AppendMembers(const json::object& object, size_t indent,
                   std::string& text) {
  for (const auto& [key, value] : object) {
    const std::string name(key);
    if (name == "time_series" || name == "stalls" || name == "reports")
      continue;
    if (value.is_array()) {
      if (value.get_array().empty()) continue;
      AppendArray(name, value.get_array(), indent, text);
      continue;
    }
    const std::string formatted = FormatValue(value);
    if (value.is_object() && formatted.size() > kMaxInlineLength) {
      AppendLine(indent, name, text);
      AppendMembers(value.get_object(), indent + 2, text);
    } else if (!formatted.empty()) {
      const size_t width = kNameWidth - std::min(indent, kNameWidth - 1);
      AppendLine(indent, fmt::format("{:<{}} {}", name, width, formatted),
                 text);
    }
  }
}

}  // namespace

std::string FormatTable(const json::object& report) {
  std::string text;
  AppendMembers(report, 0, text);
  return text;
}

}  // namespace moeserve::bench
