#include "model/tokenizer_file.h"

#include "base/file.h"
#include "base/status_macros.h"
#include "model/checksum.h"
#include "model/manifest.h"

namespace moeserve {

absl::Status VerifyTokenizerFile(const std::filesystem::path& model_directory) {
  ASSIGN_OR_RETURN(const ModelManifest manifest, LoadManifest(model_directory));
  const std::filesystem::path path = model_directory / kTokenizerFileName;
  ASSIGN_OR_RETURN(const std::string contents, ReadFile(path));
  return CompareChecksums(path.string(), manifest.tokenizer_checksum,
                          ComputeChecksum(contents));
}

absl::StatusOr<Tokenizer> LoadVerifiedTokenizer(
    const std::filesystem::path& model_directory) {
  RETURN_IF_ERROR(VerifyTokenizerFile(model_directory));
  return Tokenizer::Load(model_directory);
}

}  // namespace moeserve
