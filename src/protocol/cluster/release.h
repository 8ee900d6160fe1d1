#ifndef MOESERVE_PROTOCOL_CLUSTER_RELEASE_H_
#define MOESERVE_PROTOCOL_CLUSTER_RELEASE_H_

#include <string>

namespace moeserve {

// Returns this program's release, such as "0.8.0".
std::string GetRelease();

}  // namespace moeserve

#endif  // MOESERVE_PROTOCOL_CLUSTER_RELEASE_H_
