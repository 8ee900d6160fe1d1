#include <cstdint>
#include <cstdlib>
#include <string>

#include "cli/admin/tenant_csv.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string text(reinterpret_cast<const char*>(data), size);
  for (const char* header : {"", "name;max_streams;weight;suspended;notes\n"}) {
    const auto updates = moeserve::ParseTenantCsv(header + text, {{"notes"}});
    if (!updates.ok()) continue;
    for (const moeserve::TenantUpdate& update : *updates) {
      if (!moeserve::ValidateTenantUpdate(update).ok()) std::abort();
    }
  }
  return 0;
}
