#include "model/grammar/schema_keywords.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "absl/algorithm/container.h"
#include "base/status_macros.h"
#include "boost/json.hpp"
#include "fmt/format.h"
#include "model/grammar/characters.h"
#include "model/grammar/json_literal.h"
#include "model/grammar/output_bounds.h"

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
constexpr std::string_view kUnsupportedKeywords[] = {"$dynamicRef",
                                                     "$recursiveRef",
                                                     "additionalItems",
                                                     "contains",
                                                     "dependencies",
                                                     "dependentRequired",
                                                     "dependentSchemas",
                                                     "else",
                                                     "if",
                                                     "maxContains",
                                                     "maxProperties",
                                                     "minContains",
                                                     "minProperties",
                                                     "not",
                                                     "patternProperties",
                                                     "then",
                                                     "unevaluatedItems",
                                                     "unevaluatedProperties"};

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

// Each pattern matches a subset of its format that all validators accept.
const std::map<std::string_view, std::string>& GetFormatPatterns() {
  static const auto& patterns = *[] {
    const std::string date =
        R"(([1-9]\d{3}-((0[1-9]|1[0-2])-(0[1-9]|1\d|2[0-8])|)"
        R"((0[13-9]|1[0-2])-(29|30)|(0[13578]|1[02])-31)|)"
        R"(([1-9]\d(0[48]|[2468][048]|[13579][26])|2000)-02-29))";
    const std::string time = R"(([01]\d|2[0-3]):[0-5]\d:[0-5]\d(\.\d{1,6})?)"
                             R"((Z|[+-]([01]\d|2[0-3]):[0-5]\d))";
    const std::string duration_time =
        R"(T(\d{1,4}H(\d{1,4}M(\d{1,4}S)?)?|\d{1,4}M(\d{1,4}S)?|\d{1,4}S))";
    const std::string domain =
        R"(([a-z0-9](-?[a-z0-9]){0,30}\.){1,3}[a-z]{2,24})";
    const std::string octet = R"((25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d))";
    std::string ipv6 = "([0-9a-f]{1,4}:){7}[0-9a-f]{1,4}|::";
    for (int count = 0; count < 7; ++count) {
      ipv6 += fmt::format(
          "|{}(:[0-9a-f]{{1,4}}){{1,{}}}|([0-9a-f]{{1,4}}:){{{}}}:",
          count == 0 ? ":" : fmt::format("([0-9a-f]{{1,4}}:){{{}}}", count),
          7 - count, count + 1);
    }
    return new std::map<std::string_view, std::string>{
        {"date", date},
        {"time", time},
        {"date-time", date + "T" + time},
        {"duration",
         R"(P(\d{1,4}W|(\d{1,4}Y(\d{1,4}M(\d{1,4}D)?)?|\d{1,4}M(\d{1,4}D)?|)"
         R"(\d{1,4}D)()" +
             duration_time + ")?|" + duration_time + ")"},
        {"email", R"([\w+-]+(\.[\w+-]+)*@)" + domain},
        {"hostname", domain},
        {"ipv4", octet + R"((\.)" + octet + "){3}"},
        {"ipv6", ipv6},
        {"uri", "https?://" + domain + R"((/[\w.~/?=&+-]*)?)"},
        {"uuid",
         "[0-9a-f]{8}-[0-9a-f]{4}-[1-8][0-9a-f]{3}-[89ab][0-9a-f]{3}-"
         "[0-9a-f]{12}"}};
  }();
  return patterns;
}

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

