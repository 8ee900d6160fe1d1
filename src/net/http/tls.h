#ifndef MOESERVE_NET_HTTP_TLS_H_
#define MOESERVE_NET_HTTP_TLS_H_

#include <openssl/types.h>

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace moeserve {

// A server's certificate chain and private key.
using TlsContext = std::shared_ptr<SSL_CTX>;

// Both files are in PEM format.
absl::StatusOr<TlsContext> LoadTlsContext(
    const std::filesystem::path& certificate_path,
    const std::filesystem::path& key_path);

// The server side of one TLS connection, as a filter between byte strings, so
// that the caller can tell which TCP bytes carry which plaintext. All output
// parameters are appended to.
class TlsSession {
 public:
  explicit TlsSession(const TlsContext& context);

  // Returns false if the peer has closed the session or violated the protocol.
  // `reply` receives handshake records that must be sent to the peer.
  bool Decrypt(std::string_view ciphertext, std::string& plaintext,
               std::string& reply);

  void Encrypt(std::string_view plaintext, std::string& ciphertext);

  // Produces the close_notify alert.
  void Shutdown(std::string& ciphertext);

 private:
  void TakeOutput(std::string& ciphertext);

  std::unique_ptr<SSL, void (*)(SSL*)> session_;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_HTTP_TLS_H_
