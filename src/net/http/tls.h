#ifndef MOESERVE_NET_HTTP_TLS_H_
#define MOESERVE_NET_HTTP_TLS_H_

#include <filesystem>

#include "absl/status/statusor.h"
#include "net/rpc/tls_session.h"

namespace moeserve {

// Loads a server's certificate chain and private key, both in PEM format.
absl::StatusOr<TlsContext> LoadTlsContext(
    const std::filesystem::path& certificate_path,
    const std::filesystem::path& key_path);

}  // namespace moeserve

#endif  // MOESERVE_NET_HTTP_TLS_H_
