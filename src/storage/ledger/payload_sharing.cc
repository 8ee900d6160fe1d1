#include "storage/ledger/payload_sharing.h"

#include <algorithm>
#include <string>
#include <string_view>

#include "base/crypto.h"

namespace moeserve {
namespace {

// A shorter suffix saves less than its row costs.
constexpr size_t kMinSharedSuffixSize = 256;

std::string_view FindCommonSuffix(std::string_view first,
                                  std::string_view second) {
  const auto mismatch = std::mismatch(first.rbegin(), first.rend(),
                                      second.rbegin(), second.rend());
  return {mismatch.first.base(), first.end()};
}

}  // namespace

std::vector<SplitPayload> SplitPayloads(std::span<const AcceptItem> requests) {
  std::vector<SplitPayload> payloads;
  payloads.reserve(requests.size());
  while (!requests.empty()) {
    const NewRequest& first = requests.front();
    std::string_view suffix = first.payload;
    std::string ids = first.id;
    size_t group_size = 1;
    for (const NewRequest& request : requests.subspan(1)) {
      if (request.tenant_id != first.tenant_id) break;
      const std::string_view common = FindCommonSuffix(suffix, request.payload);
      if (common.size() < kMinSharedSuffixSize) break;
      suffix = common;
      ids.append(" ").append(request.id);
      ++group_size;
    }
    if (group_size == 1) {
      payloads.push_back({.prefix = {first.payload}});
    } else {
      const postgres::Bytes shared_id{ComputeSha256(ids)};
      for (const NewRequest& request : requests.first(group_size)) {
        const size_t prefix_size = request.payload.size() - suffix.size();
        payloads.push_back(
            {{request.payload.substr(0, prefix_size)}, shared_id});
      }
      payloads[payloads.size() - group_size].suffix =
          postgres::Bytes{std::string(suffix)};
    }
    requests = requests.subspan(group_size);
  }
  return payloads;
}

}  // namespace moeserve
