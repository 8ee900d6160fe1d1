#include "net/rpc/cluster_tls.h"

#include <openssl/ssl.h>

#include <cstdio>
#include <map>
#include <mutex>

#include "base/crypto.h"

namespace moeserve {
namespace {

constexpr char kKeyIdentity[] = "moeserve";
constexpr char kKeyLabel[] = "moeserve TLS pre-shared key";

unsigned CopyServerKey(SSL* session, const char* /*identity*/,
                       unsigned char* key, unsigned max_key_size) {
  return static_cast<const std::string*>(
             SSL_CTX_get_app_data(SSL_get_SSL_CTX(session)))
      ->copy(reinterpret_cast<char*>(key), max_key_size);
}

unsigned CopyClientKey(SSL* session, const char* /*hint*/, char* identity,
                       unsigned max_identity_size, unsigned char* key,
                       unsigned max_key_size) {
  std::snprintf(identity, max_identity_size, "%s", kKeyIdentity);
  return CopyServerKey(session, identity, key, max_key_size);
}

// `key` must outlive the context.
TlsContext CreateContext(const std::string& key, TlsSession::Side side) {
  TlsContext context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set1_groups_list(context.get(), "X25519");
  // Keeps forward secrecy whatever the system's openssl.cnf allows.
  SSL_CTX_clear_options(context.get(), SSL_OP_ALLOW_NO_DHE_KEX);
  SSL_CTX_set_num_tickets(context.get(), 0);
  if (side == TlsSession::Side::kClient) {
    // No authority is trusted, so this refuses a server that presents a
    // certificate instead of using the key.
    SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  }
  SSL_CTX_set_app_data(context.get(), &key);
  SSL_CTX_set_psk_client_callback(context.get(), CopyClientKey);
  SSL_CTX_set_psk_server_callback(context.get(), CopyServerKey);
  return context;
}

}  // namespace

const TlsContext& GetClusterTlsContext(const std::string& cluster_secret,
                                       TlsSession::Side side) {
  static std::mutex mutex;
  // Never destroyed, since OpenSSL's own exit handler may run first.
  static auto& contexts =
      *new std::map<std::pair<std::string, TlsSession::Side>, TlsContext>;
  const std::lock_guard lock(mutex);
  const auto [entry, is_new] = contexts.try_emplace(
      {ComputeHmacSha256(cluster_secret, kKeyLabel), side});
  if (is_new) entry->second = CreateContext(entry->first.first, side);
  return entry->second;
}

}  // namespace moeserve
