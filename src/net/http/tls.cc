#include "net/http/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <ctime>

#include "absl/strings/str_cat.h"

namespace moeserve {
namespace {

absl::Status MakeLoadError(const std::string& description,
                           const std::filesystem::path& path,
                           const char* hint = "") {
  std::array<char, 256> reason{};
  ERR_error_string_n(ERR_get_error(), reason.data(), reason.size());
  ERR_clear_error();
  return absl::InvalidArgumentError(
      absl::StrCat("cannot load the ", description, " ", path.string(), ": ",
                   reason.data(), hint));
}

}  // namespace

absl::StatusOr<TlsContext> LoadTlsContext(
    const std::filesystem::path& certificate_path,
    const std::filesystem::path& key_path) {
  TlsContext context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  // The default callback waits for a passphrase on the terminal.
  SSL_CTX_set_default_passwd_cb(context.get(),
                                [](char*, int, int, void*) { return -1; });
  if (SSL_CTX_use_certificate_chain_file(context.get(),
                                         certificate_path.c_str()) != 1) {
    return MakeLoadError("TLS certificate", certificate_path);
  }
  if (SSL_CTX_use_PrivateKey_file(context.get(), key_path.c_str(),
                                  SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return MakeLoadError(
        "TLS key", key_path,
        "; it must match the certificate and have no passphrase");
  }
  return context;
}

int64_t GetCertificateExpiryTime(const TlsContext& context) {
  std::tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(SSL_CTX_get0_certificate(context.get())),
                  &time);
  return timegm(&time);
}

}  // namespace moeserve
