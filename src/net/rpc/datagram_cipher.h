#ifndef MOESERVE_NET_RPC_DATAGRAM_CIPHER_H_
#define MOESERVE_NET_RPC_DATAGRAM_CIPHER_H_

#include <openssl/types.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>

namespace moeserve {

// AES-128-GCM for the datagrams of one direction of one connection. For each,
// call StartDatagram(), Transform() on its parts, and WriteTag() or CheckTag().
class DatagramCipher {
 public:
  enum class Mode { kEncrypt, kDecrypt };

  static constexpr size_t kTagSize = 16;
  // RFC 8446, section 5.5, allows a key about 2^38.5 bytes.
  static constexpr uint64_t kDatagramsPerKey = uint64_t{1} << 20;

  DatagramCipher(std::string secret, Mode mode);

  // `number` selects the key and is the nonce, so encrypt with it only once.
  void StartDatagram(uint64_t number);
  // Writes `input.size()` bytes.
  void Transform(std::span<const std::byte> input, std::byte* output);
  void WriteTag(std::byte* tag);
  [[nodiscard]] bool CheckTag(const std::byte* tag);

 private:
  std::string secret_;
  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_;
  std::optional<uint64_t> key_index_;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_DATAGRAM_CIPHER_H_
