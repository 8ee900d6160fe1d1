#include "cli/admin/csv_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <regex>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_replace.h"

namespace moeserve {
namespace {

constexpr size_t kMaxNumberLength = 40;

struct Records {
  std::vector<Cells> rows;
  bool has_open_quote = false;
};

// `text` ends each line with LF. Only a quote at the start of a cell opens a
// quoted section.
Records SplitRecords(const std::string& text, char delimiter) {
  Records records;
  Cells cells;
  std::string cell;
  for (size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (records.has_open_quote) {
      records.has_open_quote = character != '"' || text[index + 1] == '"';
      if (records.has_open_quote) cell += character;
      if (records.has_open_quote && character == '"') ++index;
    } else if (character == delimiter || character == '\n') {
      cells.emplace_back(absl::StripAsciiWhitespace(cell));
      cell.clear();
      if (character == '\n') records.rows.push_back(std::exchange(cells, {}));
    } else if (character == '"' && cell.empty()) {
      records.has_open_quote = true;
    } else if (!cell.empty() || !absl::ascii_isspace(character)) {
      cell += character;
    }
  }
  return records;
}

}  // namespace

std::string NormalizeColumnName(std::string name) {
  absl::RemoveExtraAsciiWhitespace(&name);
  return absl::StrReplaceAll(absl::AsciiStrToLower(name),
                             {{" ", "_"}, {"\n", "_"}, {"-", "_"}});
}

absl::StatusOr<CsvTable> ParseCsvTable(const std::string& text,
                                       const std::string& key_column) {
  const std::string lines =
      absl::StrReplaceAll(
          text,
          {{"\r\n", "\n"}, {"\r", "\n"}, {"\u00a0", " "}, {"\u202f", " "}}) +
      '\n';
  absl::StatusOr<CsvTable> table = absl::InvalidArgumentError(fmt::format(
      "the file must have a header row with a column \"{}\"", key_column));
  // The delimiter is the one that gives the earliest header.
  size_t header_index = SIZE_MAX;
  for (const char delimiter : {',', ';', '\t'}) {
    Records records = SplitRecords(lines, delimiter);
    std::vector<Cells>& rows = records.rows;
    for (size_t index = 0; index < std::min(rows.size(), header_index);
         ++index) {
      Cells columns = rows[index];
      std::ranges::transform(columns, columns.begin(), NormalizeColumnName);
      if (std::ranges::count(columns, key_column) == 0) continue;
      header_index = index;
      table = CsvTable{index + 1,
                       columns,
                       {rows.begin() + index + 1, rows.end()},
                       {rows.begin(), rows.begin() + index}};
      if (records.has_open_quote)
        table = MakeRowError(rows.size() + 1, "a quote is not closed");
    }
  }
  return table;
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