absl::Status SchemaKeywords::AddSchema(const json::value& schema,
                                       bool is_strict) {
  if (schema == true) return absl::OkStatus();
  if (!schema.is_object()) {
    return absl::InvalidArgumentError(
        fmt::format("a schema must be an object or true; got {:.64}",
                    FormatJsonLiteral(schema)));
  }
  // The second keyword of each pair depends on the first in its own schema.
  const json::object& object = schema.get_object();
  for (const auto& [first, second] :
       {std::pair("properties", "additionalProperties"),
        std::pair("prefixItems", "items")}) {
    if ((Find(second) != nullptr && object.contains(first)) ||
        (Find(first) != nullptr && object.contains(second) &&
         !object.contains(first))) {
      return MakeKeywordError(
          second, fmt::format(R"(must be in the same schema as "{}")", first));
    }
  }
  for (const auto& [name, value] : object) {
    if (value.is_null() && name != "const") continue;
    RETURN_IF_ERROR(name == "type" ? AddTypes(value)
                                   : AddKeyword(name, value, is_strict));
  }
  return absl::OkStatus();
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

absl::Status SchemaKeywords::AddKeyword(std::string_view name,
                                        const json::value& value,
                                        bool is_strict) {
  const Keyword* keyword = std::ranges::find(kKeywords, name, &Keyword::name);
  if (keyword == std::end(kKeywords)) {
    const bool has_no_effect = (name == "minProperties" && value == 0) ||
                               name.starts_with("x-") ||
                               absl::c_linear_search(kAnnotations, name);
    if (has_no_effect ||
        (!is_strict && !absl::c_linear_search(kUnsupportedKeywords, name))) {
      return absl::OkStatus();
    }
    return MakeKeywordError(name, "is not supported");
  }
  if ((GetJsonType(value) & keyword->value_types) == 0 ||
      (keyword->value_types == kIntegerType && value.to_number<double>() < 0) ||
      (name == "multipleOf" && value.to_number<double>() <= 0) ||
      (name.ends_with("Of") && value.is_array() && value.get_array().empty())) {
    return MakeKeywordValueError(name, value);
  }
  if (name == "format" && !GetFormatPatterns().contains(value.get_string())) {
    return is_strict ? MakeKeywordValueError(name, value) : absl::OkStatus();
  }
  const json::value* earlier =
      values_.emplace(keyword->name, &value).first->second;
  if (earlier == &value || (value.is_primitive() && *earlier == value))
    return absl::OkStatus();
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

std::vector<std::string> SchemaKeywords::GetPatterns() const {
  std::vector<std::string> patterns;
  if (const json::value* pattern = Find("pattern"))
    patterns.emplace_back(pattern->get_string());
  if (const json::value* format = Find("format")) {
    patterns.push_back(
        fmt::format("^({})$", GetFormatPatterns().at(format->get_string())));
  }
  return patterns;
}

absl::StatusOr<std::vector<std::string>> SchemaKeywords::ListEnumLiterals()
    const {
  for (const auto& [name, value] : values_) {
    if (name != "enum" && name != "const" && name != "format" &&
        !name.ends_with("imum") && !name.ends_with("Length")) {
      return MakeKeywordError(name, "is not supported beside enum or const");
    }
  }
  ASSIGN_OR_RETURN(const auto lengths, GetCountRange("minLength", "maxLength"));
  const NumberRange range = GetNumberRange();
  const json::value* constant = Find("const");
  const json::value* list = Find("enum");
  std::vector<std::string> literals;
  for (const json::value& value : list != nullptr ? std::span(list->get_array())
                                                  : std::span(constant, 1)) {
    if ((GetJsonType(value) & types_) == 0 ||
        (list != nullptr && constant != nullptr && value != *constant)) {
      continue;
    }
    if (value.is_string()) {
      const int length = DecodeCharacters(value.get_string()).size();
      if (length < lengths.first || length > lengths.second) continue;
    } else if (value.is_number()) {
      const auto number = value.to_number<double>();
      if (number < range.minimum || number > range.maximum) continue;
    }
    literals.push_back(FormatJsonLiteral(value));
  }
  if (!literals.empty()) return literals;
  return MakeKeywordError(list != nullptr ? "enum" : "const",
                          "has no value that the schema allows");
}

}  // namespace moeserve
