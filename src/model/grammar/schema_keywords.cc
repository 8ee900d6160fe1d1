#include "model/grammar/schema_keywords.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>

#include "absl/algorithm/container.h"
#include "base/status_macros.h"
#include "boost/json.hpp"
#include "fmt/format.h"
#include "model/grammar/decimal_state.h"
#include "model/grammar/json_literal.h"
#include "model/grammar/output_bounds.h"
#include "model/grammar/string_formats.h"

namespace moeserve {
namespace {

namespace json = boost::json;

constexpr int kSchemaTypes = kObjectType | kBooleanType;

struct Keyword {
  std::string_view name;
  int value_types;     // Of the keyword's own value.
  int instance_types;  // Of the values that it restricts; 0 for all.
};

constexpr Keyword kKeywords[] = {
    {"$ref", kStringType, 0},
    {"allOf", kArrayType, 0},
    {"anyOf", kArrayType, 0},
    {"oneOf", kArrayType, 0},
    {"const", kAnyType, 0},
    {"enum", kArrayType, 0},
    {"properties", kObjectType, kObjectType},
    {"required", kArrayType, kObjectType},
    {"additionalProperties", kSchemaTypes, kObjectType},
    {"propertyNames", kSchemaTypes, kObjectType},
    {"patternProperties", kObjectType, kObjectType},
    {"minProperties", kIntegerType, kObjectType},
    {"maxProperties", kIntegerType, kObjectType},
    {"items", kSchemaTypes, kArrayType},
    {"prefixItems", kArrayType, kArrayType},
    {"minItems", kIntegerType, kArrayType},
    {"maxItems", kIntegerType, kArrayType},
    {"uniqueItems", kBooleanType, kArrayType},
    {"pattern", kStringType, kStringType},
    {"format", kStringType, kStringType},
    {"minLength", kIntegerType, kStringType},
    {"maxLength", kIntegerType, kStringType},
    {"minimum", kNumberType, kNumberType},
    {"maximum", kNumberType, kNumberType},
    {"exclusiveMinimum", kNumberType, kNumberType},
    {"exclusiveMaximum", kNumberType, kNumberType},
    {"multipleOf", kNumberType, kNumberType}};

// The other validation keywords of drafts 4 to 2020-12.
constexpr std::string_view kUnsupportedKeywords[] = {
    "$dynamicRef",       "$recursiveRef",        "contains", "dependencies",
    "dependentRequired", "dependentSchemas",     "else",     "if",
    "maxContains",       "minContains",          "not",      "then",
    "unevaluatedItems",  "unevaluatedProperties"};

constexpr std::string_view kAnnotations[] = {"$comment",
                                             "$defs",
                                             "$id",
                                             "$schema",
                                             "contentEncoding",
                                             "contentMediaType",
                                             "default",
                                             "definitions",
                                             "deprecated",
                                             "description",
                                             "discriminator",
                                             "example",
                                             "examples",
                                             "name",
                                             "nullable",
                                             "readOnly",
                                             "strict",
                                             "title",
                                             "writeOnly"};

constexpr std::pair<std::string_view, int> kTypeNames[] = {
    {"null", kNullType},       {"boolean", kBooleanType},
    {"integer", kIntegerType}, {"number", kNumberType},
    {"string", kStringType},   {"array", kArrayType},
    {"object", kObjectType}};

absl::Status MakeKeywordError(std::string_view name, std::string_view problem) {
  return absl::InvalidArgumentError(
      fmt::format(R"(the keyword "{:.64}" {})", name, problem));
}

absl::Status MakeKeywordValueError(std::string_view name,
                                   const json::value& value) {
  return MakeKeywordError(
      name, fmt::format("has an invalid or unsupported value: {:.64}",
                        FormatJsonLiteral(value)));
}

// Returns the bound nearest to `bound` that excludes it, on the side of `sign`.
json::value ExcludeBound(const json::value& bound, int sign, bool is_integer) {
  if (is_integer && bound.is_int64() &&
      bound.get_int64() != (sign > 0 ? INT64_MAX : INT64_MIN)) {
    return bound.get_int64() + sign;
  }
  return std::nextafter(bound.to_number<double>(),
                        sign * std::numeric_limits<double>::max());
}

// Returns the least positive integer that is a multiple of `step`.
wire::DecimalValue ComputeIntegerStep(wire::DecimalValue step) {
  uint64_t significand = step.significand();
  for (int exponent = step.exponent(); exponent < 0; ++exponent)
    significand /= std::gcd(significand, uint64_t{10});
  step.set_significand(significand);
  step.set_exponent(std::max(step.exponent(), 0));
  return step;
}

bool ContainsNumber(wire::DecimalRange range, const json::value& number) {
  const wire::DecimalValue value = ConvertToDecimal(number);
  if ((range.has_minimum() && IsLess(value, range.minimum())) ||
      (range.has_maximum() && IsLess(range.maximum(), value))) {
    return false;
  }
  *range.mutable_minimum() = value;
  *range.mutable_maximum() = value;
  return HasValueCount(range, 1);
}

bool AreNumbersFinite(const json::value& value) {
  if (value.is_array())
    return std::ranges::all_of(value.get_array(), AreNumbersFinite);
  if (!value.is_object()) return GetJsonType(value) != 0;
  return std::ranges::all_of(value.get_object(), [](const auto& member) {
    return AreNumbersFinite(member.value());
  });
}

}  // namespace

int GetJsonType(const json::value& value) {
  if (value.is_double()) {
    const double number = value.get_double();
    if (!std::isfinite(number)) return 0;
    return number == std::floor(number) ? kIntegerType : kFractionType;
  }
  if (value.is_number()) return kIntegerType;
  if (value.is_string()) return kStringType;
  if (value.is_array()) return kArrayType;
  if (value.is_object()) return kObjectType;
  return value.is_bool() ? kBooleanType : kNullType;
}

bool IsFalseSchema(const json::value& schema) {
  if (!schema.is_object()) return schema == false;
  const json::value* negated = schema.get_object().if_contains("not");
  const json::value* branches = schema.get_object().if_contains("anyOf");
  return (negated != nullptr &&
          (*negated == true ||
           (negated->is_object() && negated->get_object().empty()))) ||
         (branches != nullptr && branches->is_array() &&
          !branches->get_array().empty() &&
          std::ranges::all_of(branches->get_array(), IsFalseSchema));
}

absl::StatusOr<std::vector<std::string_view>> SchemaKeywords::AddSchema(
    const json::value& schema, bool is_strict) {
  std::vector<std::string_view> ignored_names;
  if (schema == true) return ignored_names;
  if (!schema.is_object()) {
    return absl::InvalidArgumentError(
        fmt::format("a schema must be an object or true; got {:.64}",
                    FormatJsonLiteral(schema)));
  }
  const json::object& object = schema.get_object();
  const json::value* items = object.if_contains("items");
  const bool has_item_array = items != nullptr && items->is_array();
  const SchemaKeywords outer = *this;
  std::vector<std::string_view> names;
  for (const auto& [key, value] : object) {
    std::string_view name = key;
    if (value.is_null() && name != "const") continue;
    // Up to draft 2019-09, these were the names of prefixItems and items.
    if (name == "items" && has_item_array) name = "prefixItems";
    if (name == "additionalItems") {
      if (!has_item_array) continue;
      name = "items";
    }
    names.push_back(name);
    if (name == "type") {
      RETURN_IF_ERROR(AddTypes(value));
      continue;
    }
    ASSIGN_OR_RETURN(const bool is_known, AddKeyword(name, value, is_strict));
    if (!is_known) ignored_names.push_back(name);
  }
  // The second keyword of each pair depends on the first in its own schema.
  for (const auto& [first, second] :
       {std::pair("properties", "additionalProperties"),
        std::pair("patternProperties", "additionalProperties"),
        std::pair("prefixItems", "items")}) {
    const bool has_first = absl::c_linear_search(names, first);
    if (has_first ? outer.Find(second) != nullptr
                  : outer.Find(first) != nullptr &&
                        absl::c_linear_search(names, second)) {
      return MakeKeywordError(
          second, fmt::format(R"(must be in the same schema as "{}")", first));
    }
  }
  return ignored_names;
}

absl::Status SchemaKeywords::AddTypes(const json::value& names) {
  int types = 0;
  for (const json::value& name :
       names.is_array() ? std::span(names.get_array()) : std::span(&names, 1)) {
    const auto* entry = absl::c_find_if(kTypeNames, [&](const auto& entry) {
      return name.is_string() && name.get_string() == entry.first;
    });
    if (entry == std::end(kTypeNames))
      return MakeKeywordValueError("type", name);
    types |= entry->second;
  }
  types_ &= types;
  return types_ != 0 ? absl::OkStatus()
                     : MakeKeywordError(
                           "type", "excludes the type that is required here");
}

absl::StatusOr<bool> SchemaKeywords::AddKeyword(std::string_view name,
                                                const json::value& value,
                                                bool is_strict) {
  const Keyword* keyword = std::ranges::find(kKeywords, name, &Keyword::name);
  if (keyword == std::end(kKeywords)) {
    if (name.starts_with("x-") || absl::c_linear_search(kAnnotations, name))
      return true;
    if (!is_strict && !absl::c_linear_search(kUnsupportedKeywords, name))
      return false;
    return MakeKeywordError(name, "is not supported");
  }
  if ((GetJsonType(value) & keyword->value_types) == 0 ||
      (keyword->value_types == kIntegerType && value.to_number<double>() < 0) ||
      (name == "multipleOf" && value.to_number<double>() <= 0) ||
      (name.ends_with("Of") && value.is_array() && value.get_array().empty())) {
    return MakeKeywordValueError(name, value);
  }
  if (name == "format" && FindStringFormat(value.get_string()) == nullptr) {
    if (is_strict) return MakeKeywordValueError(name, value);
    return false;
  }
  if (name == "minProperties" && value == 0) return true;  // Selects no type.
  const json::value* earlier =
      values_.emplace(keyword->name, &value).first->second;
  if (earlier == &value || (value.is_primitive() && *earlier == value))
    return true;
  return MakeKeywordError(
      name, "is not supported both beside and inside a $ref or a branch");
}

const json::value* SchemaKeywords::Find(std::string_view name) const {
  const auto entry = values_.find(name);
  return entry == values_.end() ? nullptr : entry->second;
}

const json::value* SchemaKeywords::Take(std::string_view name) {
  const auto entry = values_.extract(name);
  return entry.empty() ? nullptr : entry.mapped();
}

std::pair<std::string_view, const json::array*> SchemaKeywords::TakeBranches() {
  for (const char* name : {"allOf", "anyOf", "oneOf"}) {
    if (const json::value* branches = Take(name))
      return {name, &branches->get_array()};
  }
  return {};
}

int SchemaKeywords::SelectTypes() const {
  if (types_ != kAnyType) return types_;
  int types = 0;
  for (const Keyword& keyword : kKeywords) {
    if (values_.contains(keyword.name)) types |= keyword.instance_types;
  }
  return types == 0 ? kAnyType : types;
}

absl::StatusOr<std::pair<int, int>> SchemaKeywords::GetCountRange(
    std::string_view minimum_name, std::string_view maximum_name) const {
  const auto get_count = [&](std::string_view name, int default_count) -> int {
    const json::value* value = Find(name);
    return value == nullptr ? default_count
                            : std::min<double>(value->to_number<double>(),
                                               OutputBounds::kUnbounded);
  };
  const int minimum = get_count(minimum_name, 0);
  const int maximum = get_count(maximum_name, OutputBounds::kUnbounded);
  if (minimum <= maximum) return std::pair(minimum, maximum);
  return MakeKeywordError(minimum_name,
                          fmt::format(R"(exceeds "{}")", maximum_name));
}

NumberRange SchemaKeywords::GetNumberRange() const {
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  const auto get_number = [&](std::string_view name, double default_number) {
    const json::value* value = Find(name);
    return value == nullptr ? default_number : value->to_number<double>();
  };
  NumberRange range{
      .minimum =
          std::max(get_number("minimum", -kInfinity),
                   std::nextafter(get_number("exclusiveMinimum", -kInfinity),
                                  kInfinity)),
      .maximum =
          std::min(get_number("maximum", kInfinity),
                   std::nextafter(get_number("exclusiveMaximum", kInfinity),
                                  -kInfinity)),
      .is_integer = (types_ & kFractionType) == 0};
  if (Find("multipleOf") != nullptr)
    range.multiple_of = get_number("multipleOf", 0);
  return range;
}

wire::DecimalRange SchemaKeywords::GetDecimalRange() const {
  const bool is_integer = (types_ & kFractionType) == 0;
  wire::DecimalRange range;
  if (const json::value* bound = Find("minimum"))
    *range.mutable_minimum() = ConvertToDecimal(*bound);
  if (const json::value* bound = Find("maximum"))
    *range.mutable_maximum() = ConvertToDecimal(*bound);
  if (const json::value* bound = Find("exclusiveMinimum")) {
    const auto value = ConvertToDecimal(ExcludeBound(*bound, 1, is_integer));
    if (!range.has_minimum() || IsLess(range.minimum(), value))
      *range.mutable_minimum() = value;
  }
  if (const json::value* bound = Find("exclusiveMaximum")) {
    const auto value = ConvertToDecimal(ExcludeBound(*bound, -1, is_integer));
    if (!range.has_maximum() || IsLess(value, range.maximum()))
      *range.mutable_maximum() = value;
  }
  if (const json::value* step = Find("multipleOf");
      step != nullptr || is_integer) {
    const auto value =
        ConvertToDecimal(step != nullptr ? *step : json::value(1));
    *range.mutable_step() = is_integer ? ComputeIntegerStep(value) : value;
  }
  return range;
}

absl::StatusOr<StringRule> SchemaKeywords::GetStringRule() const {
  StringRule rule;
  ASSIGN_OR_RETURN(std::tie(rule.min_length, rule.max_length),
                   GetCountRange("minLength", "maxLength"));
  if (const json::value* pattern = Find("pattern"))
    rule.patterns.emplace_back(pattern->get_string());
  if (const json::value* name = Find("format")) {
    const StringFormat& format = *FindStringFormat(name->get_string());
    rule.patterns.push_back(fmt::format("^({})$", format.pattern));
    if (!format.prefix_pattern.empty() && !HasEnum() &&
        (!format.is_prefix_only_default || Find("pattern") == nullptr)) {
      rule.patterns.push_back(fmt::format("^({})", format.prefix_pattern));
    }
    rule.max_length = std::min(rule.max_length, format.max_length);
  }
  return rule;
}

absl::StatusOr<std::vector<const json::value*>> SchemaKeywords::ListEnumValues(
    absl::FunctionRef<absl::StatusOr<bool>(std::string_view)> matches_string)
    const {
  for (const Keyword& keyword : kKeywords) {
    if ((keyword.instance_types & (kObjectType | kArrayType)) != 0 &&
        values_.contains(keyword.name)) {
      return MakeKeywordError(keyword.name,
                              "is not supported beside enum or const");
    }
  }
  const wire::DecimalRange range = GetDecimalRange();
  const json::value* constant = Find("const");
  const json::value* list = Find("enum");
  const std::string constant_form =
      constant != nullptr ? FormatCanonicalJson(*constant) : "";
  std::vector<const json::value*> values;
  for (const json::value& value : list != nullptr ? std::span(list->get_array())
                                                  : std::span(constant, 1)) {
    bool is_valid =
        (GetJsonType(value) & types_) != 0 && AreNumbersFinite(value) &&
        (constant == nullptr || FormatCanonicalJson(value) == constant_form) &&
        (!value.is_number() || ContainsNumber(range, value));
    if (is_valid && value.is_string()) {
      ASSIGN_OR_RETURN(is_valid, matches_string(value.get_string()));
    }
    if (is_valid) values.push_back(&value);
  }
  if (!values.empty()) return values;
  return MakeKeywordError(list != nullptr ? "enum" : "const",
                          "has no value that the schema allows");
}

}  // namespace moeserve
