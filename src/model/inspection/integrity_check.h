#ifndef MOESERVE_MODEL_INSPECTION_INTEGRITY_CHECK_H_
#define MOESERVE_MODEL_INSPECTION_INTEGRITY_CHECK_H_

#include <filesystem>

#include "absl/status/status.h"

namespace moeserve {

// Reads every file of a model and verifies all checksums. An error names the
// file and, within a safetensors file, the tensor.
absl::Status CheckModelIntegrity(const std::filesystem::path& model_directory,
                                 int thread_count);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_INSPECTION_INTEGRITY_CHECK_H_
