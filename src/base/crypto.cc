#include "base/crypto.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <cstring>
#include <stdexcept>

#include "absl/strings/escaping.h"

namespace moeserve {
namespace {

unsigned char* AsBytes(std::string& text) {
  return reinterpret_cast<unsigned char*>(text.data());
}

const unsigned char* AsBytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

}  // namespace

std::string GenerateRandomBytes(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  if (RAND_bytes(AsBytes(bytes), static_cast<int>(byte_count)) != 1) {
    throw std::runtime_error("RAND_bytes failed");
  }
  return bytes;
}

std::string GenerateRandomHex(size_t byte_count) {
  return absl::BytesToHexString(GenerateRandomBytes(byte_count));
}

uint64_t GenerateRandomUint64() {
  uint64_t value = 0;
  std::memcpy(&value, GenerateRandomBytes(sizeof value).data(), sizeof value);
  return value;
}

std::string ComputeSha256(std::string_view data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(AsBytes(data), data.size(), AsBytes(digest));
  return digest;
}

std::string ComputeHmacSha256(std::string_view key, std::string_view data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), AsBytes(data),
       data.size(), AsBytes(digest), nullptr);
  return digest;
}

bool AreSecretsEqual(std::string_view left, std::string_view right) {
  return left.size() == right.size() &&
         CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace moeserve
