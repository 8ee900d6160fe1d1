#include <cstdlib>

#include "model/safetensors.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const moeserve::TensorSpec spec = {"a", moeserve::TensorType::kInt8, {2}};
  const auto locations = moeserve::ParseTensorIndex(
      {reinterpret_cast<const char*>(data), size}, {&spec, 1});
  // A tensor starts after the header, so its offset must not have wrapped.
  if (locations.ok() && locations->front().offset < size) std::abort();
  return 0;
}
