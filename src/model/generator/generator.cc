#include "model/generator/generator.h"

#include <fmt/format.h>

#include "base/file.h"
#include "base/mapped_memory.h"
#include "base/parallel_tasks.h"
#include "base/progress_counter.h"
#include "base/status_macros.h"
#include "model/checksum.h"
#include "model/generator/presets.h"
#include "model/generator/seeded_weights.h"
#include "model/manifest.h"
#include "model/model_directory.h"
#include "model/text/tokenizer_generator.h"

namespace moeserve {
namespace {

namespace fs = std::filesystem;

// Returns the manifest that `options` describe, without its checksums.
absl::StatusOr<ModelManifest> DescribeModel(const GeneratorOptions& options) {
  if (!(options.locality >= 0 && options.locality <= 1)) {
    return absl::InvalidArgumentError(
        fmt::format("locality must be in [0, 1]; got {}", options.locality));
  }
  if (options.thread_count < 1) {
    return absl::InvalidArgumentError(fmt::format(
        "thread_count must be at least 1; got {}", options.thread_count));
  }
  ASSIGN_OR_RETURN(const ModelConfig config, GetPresetConfig(options.preset));
  return ModelManifest{
      .config = config,
      .origin = fmt::format("generator={} model={} seed={} locality={}",
                            kSeededWeightsVersion, config.name, options.seed,
                            options.locality)};
}

absl::Status WriteParameter(const SeededWeights& weights,
                            const DenseParameter& parameter,
                            SafetensorsWriter& writer) {
  const auto write = [&writer](int index, const auto& elements) {
    return writer.WriteTensor(index, std::as_bytes(std::span(elements)));
  };
  if (parameter.IsNorm()) {
    return write(parameter.tensor_index, weights.GenerateNorm(parameter));
  }
  const QuantizedRows rows = weights.GenerateMatrix(parameter);
  RETURN_IF_ERROR(write(parameter.tensor_index, rows.values));
  return write(parameter.tensor_index + 1, rows.scales);
}

// Returns the checksum of the header.
absl::StatusOr<uint64_t> WriteDenseFile(const ModelConfig& config,
                                        const SeededWeights& weights,
                                        const fs::path& path, TaskPool& pool) {
  const DenseFileLayout layout = GetDenseFileLayout(config);
  ASSIGN_OR_RETURN(SafetensorsWriter writer,
                   SafetensorsWriter::Create(path, layout.tensors));
  RETURN_IF_ERROR(RunTasks(pool, layout.parameters.size(), [&](int index) {
    return WriteParameter(weights, layout.parameters[index], writer);
  }));
  return writer.Commit();
}

absl::Status WriteLayerExperts(const ModelConfig& config,
                               const SeededWeights& weights, int layer,
                               SafetensorsWriter& writer) {
  const size_t byte_size = GetExpertTensorByteSize(config);
  ASSIGN_OR_RETURN(
      const MappedMemory packed,
      MappedMemory::Reserve(byte_size, MappedMemory::PageSize::kHuge));
  QuantizedRows rows;
  for (int expert = 0; expert < config.expert_count; ++expert) {
    weights.GenerateExpert(layer, expert, rows);
    PackExpert(GetModelExpertShape(config), rows.values.data(),
               rows.scales.data(), packed.data());
    RETURN_IF_ERROR(writer.WriteTensor(layer * config.expert_count + expert,
                                       {packed.data(), byte_size}));
  }
  return absl::OkStatus();
}

// Returns the checksum of the header.
absl::StatusOr<uint64_t> WriteExpertsFile(const ModelConfig& config,
                                          const SeededWeights& weights,
                                          const fs::path& path,
                                          TaskPool& pool) {
  ASSIGN_OR_RETURN(
      SafetensorsWriter writer,
      SafetensorsWriter::Create(path, GetExpertTensorSpecs(config)));
  ProgressCounter progress("layers generated", config.layer_count);
  RETURN_IF_ERROR(RunTasks(pool, config.layer_count, [&](int layer) {
    RETURN_IF_ERROR(WriteLayerExperts(config, weights, layer, writer));
    progress.Increment();
    return absl::OkStatus();
  }));
  return writer.Commit();
}

absl::Status WriteModel(const GeneratorOptions& options, ModelManifest manifest,
                        const File& directory) {
  RETURN_IF_ERROR(InvalidateModel(directory));
  const fs::path& path = directory.path();
  const ModelConfig& config = manifest.config;
  const std::string tokenizer_model = GenerateTokenizerModel();
  manifest.tokenizer_checksum = ComputeChecksum(tokenizer_model);
  ASSIGN_OR_RETURN(Tokenizer tokenizer, Tokenizer::Parse(tokenizer_model));
  const SeededWeights weights(config, std::move(tokenizer), options.seed,
                              options.locality);
  TaskPool pool(options.thread_count, "generator");
  ASSIGN_OR_RETURN(
      manifest.dense_header_checksum,
      WriteDenseFile(config, weights, path / kDenseFileName, pool));
  ASSIGN_OR_RETURN(
      manifest.experts_header_checksum,
      WriteExpertsFile(config, weights, path / kExpertsFileName, pool));
  // This syncs the directory, so the renames above are durable before
  // config.json appears.
  RETURN_IF_ERROR(
      WriteFileAtomically(path / kTokenizerFileName, tokenizer_model));
  return WriteFileAtomically(path / kConfigFileName,
                             SerializeManifest(manifest));
}

}  // namespace

absl::Status GenerateModel(const GeneratorOptions& options,
                           const fs::path& model_directory) {
  ASSIGN_OR_RETURN(const ModelManifest manifest, DescribeModel(options));
  ASSIGN_OR_RETURN(const File directory,
                   CreateAndLockDirectory(model_directory));
  return WriteModel(options, manifest, directory);
}

absl::Status GenerateModelIfAbsent(const GeneratorOptions& options,
                                   const fs::path& model_directory,
                                   bool should_keep_any) {
  ASSIGN_OR_RETURN(const ModelManifest manifest, DescribeModel(options));
  ASSIGN_OR_RETURN(const File directory,
                   CreateAndLockDirectory(model_directory));
  const absl::StatusOr<ModelManifest> existing = LoadManifest(model_directory);
  if (should_keep_any ? !absl::IsNotFound(existing.status())
                      : existing.ok() && existing->origin == manifest.origin) {
    return absl::OkStatus();
  }
  return WriteModel(options, manifest, directory);
}

}  // namespace moeserve
