#ifndef MOESERVE_MODEL_TOKENIZER_FILE_H_
#define MOESERVE_MODEL_TOKENIZER_FILE_H_

#include <filesystem>

#include "absl/status/status.h"
#include "absl/status/statusor.h"
#include "text/tokenizer.h"

namespace moeserve {

// Returns DataLoss if tokenizer.model does not have the checksum that
// config.json records.
absl::Status VerifyTokenizerFile(const std::filesystem::path& model_directory);

// VerifyTokenizerFile(), followed by Tokenizer::Load().
absl::StatusOr<Tokenizer> LoadVerifiedTokenizer(
    const std::filesystem::path& model_directory);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_TOKENIZER_FILE_H_
