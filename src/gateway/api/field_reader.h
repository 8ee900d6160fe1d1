#ifndef MOESERVE_GATEWAY_API_FIELD_READER_H_
#define MOESERVE_GATEWAY_API_FIELD_READER_H_

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "boost/json/object.hpp"
#include "boost/json/value.hpp"

namespace moeserve {

inline constexpr int kMaxJsonDepth = 32;

// Parses a request body, which must be one JSON object.
absl::StatusOr<boost::json::object> ParseJsonBody(std::string_view body);

// Returns the error "`param` must be `expectation`; got `value`".
absl::Status MakeValueError(std::string_view param,
                            std::string_view expectation,
                            const boost::json::value& value);

// Returns an error if `object` has a field, other than null, outside `names`.
absl::Status RejectOtherFields(const boost::json::object& object,
                               const std::vector<std::string_view>& names);

// Returns `value` if it is a whole number in [minimum, maximum], such as 7.0.
std::optional<int64_t> ToInteger(const boost::json::value& value,
                                 int64_t minimum, int64_t maximum);

// Reads the fields of one JSON object of a request. A null field is the same as
// a missing one. Errors come from MakeParameterError().
class FieldReader {
 public:
  // `path` locates a nested object, as in "messages[2]". `object` must outlive
  // the reader, and so must each `name` below.
  explicit FieldReader(const boost::json::object& object, std::string path = "")
      : object_(&object), path_(std::move(path)) {}

  // Returns a reader for `value`, which must be an object.
  static absl::StatusOr<FieldReader> Open(const boost::json::value& value,
                                          std::string path);

  // Returns null if the field is missing.
  const boost::json::value* Find(std::string_view name);
  absl::StatusOr<const boost::json::value*> Require(std::string_view name);
  absl::StatusOr<std::string_view> RequireString(std::string_view name);

  absl::StatusOr<bool> ReadBool(std::string_view name, bool default_value);
  absl::StatusOr<std::optional<int>> ReadInteger(std::string_view name,
                                                 int minimum, int maximum);
  absl::StatusOr<std::optional<double>> ReadNumber(std::string_view name,
                                                   double minimum,
                                                   double maximum);

  // Returns an error if a field that was not read could change the result.
  absl::Status RejectUnsupportedFields() const;

  // Returns the `param` of errors about the field `name`.
  std::string GetPath(std::string_view name) const;

 private:
  const boost::json::object* object_;
  std::string path_;
  std::vector<std::string_view> read_names_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_FIELD_READER_H_
