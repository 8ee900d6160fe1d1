#include "net/rpc/preamble.h"

#include <xxhash.h>

#include <cstddef>

#include "absl/strings/str_cat.h"

namespace moeserve {
namespace {

static_assert(sizeof(Preamble) == 24);

uint64_t ComputePreambleChecksum(const Preamble& preamble) {
  return XXH3_64bits(&preamble, offsetof(Preamble, checksum));
}

}  // namespace

Preamble MakePreamble(bool requires_tls) {
  Preamble preamble{.version = kProtocolVersion};
  if (requires_tls) preamble.flags = Preamble::kRequiresTls;
  preamble.checksum = ComputePreambleChecksum(preamble);
  return preamble;
}

absl::Status ValidatePreamble(const Preamble& preamble) {
  if (preamble.checksum != ComputePreambleChecksum(preamble)) {
    return absl::DataLossError(
        "preamble checksum mismatch: the bytes are damaged, or the peer is not "
        "a moeserve node");
  }
  if (preamble.version == kProtocolVersion) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat("protocol version must be ",
                                                    kProtocolVersion, "; got ",
                                                    preamble.version));
}

}  // namespace moeserve
