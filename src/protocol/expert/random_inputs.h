#ifndef MOESERVE_PROTOCOL_EXPERT_RANDOM_INPUTS_H_
#define MOESERVE_PROTOCOL_EXPERT_RANDOM_INPUTS_H_

#include <random>

#include "base/buffer.h"
#include "model/config.h"

namespace moeserve {

// Returns `row_count` ExpertInput records with random experts from `experts`.
SharedBuffer MakeRandomInputs(const ModelConfig& config, int row_count,
                              ExpertMask experts, std::mt19937_64& random);

}  // namespace moeserve

#endif  // MOESERVE_PROTOCOL_EXPERT_RANDOM_INPUTS_H_
