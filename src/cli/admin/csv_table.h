#ifndef MOESERVE_CLI_ADMIN_CSV_TABLE_H_
#define MOESERVE_CLI_ADMIN_CSV_TABLE_H_

#include <string>
#include <vector>

#include "absl/status/statusor.h"

namespace moeserve {

using Cells = std::vector<std::string>;

struct CsvTable {
  size_t header_row_number = 0;
  Cells columns;
  std::vector<Cells> rows;  // Those below the header.
  std::vector<Cells> title_rows;
};

// Parses CSV as spreadsheets save it, delimited by commas, semicolons or tabs.
// The header is the first row with a cell `key_column`; titles may precede it.
absl::StatusOr<CsvTable> ParseCsvTable(const std::string& text,
                                       const std::string& key_column);

// Returns `name` in snake case, as in CsvTable::columns.
std::string NormalizeColumnName(std::string name);

// Returns NaN unless `text` is a number, optionally in groups of three digits.
double ParseCellNumber(const std::string& text, char decimal_separator);

absl::Status MakeRowError(size_t row_number, absl::string_view message);

}  // namespace moeserve

#endif  // MOESERVE_CLI_ADMIN_CSV_TABLE_H_
