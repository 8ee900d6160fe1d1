#include "model/import/architecture.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "model/manifest.h"

namespace moeserve {

struct Architecture::Family {
  std::string_view model_type;
  // The values that transformers gives to absent keys, as a JSON object. Every
  // saved configuration has the dimensions that these omit.
  std::string_view defaults;
  const char* intermediate_size_key = "intermediate_size";
  // Tensor names, after "model.layers.L.".
  std::string_view router;
  std::string_view experts;
  // The gate, up and down matrices, after `experts` and the index. If empty,
  // two tensors hold all experts of a layer.
  std::array<std::string_view, 3> matrices{};
  QueryKeyNorm query_key_norm = QueryKeyNorm::kNone;
  bool reads_norm_topk_prob = false;
  bool reads_multipliers = false;
  bool reads_use_sliding_window = false;
};

namespace {

constexpr std::array<Architecture::Family, 4> kFamilies = {{
    {.model_type = "granitemoe",
     .defaults = R"({"rms_norm_eps": 1e-6, "rope_theta": 1e4,
         "num_experts_per_tok": 2, "max_position_embeddings": 2048})",
     .router = "block_sparse_moe.router.layer",
     .experts = "block_sparse_moe",
     .reads_multipliers = true},
    {.model_type = "mixtral",
     .defaults = R"({"rms_norm_eps": 1e-5, "rope_theta": 1e6,
         "num_experts_per_tok": 2, "max_position_embeddings": 131072,
         "num_key_value_heads": 8})",
     .router = "block_sparse_moe.gate",
     .experts = "block_sparse_moe.experts",
     .matrices = {"w1", "w3", "w2"}},
    {.model_type = "olmoe",
     .defaults = R"({"rms_norm_eps": 1e-5, "rope_theta": 1e4,
         "num_experts_per_tok": 8, "max_position_embeddings": 4096})",
     .router = "mlp.gate",
     .experts = "mlp.experts",
     .matrices = {"gate_proj", "up_proj", "down_proj"},
     .query_key_norm = QueryKeyNorm::kPerProjection,
     .reads_norm_topk_prob = true},
    {.model_type = "qwen3_moe",
     .defaults = R"({"rms_norm_eps": 1e-6, "rope_theta": 1e4,
         "num_experts_per_tok": 8, "max_position_embeddings": 32768,
         "num_key_value_heads": 4, "sliding_window": 4096})",
     .intermediate_size_key = "moe_intermediate_size",
     .router = "mlp.gate",
     .experts = "mlp.experts",
     .matrices = {"gate_proj", "up_proj", "down_proj"},
     .query_key_norm = QueryKeyNorm::kPerHead,
     .reads_norm_topk_prob = true,
     .reads_use_sliding_window = true},
}};

absl::StatusOr<const Architecture::Family*> FindFamily(
    const json::value& root) {
  const std::string_view type = GetJsonString(root, "/model_type");
  const auto* family =
      std::ranges::find(kFamilies, type, &Architecture::Family::model_type);
  if (family != kFamilies.end()) return family;
  return absl::InvalidArgumentError(
      fmt::format("model_type must be granitemoe, mixtral, olmoe or qwen3_moe; "
                  "got \"{:.80}\"",
                  type));
}

absl::Status MakeSettingError(std::string_view name,
                              const json::value& expected,
                              const json::value& value) {
  return absl::InvalidArgumentError(fmt::format("{} must be {}; got {:.200}",
                                                name, json::serialize(expected),
                                                json::serialize(value)));
}

// With ReadDimensions() and ReadMultipliers(), this covers each key by which
// transformers changes the logits of these families. Null is always accepted.
absl::Status CheckFixedSettings(const json::value& root) {
  const std::pair<std::string, json::value> settings[] = {
      {"attention_bias", false},
      {"clip_qkv", nullptr},
      {"configuration_files", nullptr},
      {"decoder_sparse_step", 1},
      {"hidden_act",
       GetJsonString(root, "/hidden_act") == "swish" ? "swish" : "silu"},
      {"is_causal", true},
      {"is_encoder_decoder", false},
      {"mlp_only_layers", json::array()},
      {"num_kv_shared_layers", 0},
      {"quantization_config", nullptr},
      {"transformers_weights", nullptr}};
  for (const auto& [name, expected] : settings) {
    const json::value* value = FindJson(root, "/" + name);
    if (value != nullptr && *value != expected)
      return MakeSettingError(name, expected, *value);
  }
  return absl::OkStatus();
}

