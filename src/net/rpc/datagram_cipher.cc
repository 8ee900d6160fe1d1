#include "net/rpc/datagram_cipher.h"

#include <openssl/evp.h>

#include <array>
#include <cstdlib>
#include <cstring>
#include <utility>

#include "base/crypto.h"

namespace moeserve {
namespace {

constexpr int kKeepDirection = -1;

// These calls fail only without memory, and must not leave bytes unencrypted.
void CheckCipherResult(int result) {
  if (result != 1) std::abort();
}

}  // namespace

DatagramCipher::DatagramCipher(std::string secret, Mode mode)
    : secret_(std::move(secret)),
      context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  CheckCipherResult(EVP_CipherInit_ex(context_.get(), EVP_aes_128_gcm(),
                                      nullptr, nullptr, nullptr,
                                      mode == Mode::kEncrypt ? 1 : 0));
}

void DatagramCipher::StartDatagram(uint64_t number) {
  std::string new_key;
  if (const uint64_t index = number / kDatagramsPerKey;
      std::exchange(key_index_, index) != index) {
    new_key = ComputeHmacSha256(secret_, std::to_string(index));
  }
  std::array<uint8_t, 12> nonce{};
  std::memcpy(nonce.data(), &number, sizeof number);
  CheckCipherResult(EVP_CipherInit_ex(
      context_.get(), nullptr, nullptr,
      new_key.empty() ? nullptr : reinterpret_cast<uint8_t*>(new_key.data()),
      nonce.data(), kKeepDirection));
}

void DatagramCipher::Transform(std::span<const std::byte> input,
                               std::byte* output) {
  if (input.empty()) return;
  int size = 0;
  CheckCipherResult(EVP_CipherUpdate(
      context_.get(), reinterpret_cast<uint8_t*>(output), &size,
      reinterpret_cast<const uint8_t*>(input.data()), input.size()));
}

void DatagramCipher::WriteTag(std::byte* tag) {
  int size = 0;
  CheckCipherResult(EVP_CipherFinal_ex(context_.get(), nullptr, &size));
  CheckCipherResult(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG,
                                        kTagSize, tag));
}

bool DatagramCipher::CheckTag(const std::byte* tag) {
  CheckCipherResult(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG,
                                        kTagSize, const_cast<std::byte*>(tag)));
  int size = 0;
  return EVP_CipherFinal_ex(context_.get(), nullptr, &size) == 1;
}

}  // namespace moeserve
