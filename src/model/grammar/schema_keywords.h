#ifndef MOESERVE_MODEL_GRAMMAR_SCHEMA_KEYWORDS_H_
#define MOESERVE_MODEL_GRAMMAR_SCHEMA_KEYWORDS_H_

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "absl/status/statusor.h"
#include "boost/json/value.hpp"
#include "model/grammar/number_range.h"

namespace moeserve {

// A set of JSON types.
enum JsonTypes {
  kNullType = 1,
  kBooleanType = 2,
  kIntegerType = 4,
  kFractionType = 8,
  kNumberType = kIntegerType | kFractionType,
  kStringType = 16,
  kArrayType = 32,
  kObjectType = 64,
  kAnyType = 127,
};

int GetJsonType(const boost::json::value& value);

// The validation keywords that apply to one value: those of a schema, and of
// the schemas that it is a branch or a $ref of. It points into the documents.
// Errors name the keyword, and do not locate it.
class SchemaKeywords {
 public:
  friend bool operator<(const SchemaKeywords& left,
                        const SchemaKeywords& right) {
    return std::tie(left.types_, left.values_, left.tag_name_) <
           std::tie(right.types_, right.values_, right.tag_name_);
  }

  explicit SchemaKeywords(int types = kAnyType) : types_(types) {}

  // Adds the keywords of `schema`. An unknown keyword or format is an
  // annotation, unless `is_strict`.
  absl::Status AddSchema(const boost::json::value& schema, bool is_strict);

  // Both return null if the keyword is absent.
  const boost::json::value* Find(std::string_view name) const;
  const boost::json::value* Take(std::string_view name);

  // Returns the types to generate. Without `type`, the keywords select them.
  int SelectTypes() const;
  int types() const { return types_; }

  // The property that tells the branches of a oneOf apart. It is generated even
  // if it is optional.
  std::optional<std::string_view> tag_name() const { return tag_name_; }
  void set_tag_name(std::string_view name) { tag_name_ = name; }

  // Returns `minimum_name` and `maximum_name`, such as minItems and maxItems.
  absl::StatusOr<std::pair<int, int>> GetCountRange(
      std::string_view minimum_name, std::string_view maximum_name) const;
  NumberRange GetNumberRange() const;
  // Returns `pattern`, and the pattern of `format`.
  std::vector<std::string> GetPatterns() const;

  // Returns the literals of `enum` or `const` that the other keywords allow.
  absl::StatusOr<std::vector<std::string>> ListEnumLiterals() const;

 private:
  absl::Status AddTypes(const boost::json::value& names);
  absl::Status AddKeyword(std::string_view name,
                          const boost::json::value& value, bool is_strict);

  int types_;
  std::optional<std::string_view> tag_name_;
  std::map<std::string_view, const boost::json::value*> values_;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_SCHEMA_KEYWORDS_H_
