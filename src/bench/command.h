#ifndef MOESERVE_BENCH_COMMAND_H_
#define MOESERVE_BENCH_COMMAND_H_

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "bench/run.h"

namespace moeserve::bench {

// The flags of `moeserve bench`.
struct CommandOptions {
  std::filesystem::path cluster_file;
  std::vector<std::string> urls;
  std::string api_key;
  std::filesystem::path model_directory;  // Replaces that of the cluster file.
  std::filesystem::path prompt_file;
  std::vector<TokenId> prompt_file_tokens;  // For `workload.text_tokens`.
  WorkloadOptions workload;
  std::filesystem::path trace_file;
  std::optional<double> warm_up_s;
  std::optional<double> duration_s;
  RunOptions run;  // Without the window.
  bool is_search = false;
  bool should_measure_roofline = false;
  std::filesystem::path trace_output_file;
  std::filesystem::path result_output_file;
  std::vector<std::filesystem::path> merge_files;
};

// Runs, searches or merges, and returns the report.
absl::StatusOr<json::object> RunCommand(CommandOptions options);

// Returns an error if `report` counts a violation.
absl::Status CheckReport(const json::value& report);

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_COMMAND_H_
