#ifndef MOESERVE_MODEL_MANIFEST_H_
#define MOESERVE_MODEL_MANIFEST_H_

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "model/config.h"

namespace moeserve {

// Its value is that of the model's Arithmetic. Add a version when the files
// change, the packed layout of an expert included.
inline constexpr char kFormatVersionKey[] = "moeserve_format_version";

inline constexpr int kMaxVocabularySize = 1 << 18;
inline constexpr int kMaxContextLength = 32768;

inline constexpr char kConfigFileName[] = "config.json";
inline constexpr char kDenseFileName[] = "dense.safetensors";
inline constexpr char kExpertsFileName[] = "experts.safetensors";

// All of config.json. It is the root of a checksum tree: it covers itself, the
// tokenizer and the safetensors headers, which cover their tensors.
struct ModelManifest {
  ModelConfig config;
  std::string origin;  // Describes how the weights were produced.
  uint64_t tokenizer_checksum = 0;
  uint64_t dense_header_checksum = 0;
  uint64_t experts_header_checksum = 0;
  // Of an imported model; as json::serialize() writes it; see
  // text/chat_format.h. Empty if it has none.
  std::string chat_format;
};

// Returns an error, which names the key of config.json, unless the kernels
// support `config`.
absl::Status ValidateModelConfig(const ModelConfig& config);

// Ignores `manifest.config.fingerprint`, which is derived when parsing.
std::string SerializeManifest(const ModelManifest& manifest);

// Returns an error unless the kernels support the dimensions and the text has
// the checksum that it records.
absl::StatusOr<ModelManifest> ParseManifest(std::string_view text);

absl::StatusOr<ModelManifest> LoadManifest(
    const std::filesystem::path& model_directory);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_MANIFEST_H_
