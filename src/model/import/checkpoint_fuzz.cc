#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <string_view>

#include "model/import/architecture.h"
#include "model/import/checkpoint.h"

// The input is a safetensors header or a config.json.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  if (const auto tensors = moeserve::ParseCheckpointHeader(text);
      tensors.ok()) {
    for (const auto& [name, tensor] : *tensors) {
      if (tensor.end < tensor.begin) std::abort();
    }
  }
  const auto root = moeserve::ParseJson(text);
  if (!root.ok()) return 0;
  const auto architecture = moeserve::Architecture::Parse(*root, false);
  if (!architecture.ok()) return 0;
  for (const auto& parameter :
       GetDenseFileLayout(architecture->config()).parameters) {
    if (architecture->GetSource(parameter).shape.back() %
            moeserve::kHadamardSize !=
        0)
      std::abort();
  }
  return 0;
}
