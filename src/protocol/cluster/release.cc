#include "protocol/cluster/release.h"

namespace moeserve {

std::string GetRelease() { return MOESERVE_VERSION; }

}  // namespace moeserve
