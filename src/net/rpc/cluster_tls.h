#ifndef MOESERVE_NET_RPC_CLUSTER_TLS_H_
#define MOESERVE_NET_RPC_CLUSTER_TLS_H_

#include <string>

#include "net/rpc/tls_session.h"

namespace moeserve {

// Returns the context for `side` of TLS 1.3 with a pre-shared key derived
// from `cluster_secret` and an ephemeral X25519 key exchange. Thread-safe.
const TlsContext& GetClusterTlsContext(const std::string& cluster_secret,
                                       TlsSession::Side side);

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_CLUSTER_TLS_H_
