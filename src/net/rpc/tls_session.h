#ifndef MOESERVE_NET_RPC_TLS_SESSION_H_
#define MOESERVE_NET_RPC_TLS_SESSION_H_

#include <openssl/types.h>

#include <boost/asio/buffer.hpp>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace moeserve {

using TlsContext = std::shared_ptr<SSL_CTX>;

// One side of a TLS connection, as a filter between byte strings, so that the
// caller decides the system calls and can tell which TCP bytes carry which
// plaintext. All string output parameters are appended to.
class TlsSession {
 public:
  enum class Side { kClient, kServer };

  explicit TlsSession(const TlsContext& context, Side side = Side::kServer);

  // Consumes a prefix of `ciphertext` and returns the number of bytes written
  // to `plaintext`, or 0 if it needs more input. `reply` receives handshake
  // records and alerts for the peer. A client's first call starts the
  // handshake.
  absl::StatusOr<size_t> ReadPlaintext(std::string_view& ciphertext,
                                       std::span<std::byte> plaintext,
                                       std::string& reply);

  // Like ReadPlaintext(), for all of `ciphertext`. Returns false if the peer
  // has closed the session or violated the protocol.
  bool Decrypt(std::string_view ciphertext, std::string& plaintext,
               std::string& reply);

  void Encrypt(std::string_view plaintext, std::string& ciphertext);

  // Encrypts the concatenation of `buffers` into as few records as possible.
  void EncryptBuffers(std::span<const boost::asio::const_buffer> buffers,
                      std::string& ciphertext);

  // Produces the close_notify alert.
  void Shutdown(std::string& ciphertext);

  // Returns 32 bytes that both sides derive for `label`, as in RFC 5705.
  std::string ExportKey(std::string_view label) const;

  bool is_established() const { return is_established_; }

 private:
  absl::Status TakeError() const;

  std::unique_ptr<SSL, void (*)(SSL*)> session_;
  bool is_established_ = false;
  size_t record_count_ = 0;  // Encrypted with the current key.
};

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_TLS_SESSION_H_
