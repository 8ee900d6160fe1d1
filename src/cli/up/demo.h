#ifndef MOESERVE_CLI_UP_DEMO_H_
#define MOESERVE_CLI_UP_DEMO_H_

#include <filesystem>

#include "absl/status/status.h"

namespace moeserve {

// Streams a sample completion to stdout as the first tenant of `cluster_file`,
// compares it with the reference, and prints its bill and a curl command.
// Skips that if the operator has revoked or limited the tenant's access.
absl::Status RunDemo(const std::filesystem::path& cluster_file);

}  // namespace moeserve

#endif  // MOESERVE_CLI_UP_DEMO_H_
