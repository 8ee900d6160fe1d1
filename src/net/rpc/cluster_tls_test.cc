#include "net/rpc/cluster_tls.h"

#include <openssl/ssl.h>

#include <array>

#include "base/status_testing.h"

namespace moeserve {
namespace {

using enum TlsSession::Side;

// Returns the first error of either side.
absl::Status RunHandshake(TlsSession& client, TlsSession& server) {
  std::string records;
  for (TlsSession* session : {&client, &server, &client, &server}) {
    const std::string input = std::exchange(records, "");
    std::string_view ciphertext = input;
    std::array<std::byte, 1> plaintext;
    RETURN_IF_ERROR(
        session->ReadPlaintext(ciphertext, plaintext, records).status());
  }
  return absl::OkStatus();
}

TlsContext CreateSelfSignedContext() {
  const std::shared_ptr<EVP_PKEY> key(
      EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"), EVP_PKEY_free);
  const std::shared_ptr<X509> certificate(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_set_pubkey(certificate.get(), key.get());
  X509_sign(certificate.get(), key.get(), nullptr);
  TlsContext context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX_use_certificate(context.get(), certificate.get());
  SSL_CTX_use_PrivateKey(context.get(), key.get());
  return context;
}

TEST(ClusterTlsTest, RefusesCertificateInsteadOfKey) {
  TlsSession client(GetClusterTlsContext("secret", kClient), kClient);
  TlsSession server(CreateSelfSignedContext());

  EXPECT_THAT(RunHandshake(client, server),
              HasError(absl::StatusCode::kUnauthenticated,
                       "certificate verify failed"));
}

TEST(ClusterTlsTest, NegotiatesTls13WithEphemeralKeys) {
  static int handshake_count;
  handshake_count = 0;
  const TlsContext& context = GetClusterTlsContext("observed secret", kClient);
  SSL_CTX_set_info_callback(context.get(), [](const SSL* session, int event,
                                              int /*value*/) {
    if (event != SSL_CB_HANDSHAKE_DONE) return;
    ++handshake_count;
    EXPECT_EQ(SSL_version(session), TLS1_3_VERSION);
    EVP_PKEY* peer_key = nullptr;
    ASSERT_EQ(SSL_get_peer_tmp_key(const_cast<SSL*>(session), &peer_key), 1);
    EXPECT_EQ(EVP_PKEY_get_id(peer_key), EVP_PKEY_X25519);
    EVP_PKEY_free(peer_key);
  });
  TlsSession client(context, kClient);
  TlsSession server(GetClusterTlsContext("observed secret", kServer));

  ASSERT_OK(RunHandshake(client, server));

  EXPECT_EQ(handshake_count, 1);
}

TEST(ClusterTlsTest, ReplacesTheKeyAfterAMillionRecords) {
  TlsSession client(GetClusterTlsContext("secret", kClient), kClient);
  TlsSession server(GetClusterTlsContext("secret", kServer));
  ASSERT_OK(RunHandshake(client, server));
  constexpr size_t kRecordCount = 1'050'000;
  constexpr size_t kRecordSize = 23;
  constexpr size_t kKeyUpdateSize = 27;
  std::string ciphertext;

  for (size_t index = 0; index < kRecordCount; ++index)
    client.Encrypt("x", ciphertext);

  EXPECT_EQ(ciphertext.size(), kRecordCount * kRecordSize + kKeyUpdateSize);
  std::string plaintext;
  std::string reply;
  EXPECT_TRUE(server.Decrypt(ciphertext, plaintext, reply));
  EXPECT_EQ(plaintext.size(), kRecordCount);
}

}  // namespace
}  // namespace moeserve
