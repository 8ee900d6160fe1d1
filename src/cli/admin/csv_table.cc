#include "cli/admin/csv_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/tokenizer.hpp>
#include <cmath>
#include <regex>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "base/status_macros.h"

namespace moeserve {
namespace {

constexpr size_t kMaxNumberLength = 40;

// Splits at the line breaks outside quotes. No-break spaces become spaces.
absl::StatusOr<std::vector<std::string>> SplitRecords(const std::string& text) {
  const std::vector<std::string> lines = absl::StrSplit(
      absl::StrReplaceAll(
          text,
          {{"\r\n", "\n"}, {"\r", "\n"}, {"\u00a0", " "}, {"\u202f", " "}}),
      '\n');
  std::vector<std::string> records;
  bool is_quoted = false;
  for (const std::string& line : lines) {
    if (!is_quoted) records.emplace_back();
    records.back() += line + '\n';
    is_quoted ^= std::ranges::count(line, '"') % 2 == 1;
  }
  if (is_quoted) return MakeRowError(records.size(), "a quote is not closed");
  return records;
}

Cells SplitCells(const std::string& record, const std::string& delimiter) {
  using Separator = boost::escaped_list_separator<char>;
  Cells cells;
  for (const std::string& cell :
       boost::tokenizer<Separator>(record, Separator("", delimiter, "\"")))
    cells.emplace_back(absl::StripAsciiWhitespace(cell));
  return cells;
}

}  // namespace

std::string NormalizeColumnName(std::string name) {
  absl::RemoveExtraAsciiWhitespace(&name);
  return absl::StrReplaceAll(absl::AsciiStrToLower(name),
                             {{" ", "_"}, {"\n", "_"}, {"-", "_"}});
}

absl::StatusOr<CsvTable> ParseCsvTable(const std::string& text,
                                       const std::string& key_column) {
  ASSIGN_OR_RETURN(const auto records, SplitRecords(text));
  for (size_t index = 0; index < records.size(); ++index) {
    for (const char* delimiter : {",", ";", "\t"}) {
      CsvTable table{index + 1, SplitCells(records[index], delimiter)};
      std::ranges::transform(table.columns, table.columns.begin(),
                             NormalizeColumnName);
      if (std::ranges::count(table.columns, key_column) == 0) continue;
      while (++index < records.size())
        table.rows.push_back(SplitCells(records[index], delimiter));
      return table;
    }
  }
  return absl::InvalidArgumentError(fmt::format(
      "the file must have a header row with a column \"{}\"", key_column));
}

double ParseCellNumber(const std::string& text, char decimal_separator) {
  static const std::regex kWithPoint(
      R"((\d*|[1-9]\d{0,2}([, ']\d{3})+)(\.\d+)?([eE][-+]?\d+)?)");
  static const std::regex kWithComma(
      R"((\d*|[1-9]\d{0,2}([. ']\d{3})+)(,\d+)?([eE][-+]?\d+)?)");
  const bool has_point = decimal_separator == '.';
  if (text.size() > kMaxNumberLength ||
      !std::regex_match(text, has_point ? kWithPoint : kWithComma))
    return NAN;
  const std::string digits =
      absl::StrReplaceAll(text, {{" ", ""},
                                 {"'", ""},
                                 {".", has_point ? "." : ""},
                                 {",", has_point ? "" : "."}});
  double value = 0;
  return absl::SimpleAtod(digits, &value) ? value : NAN;
}

absl::Status MakeRowError(size_t row_number, absl::string_view message) {
  return absl::InvalidArgumentError(
      fmt::format("row {}: {}", row_number, std::string(message)));
}

}  // namespace moeserve
