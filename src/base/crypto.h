#ifndef MOESERVE_BASE_CRYPTO_H_
#define MOESERVE_BASE_CRYPTO_H_

#include <cstdint>
#include <string>
#include <string_view>

namespace moeserve {

// Cryptographically secure random values.
std::string GenerateRandomBytes(size_t byte_count);
std::string GenerateRandomHex(size_t byte_count);
uint64_t GenerateRandomUint64();

// Both return 32 raw bytes.
std::string ComputeSha256(std::string_view data);
std::string ComputeHmacSha256(std::string_view key, std::string_view data);

// Compares in time that depends only on the lengths.
bool AreSecretsEqual(std::string_view left, std::string_view right);

}  // namespace moeserve

#endif  // MOESERVE_BASE_CRYPTO_H_
