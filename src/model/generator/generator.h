#ifndef MOESERVE_MODEL_GENERATOR_GENERATOR_H_
#define MOESERVE_MODEL_GENERATOR_GENERATOR_H_

#include <cstdint>
#include <filesystem>
#include <string>

#include "absl/status/status.h"
#include "base/machine.h"

namespace moeserve {

struct GeneratorOptions {
  std::string preset = "standard";  // One of GetPresetNames().
  uint64_t seed = 1;
  // In [0, 1]: how strongly a token's topic selects its experts.
  float locality = 1;
  int thread_count = GetCoreCount();  // Does not affect the output.
};

// Writes the seeded model to `model_directory`, which is created if necessary,
// and replaces a model that it holds. config.json is written last, so after a
// crash the directory holds either a complete model or none.
absl::Status GenerateModel(const GeneratorOptions& options,
                           const std::filesystem::path& model_directory);

// Like GenerateModel(), but keeps a model that this version generated from the
// same options, or with `should_keep_any` whatever has a config.json. Processes
// may call it concurrently on one directory.
absl::Status GenerateModelIfAbsent(const GeneratorOptions& options,
                                   const std::filesystem::path& model_directory,
                                   bool should_keep_any = false);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GENERATOR_GENERATOR_H_
