#ifndef MOESERVE_NET_HTTP_TLS_H_
#define MOESERVE_NET_HTTP_TLS_H_

#include <cstdint>
#include <filesystem>

#include "absl/status/statusor.h"
#include "net/rpc/tls_session.h"

namespace moeserve {

// Loads a server's certificate chain and private key, both in PEM format.
absl::StatusOr<TlsContext> LoadTlsContext(
    const std::filesystem::path& certificate_path,
    const std::filesystem::path& key_path);

// Returns the Unix time at which the certificate of `context` expires.
int64_t GetCertificateExpiryTime(const TlsContext& context);

}  // namespace moeserve

#endif  // MOESERVE_NET_HTTP_TLS_H_
