#include "cli/admin/tenant_csv.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "base/status_macros.h"
#include "cli/admin/csv_table.h"

namespace moeserve {
namespace {

// Revocations and monthly caps wait for an import's transaction.
constexpr size_t kMaxTenantCount = 10'000;
constexpr std::array<std::string_view, 6> kSettingColumns = {
    "name",   "max_streams", "expert_calls_per_second", "monthly_expert_calls",
    "weight", "suspended"};
// The read-only column of `tenant list`. Ignored columns are renamed to it.
constexpr char kIgnoredColumn[] = "state";

std::string QuoteCell(const std::string& text) {
  return '"' + absl::Utf8SafeCEscape(text.substr(0, 80)) + '"';
}

absl::Status MakeCellError(const std::string& column, const char* expected,
                           const std::string& text) {
  return absl::InvalidArgumentError(
      fmt::format("{} must be {}; got {}", column, expected, QuoteCell(text)));
}

absl::Status ResolveColumns(Cells ignored_columns, CsvTable& table) {
  std::ranges::transform(ignored_columns, ignored_columns.begin(),
                         NormalizeColumnName);
  const bool has_suspended_column =
      std::ranges::count(table.columns, "suspended") > 0;
  for (std::string& column : table.columns) {
    if (std::ranges::count(ignored_columns, column) > 0)
      column = kIgnoredColumn;
    else if (column == kIgnoredColumn && !has_suspended_column)
      return MakeRowError(table.header_row_number,
                          "the column state is read-only; use suspended, or "
                          "list state in --ignore-columns");
    if (column.empty() || column == kIgnoredColumn) continue;
    if (std::ranges::count(kSettingColumns, column) == 0) {
      return MakeRowError(
          table.header_row_number,
          fmt::format("a column must be one of {}, or be listed in "
                      "--ignore-columns; got {}",
                      fmt::join(kSettingColumns, ", "), QuoteCell(column)));
    }
    if (std::ranges::count(table.columns, column) > 1)
      return MakeRowError(table.header_row_number,
                          "two columns are named " + column);
  }
  return absl::OkStatus();
}

absl::StatusOr<int64_t> ParseQuotaCell(const std::string& column,
                                       const std::string& text,
                                       char decimal_separator) {
  if (absl::EqualsIgnoreCase(text, "none")) return kUnlimited;
  const double value = ParseCellNumber(text, decimal_separator);
  if (value == std::floor(value) && value < 0x1p53)
    return static_cast<int64_t>(value);
  return MakeCellError(
      column, "a non-negative integer below 2^53, \"none\" or empty", text);
}

absl::Status ApplyCell(const std::string& column, const std::string& text,
                       char decimal_separator, TenantUpdate& update) {
  const auto parse_quota = [&] {
    return ParseQuotaCell(column, text, decimal_separator);
  };
  if (column == "name") {
    update.name = text;
  } else if (column == "max_streams") {
    ASSIGN_OR_RETURN(update.max_streams, parse_quota());
  } else if (column == "expert_calls_per_second") {
    ASSIGN_OR_RETURN(update.expert_calls_per_second, parse_quota());
  } else if (column == "monthly_expert_calls") {
    ASSIGN_OR_RETURN(update.monthly_expert_calls, parse_quota());
  } else if (column == "weight") {
    update.weight = ParseCellNumber(text, decimal_separator);
    if (std::isnan(*update.weight))
      return MakeCellError(column, "a positive number", text);
  } else if (column == "suspended") {
    if (!absl::SimpleAtob(text, &update.is_suspended.emplace()))
      return MakeCellError(column, "true, false, yes, no, 1 or 0", text);
  } else if (column.empty()) {
    return MakeCellError("a cell without a column name", "empty", text);
  }
  return absl::OkStatus();
}

// The tenants of a table under one decimal separator, up to the first error.
struct ParsedTenants {
  std::map<size_t, TenantUpdate> updates;  // By row number.
  absl::Status status;
};

absl::StatusOr<TenantUpdate> ParseRow(const Cells& columns, const Cells& cells,
                                      char decimal_separator) {
  TenantUpdate update;
  for (size_t index = 0; index < cells.size(); ++index) {
    if (cells[index].empty()) continue;
    RETURN_IF_ERROR(ApplyCell(index < columns.size() ? columns[index] : "",
                              cells[index], decimal_separator, update));
  }
  RETURN_IF_ERROR(ValidateTenantUpdate(update));
  if (absl::EqualsIgnoreCase(update.name, "total"))
    return MakeCellError("name",
                         "a tenant's, not that of a row of sums (delete the "
                         "row, or use `tenant create`)",
                         update.name);
  return update;
}

ParsedTenants ParseRows(const CsvTable& table, char decimal_separator) {
  ParsedTenants parsed;
  std::map<std::string, size_t> row_number_by_name;
  size_t row_number = table.header_row_number;
  for (const Cells& cells : table.rows) {
    ++row_number;
    if (std::ranges::all_of(cells, &std::string::empty)) continue;
    absl::StatusOr<TenantUpdate> update =
        ParseRow(table.columns, cells, decimal_separator);
    if (parsed.updates.size() == kMaxTenantCount) {
      update = absl::InvalidArgumentError(fmt::format(
          "the file must have at most {} tenants", kMaxTenantCount));
    } else if (update.ok()) {
      const auto [entry, is_new] = row_number_by_name.emplace(
          absl::AsciiStrToLower(update->name), row_number);
      if (!is_new)
        update = absl::InvalidArgumentError(
            fmt::format("name {} is also in row {}", QuoteCell(update->name),
                        entry->second));
    }
    if (!update.ok()) {
      parsed.status = MakeRowError(row_number, update.status().message());
      break;
    }
    parsed.updates[row_number] = *std::move(update);
  }
  return parsed;
}

// Returns the result under the only valid decimal separator, or else the error
// with the higher row number.
ParsedTenants ParseRowsUnambiguously(const CsvTable& table) {
  ParsedTenants with_point = ParseRows(table, '.');
  ParsedTenants with_comma = ParseRows(table, ',');
  if (with_comma.updates.size() > with_point.updates.size()) return with_comma;
  if (!with_comma.status.ok()) return with_point;
  const auto difference =
      std::ranges::mismatch(with_point.updates, with_comma.updates).in1;
  if (difference != with_point.updates.end()) {
    const Cells& cells =
        table.rows[difference->first - table.header_row_number - 1];
    const auto cell = std::ranges::find_if(cells, [](const std::string& text) {
      return std::islessgreater(ParseCellNumber(text, '.'),
                                ParseCellNumber(text, ','));
    });
    with_point.status = MakeRowError(
        difference->first, QuoteCell(*cell) +
                               " is ambiguous; pass --decimal-separator=point "
                               "or --decimal-separator=comma");
  }
  return with_point;
}

}  // namespace

absl::StatusOr<std::vector<TenantUpdate>> ParseTenantCsv(
    const std::string& text, const TenantCsvOptions& options) {
  ASSIGN_OR_RETURN(CsvTable table, ParseCsvTable(text, "name"));
  RETURN_IF_ERROR(ResolveColumns(options.ignored_columns, table));
  ParsedTenants parsed = options.decimal_separator
                             ? ParseRows(table, *options.decimal_separator)
                             : ParseRowsUnambiguously(table);
  RETURN_IF_ERROR(parsed.status);
  if (parsed.updates.empty())
    return absl::InvalidArgumentError(
        "the file has no tenant below its header row");
  std::vector<TenantUpdate> updates;
  updates.reserve(parsed.updates.size());
  for (auto& [row_number, update] : parsed.updates)
    updates.push_back(std::move(update));
  return updates;
}

}  // namespace moeserve
