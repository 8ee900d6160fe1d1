#include <cstdint>
#include <limits>
#include <string>

#include "cli/admin/billing.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string text(reinterpret_cast<const char*>(data), size);
  moeserve::ParseUnixTime(text).IgnoreError();
  moeserve::ParseMonth(text).IgnoreError();
  if (const auto price = moeserve::ParsePrice(text); price.ok()) {
    moeserve::BuildUsageRows(
        {{"a", {{.expert_calls = std::numeric_limits<int64_t>::max()}}}},
        *price,
        /*should_add_total=*/true);
  }
  return 0;
}
