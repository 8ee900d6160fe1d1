#ifndef MOESERVE_BASE_JSON_JSON_FIELDS_H_
#define MOESERVE_BASE_JSON_JSON_FIELDS_H_

#include <boost/json.hpp>
#include <filesystem>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "absl/strings/str_cat.h"
#include "base/status_macros.h"

namespace moeserve {

namespace json = boost::json;

absl::StatusOr<json::value> ParseJson(std::string_view text);
absl::StatusOr<json::object> ParseJsonObject(std::string_view text);

// Reads a file that holds one JSON object. Errors name `path`.
absl::StatusOr<json::value> ReadJsonFile(const std::filesystem::path& path);

// Returns the value at the JSON Pointer `path`, or nullptr if it is absent or
// null.
const json::value* FindJson(const json::value& root, std::string_view path);

// Returns the number at `path`, or 0 if there is none.
double GetJsonNumber(const json::value& root, std::string_view path);

// Returns the string at `path`, or "" if there is none.
std::string_view GetJsonString(const json::value& root, std::string_view path);

// Returns the array at `path`, or an empty one if there is none.
const json::array& GetJsonArray(const json::value& root, std::string_view path);

// Converts `value`. An error starts with `name`.
template <typename Value>
absl::StatusOr<Value> ConvertJson(const json::value& value,
                                  const std::string& name) {
  try {
    return json::value_to<Value>(value);
  } catch (const boost::system::system_error& error) {
    return absl::InvalidArgumentError(
        absl::StrCat(name, " is invalid (", error.code().message(), "); got ",
                     json::serialize(value).substr(0, 80)));
  }
}

// Converts the member `name` of `object`, which must not be absent or null.
template <typename Value>
absl::StatusOr<Value> GetJsonField(const json::object& object,
                                   const std::string& name) {
  const json::value* field = object.if_contains(name);
  if (field == nullptr || field->is_null()) {
    return absl::InvalidArgumentError(name + " is missing");
  }
  return ConvertJson<Value>(*field, name);
}

// Like GetJsonField(), but assigns to `target` and accepts any `root`.
template <typename Value>
absl::Status ReadRequiredField(const json::value& root, const std::string& name,
                               Value& target) {
  if (!root.is_object())
    return absl::InvalidArgumentError(name + " is missing");
  ASSIGN_OR_RETURN(target, GetJsonField<Value>(root.get_object(), name));
  return absl::OkStatus();
}

// Like ReadRequiredField(), but an absent or null member keeps `target`.
template <typename Value>
absl::Status ReadOptionalField(const json::value& root, const std::string& name,
                               Value& target) {
  if (FindJson(root, "/" + name) == nullptr) return absl::OkStatus();
  return ReadRequiredField(root, name, target);
}

}  // namespace moeserve

#endif  // MOESERVE_BASE_JSON_JSON_FIELDS_H_
