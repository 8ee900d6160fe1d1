#ifndef MOESERVE_GATEWAY_API_API_TESTING_H_
#define MOESERVE_GATEWAY_API_API_TESTING_H_

#include "model/config.h"

namespace moeserve {

// Returns the fields of a configuration that this module reads.
inline ModelConfig MakeApiTestConfig() {
  return {.name = "moe-test", .context_length = 100};
}

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_API_TESTING_H_
