#ifndef MOESERVE_MODEL_JSON_FIELD_H_
#define MOESERVE_MODEL_JSON_FIELD_H_

#include <fmt/format.h>

#include <boost/json.hpp>
#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/status_macros.h"
#include "model/checksum.h"

namespace moeserve {

// Typed access to the JSON documents of a model directory.

inline absl::StatusOr<boost::json::object> ParseJsonDocument(
    std::string_view text) {
  boost::json::error_code error;
  boost::json::value document = boost::json::parse(text, error);
  if (error) {
    return absl::InvalidArgumentError("invalid JSON: " + error.message());
  }
  if (!document.is_object()) {
    return absl::InvalidArgumentError("the document must be a JSON object");
  }
  return std::move(document.get_object());
}

template <typename Value>
absl::StatusOr<Value> GetJsonField(const boost::json::object& object,
                                   std::string_view key) {
  const boost::json::value* field = object.if_contains(key);
  if (field == nullptr) {
    return absl::InvalidArgumentError(fmt::format("{} is missing", key));
  }
  auto value = boost::json::try_value_to<Value>(*field);
  if (value) return *std::move(value);
  return absl::InvalidArgumentError(
      fmt::format("{} has an invalid type or range; got {:.80}", key,
                  boost::json::serialize(*field)));
}

inline absl::StatusOr<uint64_t> GetChecksumField(
    const boost::json::object& object, std::string_view key) {
  ASSIGN_OR_RETURN(const auto text, GetJsonField<std::string>(object, key));
  return ParseChecksum(text);
}

inline absl::Status AddPathToError(const std::filesystem::path& path,
                                   const absl::Status& error) {
  return {error.code(), path.string() + ": " + std::string(error.message())};
}

}  // namespace moeserve

#endif  // MOESERVE_MODEL_JSON_FIELD_H_
