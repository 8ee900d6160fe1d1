#ifndef MOESERVE_MODEL_TOKENIZER_FILE_H_
#define MOESERVE_MODEL_TOKENIZER_FILE_H_

#include <filesystem>

#include "absl/status/status.h"

namespace moeserve {

// Returns DataLoss if tokenizer.model does not have the checksum that
// config.json records. Call it before loading the tokenizer.
absl::Status VerifyTokenizerFile(const std::filesystem::path& model_directory);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_TOKENIZER_FILE_H_
