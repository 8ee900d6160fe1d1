#include "model/tensor_specs.h"

#include <fmt/format.h>

#include <string>

#include "base/mapped_memory.h"

namespace moeserve {
namespace {

void AddParameter(DenseFileLayout& layout, const std::string& name,
                  DenseParameter parameter) {
  parameter.tensor_index = static_cast<int>(layout.tensors.size());
  layout.parameters.push_back(parameter);
  const auto [row_count, column_count] = parameter.shape;
  if (parameter.IsNorm()) {
    layout.tensors.push_back(
        {name + ".weight", TensorType::kFloat32, {column_count}});
    return;
  }
  layout.tensors.push_back(
      {name + ".weight", TensorType::kInt8, {row_count, column_count}});
  layout.tensors.push_back(
      {name + ".weight_scale", TensorType::kFloat32, {row_count}});
}

}  // namespace

DenseFileLayout GetDenseFileLayout(const ModelConfig& config) {
  using enum DenseRole;
  const int hidden_size = config.hidden_size;
  const int query_size = config.head_count * config.head_size;
  const MatrixShape norm = {0, hidden_size};
  const MatrixShape key_or_value = {config.kv_head_count * config.head_size,
                                    hidden_size};
  const MatrixShape vocabulary = {config.vocabulary_size, hidden_size};

  DenseFileLayout layout;
  AddParameter(layout, "model.embed_tokens", {kEmbedding, 0, vocabulary});
  for (int layer = 0; layer < config.layer_count; ++layer) {
    const auto add = [&](const char* name, DenseRole role, MatrixShape shape) {
      AddParameter(layout, fmt::format("model.layers.{}.{}", layer, name),
                   {role, layer, shape});
    };
    add("input_layernorm", kAttentionNorm, norm);
    add("self_attn.q_proj", kQuery, {query_size, hidden_size});
    add("self_attn.k_proj", kKey, key_or_value);
    add("self_attn.v_proj", kValue, key_or_value);
    if (config.query_key_norm != QueryKeyNorm::kNone) {
      add("self_attn.q_norm", kQueryNorm, {0, query_size});
      add("self_attn.k_norm", kKeyNorm, {0, key_or_value.row_count});
    }
    add("self_attn.o_proj", kAttentionOutput, {hidden_size, query_size});
    add("post_attention_layernorm", kExpertNorm, norm);
    add("block_sparse_moe.gate", kRouter, {config.expert_count, hidden_size});
  }
  AddParameter(layout, "model.norm", {kFinalNorm, config.layer_count, norm});
  AddParameter(layout, "lm_head",
               {kOutputHead, config.layer_count, vocabulary});
  return layout;
}

size_t GetExpertTensorByteSize(const ModelConfig& config) {
  return RoundUp(GetModelExpertShape(config).GetPackedByteSize(), kOsPageSize);
}

std::vector<TensorSpec> GetExpertTensorSpecs(const ModelConfig& config) {
  const auto byte_size = static_cast<int64_t>(GetExpertTensorByteSize(config));
  std::vector<TensorSpec> specs;
  for (int layer = 0; layer < config.layer_count; ++layer) {
    for (int expert = 0; expert < config.expert_count; ++expert) {
      specs.push_back(
          {fmt::format("model.layers.{}.block_sparse_moe.experts.{}.packed",
                       layer, expert),
           TensorType::kUint8,
           {byte_size}});
    }
  }
  return specs;
}

}  // namespace moeserve
