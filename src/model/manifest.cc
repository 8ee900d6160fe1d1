#include "model/manifest.h"

#include <fmt/format.h>

#include <array>
#include <bit>
#include <vector>

#include "base/file.h"
#include "base/json/json_fields.h"
#include "base/text_file.h"
#include "model/checksum.h"
#include "model/kernels/matrix.h"

namespace moeserve {
namespace {

struct IntegerField {
  const char* key;  // As in Hugging Face's MixtralConfig.
  int ModelConfig::*member;
  int minimum;
  int maximum;
  int multiple = 1;
};

constexpr char kTopCountKey[] = "num_experts_per_tok";

constexpr std::array<IntegerField, 11> kIntegerFields = {{
    {"num_hidden_layers", &ModelConfig::layer_count, 1, 255},
    {"num_local_experts", &ModelConfig::expert_count, 1, kMaxExpertCount},
    {"hidden_size", &ModelConfig::hidden_size, 1, 8192, kDimensionMultiple},
    {"intermediate_size", &ModelConfig::intermediate_size, 1, kMaxColumnCount,
     kDimensionMultiple},
    {"num_attention_heads", &ModelConfig::head_count, 1, 64},
    {"num_key_value_heads", &ModelConfig::kv_head_count, 1, 64},
    {"head_dim", &ModelConfig::head_size, 32, 128},
    {"vocab_size", &ModelConfig::vocabulary_size, 1, kMaxVocabularySize},
    {"max_position_embeddings", &ModelConfig::context_length, 2,
     kMaxContextLength},
    {"bos_token_id", &ModelConfig::bos_token, 0, kMaxVocabularySize},
    {"eos_token_id", &ModelConfig::eos_token, 0, kMaxVocabularySize},
}};

struct FloatField {
  const char* key;
  float ModelConfig::*member;
  float minimum;
  float maximum;
};

constexpr std::array<FloatField, 2> kFloatFields = {{
    {"rope_theta", &ModelConfig::rope_theta, 1, 1e9},
    {"rms_norm_eps", &ModelConfig::norm_epsilon, 1e-12, 1},
}};

struct ChecksumField {
  const char* key;
  uint64_t ModelManifest::*member;
};

constexpr std::array<ChecksumField, 3> kChecksumFields = {{
    {"tokenizer_checksum", &ModelManifest::tokenizer_checksum},
    {"dense_header_checksum", &ModelManifest::dense_header_checksum},
    {"experts_header_checksum", &ModelManifest::experts_header_checksum},
}};

// Covers the values that affect the output, so not the name, the origin or the
// formatting of the file.
uint64_t ComputeManifestChecksum(const ModelManifest& manifest) {
  const ModelConfig& config = manifest.config;
  std::vector<uint64_t> values = {static_cast<uint64_t>(config.arithmetic)};
  for (const IntegerField& field : kIntegerFields) {
    values.push_back(config.*field.member);
  }
  for (const FloatField& field : kFloatFields) {
    values.push_back(std::bit_cast<uint32_t>(config.*field.member));
  }
  for (const ChecksumField& field : kChecksumFields) {
    values.push_back(manifest.*field.member);
  }
  if (config.IsImported()) {
    values.push_back(config.experts_per_token);
    values.push_back(static_cast<uint64_t>(config.gate_softmax));
    values.push_back(static_cast<uint64_t>(config.query_key_norm));
    values.push_back(ComputeChecksum(manifest.chat_format));
    values.insert(values.end(), config.other_eos_tokens.begin(),
                  config.other_eos_tokens.end());
  }
  return ComputeChecksum(std::as_bytes(std::span(values)));
}

template <typename Number>
absl::Status RequireFieldRange(const char* key, Number value, Number minimum,
                               Number maximum) {
  if (value >= minimum && value <= maximum) return absl::OkStatus();
  return absl::InvalidArgumentError(
      minimum == maximum
          ? fmt::format("{} must be {}; got {}", key, minimum, value)
          : fmt::format("{} must be in [{}, {}]; got {}", key, minimum, maximum,
                        value));
}

template <typename Enum>
absl::StatusOr<Enum> GetEnumField(const json::object& object, const char* key,
                                  Enum first, Enum last) {
  ASSIGN_OR_RETURN(const int value, GetJsonField<int>(object, key));
  RETURN_IF_ERROR(RequireFieldRange(key, value, static_cast<int>(first),
                                    static_cast<int>(last)));
  return static_cast<Enum>(value);
}

absl::Status RequireMultiple(const char* name, int value, int multiple) {
  if (value % multiple == 0) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "{} must be a multiple of {}; got {}", name, multiple, value));
}

