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
constexpr std::array<std::string_view, 4> kStates = {"active", "cap_reached",
                                                     "suspended", "deleted"};
// The read-only column of `tenant list`.
constexpr char kStateColumn[] = "state";
// Ignored columns are renamed to it. No normalized name has a space.
constexpr char kIgnoredColumn[] = "ignored column";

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
    else if (column == kStateColumn && !has_suspended_column)
      return MakeRowError(table.header_row_number,
                          "the column state is read-only; use suspended, or "
                          "list state in --ignore-columns");
    if (column.empty() || column == kIgnoredColumn) continue;
    if (column != kStateColumn &&
        std::ranges::count(kSettingColumns, column) == 0) {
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
  } else if (column == kStateColumn) {
    update.state = absl::AsciiStrToLower(text);
    if (std::ranges::count(kStates, *update.state) == 0)
      return MakeCellError(column, "as `tenant list` printed it, or empty",
                           text);
  } else if (column.empty()) {
    return MakeCellError("a cell without a column name", "empty", text);
  }
  return absl::OkStatus();
}

// One column under one decimal separator, up to its first invalid cell.
std::vector<TenantUpdate> ParseColumn(const CsvTable& table, size_t index,
                                      char decimal_separator) {
  std::vector<TenantUpdate> updates;
  for (const Cells& cells : table.rows) {
    TenantUpdate update{.name = "name"};
    if (index < cells.size() && !cells[index].empty() &&
        !(ApplyCell(table.columns[index], cells[index], decimal_separator,
                    update)
              .ok() &&
          ValidateTenantUpdate(update).ok())) {
      break;
    }
    updates.push_back(std::move(update));
  }
  return updates;
}

// Returns the only valid decimal separator of a column, or else the one with
// the later error. Other columns are no evidence: a spreadsheet keeps the
// exported 0.5 as text, next to the 1.000 that its user has typed.
absl::StatusOr<char> FindDecimalSeparator(const CsvTable& table, size_t index) {
  const auto with_point = ParseColumn(table, index, '.');
  const auto with_comma = ParseColumn(table, index, ',');
  size_t row_index =
      std::ranges::mismatch(with_point, with_comma).in1 - with_point.begin();
  if (table.columns[index] == "weight") {
    // Exported and typed cells share this column, so neither is evidence.
    row_index =
        std::ranges::find_if(table.rows,
                             [&](const Cells& cells) {
                               return index < cells.size() &&
                                      std::islessgreater(
                                          ParseCellNumber(cells[index], '.'),
                                          ParseCellNumber(cells[index], ','));
                             }) -
        table.rows.begin();
  } else if (with_point.size() != with_comma.size() ||
             with_point.size() < table.rows.size()) {
    row_index = table.rows.size();
  }
  if (row_index == table.rows.size())
    return with_comma.size() > with_point.size() ? ',' : '.';
  return MakeRowError(table.header_row_number + 1 + row_index,
                      QuoteCell(table.rows[row_index][index]) +
                          " is ambiguous; pass --decimal-separator=point "
                          "or --decimal-separator=comma");
}

absl::StatusOr<TenantUpdate> ParseRow(const Cells& columns, const Cells& cells,
                                      const std::string& decimal_separators) {
  TenantUpdate update;
  for (size_t index = 0; index < cells.size(); ++index) {
    if (cells[index].empty()) continue;
    const bool has_column = index < columns.size();
    RETURN_IF_ERROR(ApplyCell(has_column ? columns[index] : "", cells[index],
                              has_column ? decimal_separators[index] : '.',
                              update));
  }
  RETURN_IF_ERROR(ValidateTenantUpdate(update));
  if (absl::EqualsIgnoreCase(update.name, "total") && !update.state)
    return MakeCellError("name",
                         "a tenant's, not that of a row of sums (delete the "
                         "row, or use `tenant create`)",
                         update.name);
  return update;
}

absl::StatusOr<std::vector<TenantUpdate>> ParseRows(
    const CsvTable& table, const std::string& decimal_separators) {
  std::vector<TenantUpdate> updates;
  std::map<std::string, size_t> row_number_by_name;
  // A file that was sorted with its header has tenants above it.
  for (size_t index = 0; index < table.title_rows.size(); ++index) {
    const auto update =
        ParseRow(table.columns, table.title_rows[index], decimal_separators);
    if (update.ok() && *update != TenantUpdate{.name = update->name})
      return MakeRowError(index + 1, "a tenant must be below the header row");
  }
  size_t row_number = table.header_row_number;
  for (const Cells& cells : table.rows) {
    ++row_number;
    if (std::ranges::all_of(cells, &std::string::empty)) continue;
    if (updates.size() == kMaxTenantCount) {
      return MakeRowError(row_number,
                          fmt::format("the file must have at most {} tenants",
                                      kMaxTenantCount));
    }
    absl::StatusOr<TenantUpdate> update =
        ParseRow(table.columns, cells, decimal_separators);
    if (!update.ok())
      return MakeRowError(row_number, update.status().message());
    const auto [entry, is_new] = row_number_by_name.emplace(
        absl::AsciiStrToLower(update->name), row_number);
    if (!is_new) {
      return MakeRowError(row_number,
                          fmt::format("name {} is also in row {}",
                                      QuoteCell(update->name), entry->second));
    }
    updates.push_back(*std::move(update));
  }
  if (updates.empty())
    return absl::InvalidArgumentError(
        "the file has no tenant below its header row");
  return updates;
}

}  // namespace

absl::StatusOr<std::vector<TenantUpdate>> ParseTenantCsv(
    const std::string& text, const TenantCsvOptions& options) {
  ASSIGN_OR_RETURN(CsvTable table, ParseCsvTable(text, "name"));
  RETURN_IF_ERROR(ResolveColumns(options.ignored_columns, table));
  std::string decimal_separators(table.columns.size(),
                                 options.decimal_separator.value_or('.'));
  for (size_t index = 0; index < table.columns.size(); ++index) {
    if (!options.decimal_separator &&
        std::ranges::count(kSettingColumns, table.columns[index]) > 0) {
      ASSIGN_OR_RETURN(decimal_separators[index],
                       FindDecimalSeparator(table, index));
    }
  }
  return ParseRows(table, decimal_separators);
}

absl::Status CheckStateCell(const TenantUpdate& update, const Tenant* current,
                            const Tenant& result) {
  const auto has_state = [&](const Tenant& tenant) {
    return update.state == GetStateName(tenant) ||
           // These two change by themselves after an export.
           ((update.state == "cap_reached" || update.state == "active") &&
            !tenant.is_suspended && tenant.monthly_expert_calls != kUnlimited);
  };
  if (!update.state || has_state(result) ||
      (current != nullptr ? has_state(*current)
                          : update.state == "deleted" && result.is_suspended)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(fmt::format(
      "state is read-only, and the import would leave the tenant {} {}; got "
      "{}. Set "
      "suspended, and empty the cell or pass --ignore-columns=state",
      update.name, GetStateName(result), *update.state));
}

std::string FormatWeightCell(double weight) {
  const std::string text = fmt::format("{}", weight);
  return std::islessgreater(ParseCellNumber(text, ','), weight) ? text + '0'
                                                                : text;
}

}  // namespace moeserve
