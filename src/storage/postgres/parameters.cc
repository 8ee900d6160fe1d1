#include "storage/postgres/parameters.h"

#include <bit>
#include <boost/endian/conversion.hpp>

namespace moeserve::postgres {
namespace {

template <typename Integer>
std::string EncodeBigEndian(Integer value) {
  boost::endian::native_to_big_inplace(value);
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

}  // namespace

std::string Parameters::Encode(bool value) {
  return EncodeBigEndian<uint8_t>(value);
}

std::string Parameters::Encode(int64_t value) { return EncodeBigEndian(value); }

std::string Parameters::Encode(int32_t value) { return EncodeBigEndian(value); }

std::string Parameters::Encode(std::string_view value) {
  return std::string(value);
}

std::string Parameters::Encode(double value) {
  return EncodeBigEndian(std::bit_cast<uint64_t>(value));
}

std::string Parameters::EncodeArrayHeader(uint32_t element_oid, size_t size) {
  constexpr int32_t kDimensionCount = 1;
  constexpr int32_t kFlags = 0;
  constexpr int32_t kLowerBound = 1;
  return Encode(kDimensionCount) + Encode(kFlags) +
         EncodeBigEndian(element_oid) + EncodeBigEndian<uint32_t>(size) +
         Encode(kLowerBound);
}

void Parameters::AppendElement(const std::optional<std::string>& element,
                               std::string& array) {
  array += Encode(element ? static_cast<int32_t>(element->size()) : -1);
  if (element) array += *element;
}

}  // namespace moeserve::postgres