absl::Status ValidateRelations(const ModelConfig& config) {
  if (!std::has_single_bit(static_cast<unsigned>(config.head_size))) {
    return absl::InvalidArgumentError(fmt::format(
        "head_dim must be 32, 64 or 128; got {}", config.head_size));
  }
  if (std::max(config.bos_token, config.eos_token) >= config.vocabulary_size) {
    return absl::InvalidArgumentError(fmt::format(
        "bos_token_id and eos_token_id must be less than {}; got {} and {}",
        config.vocabulary_size, config.bos_token, config.eos_token));
  }
  if (config.IsImported()) {
    RETURN_IF_ERROR(
        RequireMultiple("head_dim", config.head_size, kHadamardSize));
    RETURN_IF_ERROR(RequireFieldRange(kTopCountKey, config.experts_per_token, 1,
                                      kMaxExpertsPerToken));
  } else {
    RETURN_IF_ERROR(RequireFieldRange(kTopCountKey, config.experts_per_token,
                                      kPresetExpertsPerToken,
                                      kPresetExpertsPerToken));
    RETURN_IF_ERROR(RequireMultiple("vocab_size", config.vocabulary_size,
                                    kDimensionMultiple));
  }
  RETURN_IF_ERROR(RequireFieldRange("num_local_experts", config.expert_count,
                                    config.experts_per_token, kMaxExpertCount));
  for (const TokenId token : config.other_eos_tokens)
    RETURN_IF_ERROR(RequireFieldRange("eos_token_id", token, 0,
                                      config.vocabulary_size - 1));
  RETURN_IF_ERROR(RequireMultiple("num_attention_heads", config.head_count,
                                  config.kv_head_count));
  return RequireMultiple("num_attention_heads * head_dim",
                         config.head_count * config.head_size,
                         kDimensionMultiple);
}

absl::StatusOr<ModelConfig> ParseDimensions(const json::object& root) {
  ModelConfig config;
  ASSIGN_OR_RETURN(config.arithmetic,
                   GetEnumField(root, kFormatVersionKey, Arithmetic::kSeeded,
                                Arithmetic::kTrained));
  ASSIGN_OR_RETURN(config.experts_per_token,
                   GetJsonField<int>(root, kTopCountKey));
  for (const IntegerField& field : kIntegerFields) {
    ASSIGN_OR_RETURN(config.*field.member, GetJsonField<int>(root, field.key));
  }
  for (const FloatField& field : kFloatFields) {
    ASSIGN_OR_RETURN(config.*field.member,
                     GetJsonField<float>(root, field.key));
  }
  if (config.IsImported()) {
    ASSIGN_OR_RETURN(
        config.gate_softmax,
        GetEnumField(root, "gate_softmax", GateSoftmax::kOverSelected,
                     GateSoftmax::kOverAll));
    ASSIGN_OR_RETURN(config.query_key_norm,
                     GetEnumField(root, "qk_norm", QueryKeyNorm::kNone,
                                  QueryKeyNorm::kPerProjection));
    ASSIGN_OR_RETURN(
        config.other_eos_tokens,
        GetJsonField<std::vector<TokenId>>(root, "other_eos_token_ids"));
  }
  RETURN_IF_ERROR(ValidateModelConfig(config));
  return config;
}

}  // namespace

