#ifndef MOESERVE_MODEL_KERNELS_KV_PAGE_COPY_H_
#define MOESERVE_MODEL_KERNELS_KV_PAGE_COPY_H_

#include <cstddef>

#include "model/kernels/attention.h"

namespace moeserve {

// Copies the first `position_count` positions of each layer of a KV page, and
// touches no byte of another position. The pages need no alignment.
void CopyKvPagePositions(AttentionShape shape, int layer_count,
                         int position_count, const std::byte* source,
                         std::byte* destination);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_KV_PAGE_COPY_H_