// Accepts only unscaled rotations of whole heads.
absl::Status CheckRopeSetting(const std::string& prefix, const std::string& key,
                              const json::value& value) {
  if (key == "rope_theta" || value.is_null()) return absl::OkStatus();
  if (key == "rope_type" || key == "type") {
    return value == "default"
               ? absl::OkStatus()
               : MakeSettingError(prefix + key, "default", value);
  }
  if (key == "partial_rotary_factor") {
    return GetJsonNumber(value, "") == 1
               ? absl::OkStatus()
               : MakeSettingError(prefix + key, 1, value);
  }
  return MakeSettingError(prefix + key, nullptr, value);
}

absl::Status ReadRopeTheta(const json::value& root, float& theta) {
  if (const json::value* factor = FindJson(root, "/partial_rotary_factor"))
    RETURN_IF_ERROR(CheckRopeSetting("", "partial_rotary_factor", *factor));
  // The older name takes precedence, unless it is empty.
  const json::value* scaling = FindJson(root, "/rope_scaling");
  const std::string name = scaling != nullptr && *scaling != json::object()
                               ? "rope_scaling"
                               : "rope_parameters";
  const json::value* rope = FindJson(root, "/" + name);
  if (rope == nullptr) return ReadRequiredField(root, "rope_theta", theta);
  if (!rope->is_object()) return MakeSettingError(name, nullptr, *rope);
  for (const auto& entry : rope->get_object())
    RETURN_IF_ERROR(
        CheckRopeSetting(name + ".", std::string(entry.key()), entry.value()));
  return ReadRequiredField(FindJson(*rope, "/rope_theta") ? *rope : root,
                           "rope_theta", theta);
}

}  // namespace

absl::Status Architecture::CheckModelType(const json::value& root) {
  return FindFamily(root).status();
}

absl::StatusOr<Architecture> Architecture::Parse(json::value root,
                                                 bool has_output_head) {
  Architecture result;
  ASSIGN_OR_RETURN(result.family_, FindFamily(root));
  ASSIGN_OR_RETURN(const json::object defaults,
                   ParseJsonObject(result.family_->defaults));
  root.as_object().insert(defaults.begin(), defaults.end());
  RETURN_IF_ERROR(CheckFixedSettings(root));
  RETURN_IF_ERROR(result.ReadDimensions(root));
  ModelConfig& config = result.config_;
  config.arithmetic = Arithmetic::kTrained;
  config.query_key_norm = result.family_->query_key_norm;
  if (result.family_->reads_norm_topk_prob) {
    bool is_normalized = false;
    RETURN_IF_ERROR(ReadOptionalField(root, "norm_topk_prob", is_normalized));
    if (!is_normalized) config.gate_softmax = GateSoftmax::kOverAll;
  }
  // Older versions of transformers omit this key if it is true. A stored head
  // is used in any case.
  bool is_tied = true;
  RETURN_IF_ERROR(ReadOptionalField(root, "tie_word_embeddings", is_tied));
  result.has_tied_embeddings_ = is_tied && !has_output_head;
  RETURN_IF_ERROR(ValidateModelConfig(config));
  if (result.family_->reads_multipliers)
    RETURN_IF_ERROR(result.ReadMultipliers(root));
  return result;
}

absl::Status Architecture::ReadDimensions(const json::value& root) {
  const std::pair<const char*, int ModelConfig::*> fields[] = {
      {"num_hidden_layers", &ModelConfig::layer_count},
      {FindJson(root, "/num_experts") ? "num_experts" : "num_local_experts",
       &ModelConfig::expert_count},
      {"num_experts_per_tok", &ModelConfig::experts_per_token},
      {"hidden_size", &ModelConfig::hidden_size},
      {family_->intermediate_size_key, &ModelConfig::intermediate_size},
      {"num_attention_heads", &ModelConfig::head_count},
      {"vocab_size", &ModelConfig::vocabulary_size},
      {"max_position_embeddings", &ModelConfig::context_length}};
  for (const auto& [key, member] : fields)
    RETURN_IF_ERROR(ReadRequiredField(root, key, config_.*member));
  config_.kv_head_count = config_.head_count;
  config_.head_size = config_.hidden_size / std::max(config_.head_count, 1);
  RETURN_IF_ERROR(
      ReadOptionalField(root, "num_key_value_heads", config_.kv_head_count));
  RETURN_IF_ERROR(ReadOptionalField(root, "head_dim", config_.head_size));
  RETURN_IF_ERROR(
      ReadRequiredField(root, "rms_norm_eps", config_.norm_epsilon));
  RETURN_IF_ERROR(ReadRopeTheta(root, config_.rope_theta));
  // Within a sliding window or a chunk, attention is the same as without one.
  int window_size = kMaxContextLength;
  int chunk_size = kMaxContextLength;
  bool has_window = !family_->reads_use_sliding_window;
  if (!has_window)
    RETURN_IF_ERROR(ReadOptionalField(root, "use_sliding_window", has_window));
  if (has_window)
    RETURN_IF_ERROR(ReadOptionalField(root, "sliding_window", window_size));
  RETURN_IF_ERROR(ReadOptionalField(root, "attention_chunk_size", chunk_size));
  config_.context_length = std::min(
      {config_.context_length, window_size, chunk_size, kMaxContextLength});
  return absl::OkStatus();
}

