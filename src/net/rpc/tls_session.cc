#include "net/rpc/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <cstdlib>

#include "absl/strings/str_cat.h"

namespace moeserve {
namespace {

constexpr size_t kMaxRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;
// RFC 8446, section 5.5, allows an AES-GCM key about 2^24.5 records, and
// OpenSSL 3.0 does not count them.
constexpr size_t kRecordsPerKey = size_t{1} << 20;

// Is the input and output of a session's BIO while it exists. Memory BIOs would
// copy every byte once more.
class BioBinding {
 public:
  BioBinding(SSL* session, std::string_view input, std::string& output)
      : bio_(SSL_get_rbio(session)), input_(input), output_(output) {
    BIO_set_data(bio_, this);
  }
  BioBinding(const BioBinding&) = delete;
  BioBinding& operator=(const BioBinding&) = delete;
  ~BioBinding() { BIO_set_data(bio_, nullptr); }

  static BIO* CreateBio() {
    static const BIO_METHOD* const kMethod = [] {
      BIO_METHOD* method =
          BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "strings");
      BIO_meth_set_read(method, ReadInput);
      BIO_meth_set_write(method, WriteOutput);
      BIO_meth_set_ctrl(method,
                        [](BIO*, int command, int64_t, void*) -> int64_t {
                          return command == BIO_CTRL_FLUSH ? 1 : 0;
                        });
      return method;
    }();
    BIO* bio = BIO_new(kMethod);
    BIO_set_init(bio, 1);
    return bio;
  }

  std::string_view input() const { return input_; }

 private:
  static int ReadInput(BIO* bio, char* data, int capacity) {
    std::string_view& input =
        static_cast<BioBinding*>(BIO_get_data(bio))->input_;
    if (input.empty()) {
      BIO_set_retry_read(bio);
      return -1;
    }
    BIO_clear_retry_flags(bio);
    const size_t size = input.copy(data, capacity);
    input.remove_prefix(size);
    return static_cast<int>(size);
  }

  static int WriteOutput(BIO* bio, const char* data, int size) {
    static_cast<BioBinding*>(BIO_get_data(bio))->output_.append(data, size);
    return size;
  }

  BIO* const bio_;
  std::string_view input_;
  std::string& output_;
};

}  // namespace

TlsSession::TlsSession(const TlsContext& context, Side side)
    : session_(SSL_new(context.get()), SSL_free) {
  BIO* bio = BioBinding::CreateBio();
  SSL_set_bio(session_.get(), bio, bio);
  if (side == Side::kClient) {
    SSL_set_connect_state(session_.get());
  } else {
    SSL_set_accept_state(session_.get());
  }
}

absl::StatusOr<size_t> TlsSession::ReadPlaintext(std::string_view& ciphertext,
                                                 std::span<std::byte> plaintext,
                                                 std::string& reply) {
  BioBinding binding(session_.get(), ciphertext, reply);
  ERR_clear_error();  // SSL_get_error() requires an empty error queue.
  const int size = SSL_read(session_.get(), plaintext.data(), plaintext.size());
  ciphertext = binding.input();
  is_established_ |= SSL_is_init_finished(session_.get()) == 1;
  if (size > 0) return size;
  if (SSL_get_error(session_.get(), size) == SSL_ERROR_WANT_READ) return 0;
  return TakeError();
}

bool TlsSession::Decrypt(std::string_view ciphertext, std::string& plaintext,
                         std::string& reply) {
  std::array<std::byte, kMaxRecordSize> record;
  while (true) {
    const absl::StatusOr<size_t> size =
        ReadPlaintext(ciphertext, record, reply);
    if (!size.ok() || *size == 0) return size.ok();
    plaintext.append(reinterpret_cast<const char*>(record.data()), *size);
  }
}

void TlsSession::Encrypt(std::string_view plaintext, std::string& ciphertext) {
  BioBinding binding(session_.get(), {}, ciphertext);
  if (record_count_ >= kRecordsPerKey &&
      SSL_version(session_.get()) == TLS1_3_VERSION) {
    SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    record_count_ = 0;
  }
  record_count_ += (plaintext.size() + kMaxRecordSize - 1) / kMaxRecordSize;
  // The BIO takes every byte, so this fails only on a failed session.
  SSL_write(session_.get(), plaintext.data(), plaintext.size());
}

void TlsSession::EncryptBuffers(
    std::span<const boost::asio::const_buffer> buffers,
    std::string& ciphertext) {
  std::array<char, kMaxRecordSize> record;
  size_t record_size = 0;
  for (const boost::asio::const_buffer& buffer : buffers) {
    std::string_view rest(static_cast<const char*>(buffer.data()),
                          buffer.size());
    while (!rest.empty()) {
      if (record_size == 0 && rest.size() >= kMaxRecordSize) {
        Encrypt(rest.substr(0, kMaxRecordSize), ciphertext);
        rest.remove_prefix(kMaxRecordSize);
        continue;
      }
      const size_t size =
          rest.copy(record.data() + record_size, kMaxRecordSize - record_size);
      rest.remove_prefix(size);
      record_size += size;
      if (record_size == kMaxRecordSize) {
        Encrypt({record.data(), record_size}, ciphertext);
        record_size = 0;
      }
    }
  }
  if (record_size > 0) Encrypt({record.data(), record_size}, ciphertext);
}

void TlsSession::Shutdown(std::string& ciphertext) {
  BioBinding binding(session_.get(), {}, ciphertext);
  SSL_shutdown(session_.get());
  ERR_clear_error();
}

std::string TlsSession::ExportKey(std::string_view label) const {
  std::string key(32, 0);
  if (SSL_export_keying_material(
          session_.get(), reinterpret_cast<uint8_t*>(key.data()), key.size(),
          label.data(), label.size(), nullptr, 0, 0) != 1) {
    std::abort();
  }
  return key;
}

absl::Status TlsSession::TakeError() const {
  const auto error = ERR_get_error();
  ERR_clear_error();
  if (error == 0) return absl::UnavailableError("peer closed the TLS session");
  const absl::string_view reason =
      absl::NullSafeStringView(ERR_reason_error_string(error));
  if (ERR_GET_REASON(error) == SSL_R_DECRYPTION_FAILED_OR_BAD_RECORD_MAC) {
    return absl::DataLossError(
        absl::StrCat("TLS record checksum mismatch: ", reason));
  }
  return is_established_
             ? absl::DataLossError(absl::StrCat("TLS error: ", reason))
             : absl::UnauthenticatedError(
                   absl::StrCat("TLS handshake failed: ", reason));
}

}  // namespace moeserve
