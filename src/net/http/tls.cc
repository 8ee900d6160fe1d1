#include "net/http/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>

#include "absl/strings/str_cat.h"

namespace moeserve {
namespace {

absl::Status MakeLoadError(const std::string& description,
                           const std::filesystem::path& path) {
  std::array<char, 256> reason{};
  ERR_error_string_n(ERR_get_error(), reason.data(), reason.size());
  ERR_clear_error();
  return absl::InvalidArgumentError(
      absl::StrCat("cannot load the ", description, " ", path.string(), ": ",
                   reason.data()));
}

}  // namespace

absl::StatusOr<TlsContext> LoadTlsContext(
    const std::filesystem::path& certificate_path,
    const std::filesystem::path& key_path) {
  TlsContext context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  if (SSL_CTX_use_certificate_chain_file(context.get(),
                                         certificate_path.c_str()) != 1) {
    return MakeLoadError("TLS certificate", certificate_path);
  }
  if (SSL_CTX_use_PrivateKey_file(context.get(), key_path.c_str(),
                                  SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return MakeLoadError("TLS key", key_path);
  }
  return context;
}

TlsSession::TlsSession(const TlsContext& context)
    : session_(SSL_new(context.get()), SSL_free) {
  SSL_set_bio(session_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_set_accept_state(session_.get());
}

bool TlsSession::Decrypt(std::string_view ciphertext, std::string& plaintext,
                         std::string& reply) {
  ERR_clear_error();  // SSL_get_error() requires an empty error queue.
  BIO_write(SSL_get_rbio(session_.get()), ciphertext.data(), ciphertext.size());
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  int size = 0;
  while ((size = SSL_read(session_.get(), record.data(), record.size())) > 0) {
    plaintext.append(record.data(), size);
  }
  const bool is_open =
      SSL_get_error(session_.get(), size) == SSL_ERROR_WANT_READ;
  ERR_clear_error();
  TakeOutput(reply);
  return is_open;
}

void TlsSession::Encrypt(std::string_view plaintext, std::string& ciphertext) {
  // A memory BIO takes every byte, so this fails only on a failed session.
  SSL_write(session_.get(), plaintext.data(), plaintext.size());
  TakeOutput(ciphertext);
}

void TlsSession::Shutdown(std::string& ciphertext) {
  SSL_shutdown(session_.get());
  ERR_clear_error();
  TakeOutput(ciphertext);
}

void TlsSession::TakeOutput(std::string& ciphertext) {
  BIO* output = SSL_get_wbio(session_.get());
  const size_t size = BIO_ctrl_pending(output);
  ciphertext.resize(ciphertext.size() + size);
  BIO_read(output, ciphertext.data() + ciphertext.size() - size, size);
}

}  // namespace moeserve
