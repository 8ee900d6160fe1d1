#ifndef MOESERVE_CLI_UP_LOCAL_WORKERS_H_
#define MOESERVE_CLI_UP_LOCAL_WORKERS_H_

#include <filesystem>
#include <map>
#include <string>

#include "cli/up/cluster_options.h"
#include "cli/up/data_directory.h"

// The provider of `up --autoscale`. The controllers' commands create and remove
// an empty file for each worker, and `up` runs the workers that have one.
namespace moeserve {

std::string GetWorkerName(int index);

std::map<std::string, std::string> GetLocalWorkerFlags(
    const ClusterOptions& options, const DataDirectory& directory);

// Disables all other workers.
absl::Status EnableInitialWorkers(
    const std::filesystem::path& worker_directory);

bool IsWorkerEnabled(const std::filesystem::path& worker_directory, int index);

}  // namespace moeserve

#endif  // MOESERVE_CLI_UP_LOCAL_WORKERS_H_