absl::Status Architecture::ReadMultipliers(const json::value& root) {
  const std::pair<const char*, float*> fields[] = {
      {"embedding_multiplier", &embedding_factor_},
      {"attention_multiplier", &query_factor_},
      {"residual_multiplier", &residual_factor_},
      {"logits_scaling", &logit_factor_}};
  for (const auto& [key, value] : fields) {
    RETURN_IF_ERROR(ReadOptionalField(root, key, *value));
    if (*value >= 1e-6F && *value <= 1e6F) continue;
    return absl::InvalidArgumentError(
        fmt::format("{} must be in [1e-6, 1e6]; got {}", key, *value));
  }
  // The kernels divide scores by this root, and the checkpoint divides logits.
  query_factor_ *= std::sqrt(static_cast<float>(config_.head_size));
  logit_factor_ = 1 / logit_factor_;
  return absl::OkStatus();
}

TensorSource Architecture::GetSource(const DenseParameter& parameter) const {
  const MatrixShape shape = parameter.shape;
  const auto get_name = [&](std::string_view name) {
    return fmt::format("model.layers.{}.{}.weight", parameter.layer, name);
  };
  const auto get_matrix = [&](std::string_view name,
                              float factor = 1) -> TensorSource {
    return {get_name(name),
            {shape.row_count, shape.column_count},
            0,
            shape.row_count,
            factor};
  };
  const auto get_vocabulary = [&](const char* name,
                                  float factor) -> TensorSource {
    return {name,
            {config_.vocabulary_size, shape.column_count},
            0,
            shape.row_count,
            factor};
  };
  const int head_norm_size = config_.query_key_norm == QueryKeyNorm::kPerHead
                                 ? config_.head_size
                                 : shape.column_count;
  constexpr char kEmbeddingName[] = "model.embed_tokens.weight";
  switch (parameter.role) {
    case DenseRole::kEmbedding:
      return get_vocabulary(kEmbeddingName, embedding_factor_);
    case DenseRole::kAttentionNorm:
      return {get_name("input_layernorm"), {shape.column_count}};
    case DenseRole::kQuery:
      return get_matrix("self_attn.q_proj", query_factor_);
    case DenseRole::kKey:
      return get_matrix("self_attn.k_proj");
    case DenseRole::kValue:
      return get_matrix("self_attn.v_proj");
    case DenseRole::kQueryNorm:
      return {get_name("self_attn.q_norm"), {head_norm_size}};
    case DenseRole::kKeyNorm:
      return {get_name("self_attn.k_norm"), {head_norm_size}};
    case DenseRole::kAttentionOutput:
      return get_matrix("self_attn.o_proj", residual_factor_);
    case DenseRole::kExpertNorm:
      return {get_name("post_attention_layernorm"), {shape.column_count}};
    case DenseRole::kRouter:
      return get_matrix(family_->router);
    case DenseRole::kFinalNorm:
      return {"model.norm.weight", {shape.column_count}};
    case DenseRole::kOutputHead:
      break;
  }
  return get_vocabulary(
      has_tied_embeddings_ ? kEmbeddingName : "lm_head.weight", logit_factor_);
}

ExpertSources Architecture::GetExpertSources(int layer, int expert) const {
  const int hidden_size = config_.hidden_size;
  const int width = config_.intermediate_size;
  const std::string prefix =
      fmt::format("model.layers.{}.{}", layer, family_->experts);
  if (family_->matrices[0].empty()) {
    const size_t index = expert;
    const std::string name = prefix + ".input_linear.weight";
    const std::vector<int64_t> shape = {config_.expert_count,
                                        int64_t{2} * width, hidden_size};
    return {{name, shape, 2 * index * width, width},
            {name, shape, (2 * index + 1) * width, width},
            {prefix + ".output_linear.weight",
             {config_.expert_count, hidden_size, width},
             index * hidden_size,
             hidden_size,
             residual_factor_}};
  }
  const auto get_name = [&](int index) {
    return fmt::format("{}.{}.{}.weight", prefix, expert,
                       family_->matrices[index]);
  };
  return {
      {get_name(0), {width, hidden_size}, 0, width},
      {get_name(1), {width, hidden_size}, 0, width},
      {get_name(2), {hidden_size, width}, 0, hidden_size, residual_factor_}};
}

}  // namespace moeserve
