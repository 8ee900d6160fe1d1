#ifndef MOESERVE_MODEL_GRAMMAR_SCHEMA_KEYWORDS_H_
#define MOESERVE_MODEL_GRAMMAR_SCHEMA_KEYWORDS_H_

#include <map>
#include <set>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "boost/json/value.hpp"
#include "model/grammar/number_range.h"
#include "model/grammar/regex_compiler.h"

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

// Returns true for `false` and `{"not": {}}`, and for an anyOf of only those.
bool IsFalseSchema(const boost::json::value& schema);

// The validation keywords that apply to one value: those of a schema, and of
// the schemas that it is a branch or a $ref of. It points into the documents.
// Errors name the keyword, and do not locate it.
class SchemaKeywords {
 public:
  friend bool operator<(const SchemaKeywords& left,
                        const SchemaKeywords& right) {
    return std::tie(left.types_, left.values_, left.tag_names_) <
           std::tie(right.types_, right.values_, right.tag_names_);
  }

  explicit SchemaKeywords(int types = kAnyType) : types_(types) {}

  // Adds the keywords of `schema`. An unknown keyword or format is an
  // error if `is_strict`, and is ignored and returned otherwise.
  absl::StatusOr<std::vector<std::string_view>> AddSchema(
      const boost::json::value& schema, bool is_strict);

  // Both return null if the keyword is absent.
  const boost::json::value* Find(std::string_view name) const;
  const boost::json::value* Take(std::string_view name);
  // Takes allOf, anyOf or oneOf. The array is null without any.
  std::pair<std::string_view, const boost::json::array*> TakeBranches();

  // Returns the types to generate. Without `type`, the keywords select them.
  int SelectTypes() const;
  int types() const { return types_; }

  // A tag is a property that tells the branches of a oneOf apart. It is
  // generated even if it is optional.
  bool IsTag(std::string_view name) const { return tag_names_.contains(name); }
  void AddTag(std::string_view name) { tag_names_.insert(name); }

  // Returns `minimum_name` and `maximum_name`, such as minItems and maxItems.
  absl::StatusOr<std::pair<int, int>> GetCountRange(
      std::string_view minimum_name, std::string_view maximum_name) const;
  NumberRange GetNumberRange() const;
  // Its values are valid both exactly and if they are parsed as doubles.
  wire::DecimalRange GetDecimalRange() const;
  absl::StatusOr<StringRule> GetStringRule() const;

  bool HasEnum() const {
    return Find("enum") != nullptr || Find("const") != nullptr;
  }
  // Returns the values of `enum` or `const` that the other keywords allow, at
  // least one. `matches_string` applies GetStringRule().
  absl::StatusOr<std::vector<const boost::json::value*>> ListEnumValues(
      absl::FunctionRef<absl::StatusOr<bool>(std::string_view)> matches_string)
      const;

 private:
  absl::Status AddTypes(const boost::json::value& names);
  // Returns false if the keyword is ignored.
  absl::StatusOr<bool> AddKeyword(std::string_view name,
                                  const boost::json::value& value,
                                  bool is_strict);

  int types_;
  std::set<std::string_view> tag_names_;
  std::map<std::string_view, const boost::json::value*> values_;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_SCHEMA_KEYWORDS_H_