absl::Status ValidateModelConfig(const ModelConfig& config) {
  for (const IntegerField& field : kIntegerFields) {
    RETURN_IF_ERROR(RequireFieldRange(field.key, config.*field.member,
                                      field.minimum, field.maximum));
    RETURN_IF_ERROR(
        RequireMultiple(field.key, config.*field.member, field.multiple));
  }
  for (const FloatField& field : kFloatFields) {
    RETURN_IF_ERROR(RequireFieldRange(field.key, config.*field.member,
                                      field.minimum, field.maximum));
  }
  return ValidateRelations(config);
}

std::string SerializeManifest(const ModelManifest& manifest) {
  const ModelConfig& config = manifest.config;
  std::string text = "{\n";
  const auto append_field = [&text](const char* key, const auto& value) {
    text += fmt::format("  \"{}\": {},\n", key, value);
  };
  if (config.IsImported()) {
    append_field("gate_softmax", static_cast<int>(config.gate_softmax));
    append_field("qk_norm", static_cast<int>(config.query_key_norm));
    append_field("other_eos_token_ids",
                 json::serialize(json::value_from(config.other_eos_tokens)));
    append_field("chat_format",
                 manifest.chat_format.empty() ? "null" : manifest.chat_format);
  } else {
    append_field("architectures", R"(["MixtralForCausalLM"])");
    append_field("model_type", R"("mixtral")");
  }
  append_field(kTopCountKey, config.experts_per_token);
  for (const IntegerField& field : kIntegerFields) {
    append_field(field.key, manifest.config.*field.member);
  }
  for (const FloatField& field : kFloatFields) {
    append_field(field.key, manifest.config.*field.member);
  }
  append_field(kFormatVersionKey, static_cast<int>(config.arithmetic));
  append_field("name", json::serialize(json::string(manifest.config.name)));
  append_field("origin", json::serialize(json::string(manifest.origin)));
  for (const ChecksumField& field : kChecksumFields) {
    append_field(field.key, '"' + FormatChecksum(manifest.*field.member) + '"');
  }
  return fmt::format("{}  \"checksum\": \"{}\"\n}}\n", text,
                     FormatChecksum(ComputeManifestChecksum(manifest)));
}

absl::StatusOr<ModelManifest> ParseManifest(std::string_view text) {
  ASSIGN_OR_RETURN(const json::object root, ParseJsonObject(text));

  ModelManifest manifest;
  ASSIGN_OR_RETURN(manifest.config, ParseDimensions(root));
  if (const json::value* format = root.if_contains("chat_format");
      manifest.config.IsImported() && format != nullptr && !format->is_null()) {
    manifest.chat_format = json::serialize(*format);
  }
  ASSIGN_OR_RETURN(manifest.config.name,
                   GetJsonField<std::string>(root, "name"));
  if (manifest.config.name.empty())
    return absl::InvalidArgumentError("name must not be empty");
  ASSIGN_OR_RETURN(manifest.origin, GetJsonField<std::string>(root, "origin"));
  for (const ChecksumField& field : kChecksumFields) {
    ASSIGN_OR_RETURN(manifest.*field.member, GetChecksumField(root, field.key));
  }
  ASSIGN_OR_RETURN(const uint64_t checksum, GetChecksumField(root, "checksum"));
  RETURN_IF_ERROR(CompareChecksums("the file", checksum,
                                   ComputeManifestChecksum(manifest)));
  const std::array<uint64_t, 2> identity = {
      checksum, static_cast<uint64_t>(manifest.config.arithmetic)};
  manifest.config.fingerprint =
      ComputeChecksum(std::as_bytes(std::span(identity)));
  return manifest;
}

absl::StatusOr<ModelManifest> LoadManifest(
    const std::filesystem::path& model_directory) {
  const std::filesystem::path path = model_directory / kConfigFileName;
  const absl::StatusOr<std::string> text = ReadTextFile(path);
  if (absl::IsNotFound(text.status())) {
    return absl::NotFoundError(
        fmt::format("{} does not exist; create the model with `moeserve model "
                    "generate` or `moeserve model import`",
                    path.string()));
  }
  RETURN_IF_ERROR(text.status());
  absl::StatusOr<ModelManifest> manifest = ParseManifest(*text);
  if (!manifest.ok()) return AddPathToError(path, manifest.status());
  return manifest;
}

}  // namespace moeserve
