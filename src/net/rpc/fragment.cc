#include "net/rpc/fragment.h"

#include <xxhash.h>
// Replaces the XXH3 functions with variants that select AVX2 or AVX-512.
#include <xxh_x86dispatch.h>

#include <memory>

namespace moeserve {

static_assert(sizeof(FragmentHeader) == 32);

uint64_t ComputeHeaderChecksum(const FragmentHeader& header) {
  return XXH3_64bits(&header, offsetof(FragmentHeader, header_checksum));
}

uint64_t ComputePayloadChecksum(std::span<const SharedBuffer> parts) {
  if (parts.size() == 1) return XXH3_64bits(parts[0].data(), parts[0].size());
  thread_local const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)>
      state(XXH3_createState(), &XXH3_freeState);
  XXH3_64bits_reset(state.get());
  for (const SharedBuffer& part : parts) {
    XXH3_64bits_update(state.get(), part.data(), part.size());
  }
  return XXH3_64bits_digest(state.get());
}

}  // namespace moeserve
