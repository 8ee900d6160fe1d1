#include "model/generator/presets.h"

#include <array>

#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "model/text/tokenizer.h"
#include "model/text/tokenizer_generator.h"

namespace moeserve {
namespace {

struct Preset {
  const char* name;
  int hidden_size;
  int intermediate_size;
  int head_count;
  int kv_head_count;
  int head_size;
};

constexpr std::array<Preset, 3> kPresets = {{
    {"tiny", 64, 64, 2, 1, 32},
    {"standard", 256, 512, 4, 1, 64},
    {"large", 1024, 1536, 8, 2, 128},
}};

}  // namespace

std::vector<std::string> GetPresetNames() {
  std::vector<std::string> names;
  names.reserve(kPresets.size());
  for (const Preset& preset : kPresets) names.emplace_back(preset.name);
  return names;
}

absl::StatusOr<ModelConfig> GetPresetConfig(const std::string& preset) {
  for (const Preset& candidate : kPresets) {
    if (absl::AsciiStrToLower(preset) != candidate.name) continue;
    return ModelConfig{.name = absl::StrCat("moe-", candidate.name),
                       .layer_count = 24,
                       .expert_count = 64,
                       .hidden_size = candidate.hidden_size,
                       .intermediate_size = candidate.intermediate_size,
                       .head_count = candidate.head_count,
                       .kv_head_count = candidate.kv_head_count,
                       .head_size = candidate.head_size,
                       .vocabulary_size = kGeneratedVocabularySize,
                       .context_length = 4096,
                       .rope_theta = 10000,
                       .norm_epsilon = 1e-5F,
                       .bos_token = kBosToken,
                       .eos_token = kEosToken};
  }
  return absl::InvalidArgumentError(
      absl::StrCat("preset must be one of ",
                   absl::StrJoin(GetPresetNames(), ", "), "; got ", preset));
}

}  // namespace moeserve
