#include "model/import/architecture.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "model/manifest.h"

namespace moeserve {

struct Architecture::Family {
  std::string_view model_type;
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
};

namespace {

constexpr std::array<Architecture::Family, 4> kFamilies = {{
    {.model_type = "granitemoe",
     .router = "block_sparse_moe.router.layer",
     .experts = "block_sparse_moe",
     .reads_multipliers = true},
    {.model_type = "mixtral",
     .router = "block_sparse_moe.gate",
     .experts = "block_sparse_moe.experts",
     .matrices = {"w1", "w3", "w2"}},
    {.model_type = "olmoe",
     .router = "mlp.gate",
     .experts = "mlp.experts",
     .matrices = {"gate_proj", "up_proj", "down_proj"},
     .query_key_norm = QueryKeyNorm::kPerProjection,
     .reads_norm_topk_prob = true},
    {.model_type = "qwen3_moe",
     .intermediate_size_key = "moe_intermediate_size",
     .router = "mlp.gate",
     .experts = "mlp.experts",
     .matrices = {"gate_proj", "up_proj", "down_proj"},
     .query_key_norm = QueryKeyNorm::kPerHead,
     .reads_norm_topk_prob = true},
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

// Rejects the settings that would change the result, and have no tensor.
absl::Status CheckFixedSettings(const json::value& root) {
  const std::pair<std::string_view, json::value> settings[] = {
      {"/hidden_act", "silu"},
      {"/clip_qkv", nullptr},
      {"/quantization_config", nullptr},
      {"/rope_scaling", nullptr},
      {"/rope_parameters/rope_type", "default"},
      {"/partial_rotary_factor", 1.0},
      {"/rope_parameters/partial_rotary_factor", 1.0}};
  for (const auto& [path, expected] : settings) {
    const json::value* value = FindJson(root, path);
    if (value == nullptr || *value == expected) continue;
    return absl::InvalidArgumentError(
        fmt::format("{} must be {}; got {:.200}", path.substr(1),
                    json::serialize(expected), json::serialize(*value)));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status Architecture::CheckModelType(const json::value& root) {
  return FindFamily(root).status();
}

absl::StatusOr<Architecture> Architecture::Parse(const json::value& root,
                                                 bool has_output_head) {
  Architecture result;
  ASSIGN_OR_RETURN(result.family_, FindFamily(root));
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
  // Older versions of transformers omit this key if it is true.
  result.has_tied_embeddings_ = !has_output_head;
  RETURN_IF_ERROR(ReadOptionalField(root, "tie_word_embeddings",
                                    result.has_tied_embeddings_));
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
  const json::value* rope = FindJson(root, "/rope_parameters");
  RETURN_IF_ERROR(ReadRequiredField(rope != nullptr ? *rope : root,
                                    "rope_theta", config_.rope_theta));
  // Within a sliding window, attention is the same as without one.
  int window_size = kMaxContextLength;
  bool has_window = true;
  RETURN_IF_ERROR(ReadOptionalField(root, "use_sliding_window", has_window));
  if (has_window)
    RETURN_IF_ERROR(ReadOptionalField(root, "sliding_window", window_size));
  config_.context_length =
      std::min({config_.context_length, window_size, kMaxContextLength});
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
