#include <cstdlib>

#include "model/manifest.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using moeserve::ParseManifest;
  const auto manifest =
      ParseManifest({reinterpret_cast<const char*>(data), size});
  if (!manifest.ok()) return 0;
  const auto copy = ParseManifest(moeserve::SerializeManifest(*manifest));
  if (!copy.ok() || copy->config.fingerprint != manifest->config.fingerprint) {
    std::abort();
  }
  return 0;
}
