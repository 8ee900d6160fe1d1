#include "base/json/json_fields.h"

#include "base/file.h"
#include "base/text_file.h"

namespace moeserve {

absl::StatusOr<json::value> ParseJson(std::string_view text) {
  json::error_code error;
  json::parser parser;
  const size_t error_offset = parser.write(text, error);
  if (!error) return parser.release();
  return absl::InvalidArgumentError(absl::StrCat(
      "invalid JSON: ", error.message(), " at byte ", error_offset));
}

absl::StatusOr<json::object> ParseJsonObject(std::string_view text) {
  ASSIGN_OR_RETURN(json::value document, ParseJson(text));
  if (!document.is_object()) {
    return absl::InvalidArgumentError("the document must be a JSON object");
  }
  return std::move(document.get_object());
}

absl::StatusOr<json::value> ReadJsonFile(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string text, ReadTextFile(path));
  absl::StatusOr<json::object> document = ParseJsonObject(text);
  if (!document.ok()) return AddPathToError(path, document.status());
  return json::value(*std::move(document));
}

const json::value* FindJson(const json::value& root, std::string_view path) {
  json::error_code error;
  const json::value* value = root.find_pointer(path, error);
  return value == nullptr || value->is_null() ? nullptr : value;
}

double GetJsonNumber(const json::value& root, std::string_view path) {
  const json::value* value = FindJson(root, path);
  return value != nullptr && value->is_number() ? value->to_number<double>()
                                                : 0;
}

std::string_view GetJsonString(const json::value& root, std::string_view path) {
  const json::value* value = FindJson(root, path);
  if (value == nullptr || !value->is_string()) return "";
  return value->get_string();
}

const json::array& GetJsonArray(const json::value& root,
                                std::string_view path) {
  static const json::array kEmptyArray;
  const json::value* value = FindJson(root, path);
  return value != nullptr && value->is_array() ? value->get_array()
                                               : kEmptyArray;
}

}  // namespace moeserve
