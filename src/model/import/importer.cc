#include "model/import/importer.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "absl/cleanup/cleanup.h"
#include "base/parallel_tasks.h"
#include "base/progress_counter.h"
#include "base/text_file.h"
#include "model/checksum.h"
#include "model/import/tokenizer_settings.h"
#include "model/import/weight_converter.h"
#include "model/manifest.h"
#include "model/model_directory.h"
#include "model/text/chat_format.h"
#include "model/text/json_tokenizer.h"
#include "model/text/tokenizer.h"

namespace moeserve {
namespace {

namespace fs = std::filesystem;

// Limits the thread count, since each thread holds two copies of an expert.
constexpr size_t kMaxExpertBufferByteCount = size_t{1} << 30;

// Returns ModelManifest::chat_format.
absl::StatusOr<std::string> SelectChatFormat(
    const ImportOptions& options, const TokenizerSettings& settings) {
  if (!options.chat_format.empty()) {
    const std::string built_in = GetBuiltInChatFormat(options.chat_format);
    if (!built_in.empty()) return built_in;
    const absl::StatusOr<json::value> format =
        ReadJsonFile(options.chat_format);
    if (absl::IsNotFound(format.status())) {
      return absl::NotFoundError(fmt::format(
          "--chat-format must be {} or a JSON file; got {}",
          fmt::join(ListBuiltInChatFormats(), ", "), options.chat_format));
    }
    RETURN_IF_ERROR(format.status());
    return json::serialize(*format);
  }
  return GetChatFormatOfTemplate(settings.chat_template());
}

absl::StatusOr<ModelManifest> DescribeModel(const ImportOptions& options,
                                            const json::value& root,
                                            const Architecture& architecture,
                                            const std::string& tokenizer_text) {
  const fs::path& directory = options.checkpoint_directory;
  const auto tokenizer = JsonTokenizer::Parse(tokenizer_text);
  if (!tokenizer.ok())
    return AddPathToError(directory / kJsonTokenizerFileName,
                          tokenizer.status());
  ModelManifest manifest{
      .config = architecture.config(),
      .origin = fmt::format("import model_type={}",
                            GetJsonString(root, "/model_type")),
      .tokenizer_checksum = ComputeChecksum(tokenizer_text)};
  ModelConfig& config = manifest.config;
  std::error_code ignored_error;
  config.name =
      options.name.empty()
          ? fs::canonical(directory, ignored_error).filename().string()
          : options.name;
  // The rows after the tokenizer's last id are padding, and must not be
  // sampled.
  const int token_count = static_cast<int>(tokenizer->tokens().size());
  if (token_count > config.vocabulary_size) {
    return absl::InvalidArgumentError(fmt::format(
        "{} must have at most vocab_size = {} tokens; got {}",
        kJsonTokenizerFileName, config.vocabulary_size, token_count));
  }
  config.vocabulary_size = token_count;
  if (options.context_length > config.context_length) {
    return absl::InvalidArgumentError(
        fmt::format("--context-length must be at most {}; got {}",
                    config.context_length, *options.context_length));
  }
  config.context_length =
      options.context_length.value_or(config.context_length);
  ASSIGN_OR_RETURN(const auto settings, TokenizerSettings::Load(directory));
  RETURN_IF_ERROR(settings.CheckTokenizer(
      *tokenizer, architecture.config().vocabulary_size));
  RETURN_IF_ERROR(settings.ReadSpecialTokens(root, *tokenizer, config));
  ASSIGN_OR_RETURN(manifest.chat_format, SelectChatFormat(options, settings));
  // The nodes make the same checks.
  RETURN_IF_ERROR(ParseManifest(SerializeManifest(manifest)).status());
  RETURN_IF_ERROR(Tokenizer::ParseImported(tokenizer_text, manifest).status());
  return manifest;
}

absl::Status WriteImportedModel(const WeightConverter& converter,
                                ModelManifest manifest,
                                const std::string& tokenizer_text,
                                int thread_count, const fs::path& path) {
  ASSIGN_OR_RETURN(const File directory, CreateAndLockDirectory(path));
  RETURN_IF_ERROR(CheckModelIsReplaceable(directory));
  const absl::Cleanup remove_temporary_files = [&path] {
    std::error_code ignored_error;
    for (const std::string name : {kDenseFileName, kExpertsFileName})
      fs::remove(path / (name + kTemporarySuffix), ignored_error);
  };
  const ModelConfig& config = manifest.config;
  const DenseFileLayout layout = GetDenseFileLayout(config);
  ASSIGN_OR_RETURN(
      SafetensorsWriter dense,
      SafetensorsWriter::Create(path / kDenseFileName, layout.tensors));
  ASSIGN_OR_RETURN(SafetensorsWriter experts,
                   SafetensorsWriter::Create(path / kExpertsFileName,
                                             GetExpertTensorSpecs(config)));
  TaskPool pool(std::clamp<int>(kMaxExpertBufferByteCount /
                                    (2 * GetExpertTensorByteSize(config)),
                                1, thread_count),
                "import");
  RETURN_IF_ERROR(RunTasks(pool, layout.parameters.size(), [&](int index) {
    return converter.WriteParameter(layout.parameters[index], dense);
  }));
  const int expert_count = config.layer_count * config.expert_count;
  ProgressCounter progress("experts imported", expert_count);
  RETURN_IF_ERROR(RunTasks(pool, expert_count, [&](int index) {
    RETURN_IF_ERROR(converter.WriteExpert(
        index / config.expert_count, index % config.expert_count, experts));
    progress.Increment();
    return absl::OkStatus();
  }));

  RETURN_IF_ERROR(InvalidateModel(directory));
  ASSIGN_OR_RETURN(manifest.dense_header_checksum, dense.Commit());
  ASSIGN_OR_RETURN(manifest.experts_header_checksum, experts.Commit());
  // This syncs the directory, so the renames are durable before config.json.
  RETURN_IF_ERROR(
      WriteFileAtomically(path / kJsonTokenizerFileName, tokenizer_text));
  return WriteFileAtomically(path / kConfigFileName,
                             SerializeManifest(manifest));
}

}  // namespace

absl::Status ImportModel(const ImportOptions& options,
                         const fs::path& model_directory) {
  const fs::path& directory = options.checkpoint_directory;
  const fs::path config_path = directory / kConfigFileName;
  ASSIGN_OR_RETURN(const json::value root, ReadJsonFile(config_path));
  if (const absl::Status status = Architecture::CheckModelType(root);
      !status.ok())
    return AddPathToError(config_path, status);
  ASSIGN_OR_RETURN(const Checkpoint checkpoint, Checkpoint::Open(directory));
  const absl::StatusOr<Architecture> architecture = Architecture::Parse(
      root, checkpoint.tensors().contains("lm_head.weight"));
  if (!architecture.ok())
    return AddPathToError(config_path, architecture.status());
  ASSIGN_OR_RETURN(const std::string tokenizer_text,
                   ReadTextFile(directory / kJsonTokenizerFileName));
  ASSIGN_OR_RETURN(const ModelManifest manifest,
                   DescribeModel(options, root, *architecture, tokenizer_text));
  const WeightConverter converter(checkpoint, *architecture, manifest.config);
  if (const absl::Status status = converter.CheckTensors(); !status.ok())
    return AddPathToError(directory, status);
  RETURN_IF_ERROR(WriteImportedModel(converter, manifest, tokenizer_text,
                                     options.thread_count, model_directory));
  if (manifest.chat_format.empty()) {
    spdlog::warn(
        "the chat template is unknown, so the model serves only "
        "/v1/completions; for chat, import it with --chat-format");
  }
  return absl::OkStatus();
}

}  // namespace moeserve
