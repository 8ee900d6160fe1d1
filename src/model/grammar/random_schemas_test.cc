// Both directions, on seeded random schemas: every output is valid, and every
// valid instance is accepted. The validator shares no code with the compiler.

#include <algorithm>
#include <cmath>
#include <random>
#include <regex>

#include "boost/json.hpp"
#include "fmt/format.h"
#include "gtest/gtest.h"
#include "model/grammar/grammar_testing.h"

namespace moeserve {
namespace {

namespace json = boost::json;

constexpr int kRandomSchemaCount = 500;

// Boost.JSON does not parse a decimal exactly.
bool IsNearlyAtMost(double left, double right) {
  return left <= right + 1e-12 * std::abs(right);
}

bool IsSameValue(const json::value& left, const json::value& right) {
  if (!left.is_number() || !right.is_number()) return left == right;
  if (!left.is_double() && !right.is_double()) return left == right;
  return std::abs(left.to_number<double>() - right.to_number<double>()) < 1e-12;
}

bool HasType(const json::value& value, std::string_view type) {
  if (!value.is_number())
    return type == (value.is_bool() ? "boolean" : to_string(value.kind()));
  const auto number = value.to_number<double>();
  return type == "number" ||
         (type == "integer" && (!std::isfinite(number) ||
                                std::abs(number - std::round(number)) < 1e-9));
}

bool ContainsPattern(std::string_view text, std::string_view pattern) {
  return std::regex_search(std::string(text), std::regex(std::string(pattern)));
}

bool IsValidInstance(const json::value& schema, const json::value& value);

bool AreValidProperties(const json::object& schema, const json::object& value) {
  return std::ranges::all_of(value, [&](const json::key_value_pair& member) {
    std::vector<const json::value*> schemas;
    const json::object& properties = schema.at("properties").as_object();
    if (properties.contains(member.key()))
      schemas.push_back(&properties.at(member.key()));
    for (const auto& [pattern, other] :
         schema.at("patternProperties").as_object()) {
      if (ContainsPattern(member.key(), pattern)) schemas.push_back(&other);
    }
    if (schemas.empty()) schemas.push_back(&schema.at("additionalProperties"));
    return std::ranges::all_of(schemas, [&](const json::value* other) {
      return IsValidInstance(*other, member.value());
    });
  });
}

bool AreValidItems(const json::object& schema, const json::array& value) {
  const json::value* prefix = schema.if_contains("prefixItems");
  for (size_t index = 0; index < value.size(); ++index) {
    const bool is_prefix =
        prefix != nullptr && index < prefix->as_array().size();
    if (!IsValidInstance(is_prefix ? prefix->at(index) : schema.at("items"),
                         value[index])) {
      return false;
    }
    for (size_t other = 0; other < index; ++other) {
      if (schema.contains("uniqueItems") &&
          IsSameValue(value[index], value[other])) {
        return false;
      }
    }
  }
  return true;
}

size_t CountElements(const json::value& value) {
  if (value.is_array()) return value.get_array().size();
  if (value.is_object()) return value.get_object().size();
  return std::ranges::count_if(value.as_string(),
                               [](char byte) { return (byte & 0xc0) != 0x80; });
}

// `value` has the schema's type.
bool SatisfiesKeyword(const json::object& schema, std::string_view name,
                      const json::value& value) {
  const json::value& argument = schema.at(name);
  const auto count_matches = [&](auto predicate) {
    return std::ranges::count_if(argument.as_array(), predicate);
  };
  const auto matches = [&](const json::value& branch) {
    return IsValidInstance(branch, value);
  };
  if (name == "anyOf") return count_matches(matches) > 0;
  if (name == "oneOf") return count_matches(matches) == 1;
  if (name == "enum")
    return count_matches(
        [&](auto& other) { return IsSameValue(other, value); });
  if (name == "required") {
    return count_matches([&](const json::value& key) {
             return !value.as_object().contains(key.as_string());
           }) == 0;
  }
  if (name == "properties")
    return AreValidProperties(schema, value.as_object());
  if (name == "items") return AreValidItems(schema, value.as_array());
  if (name == "pattern")
    return ContainsPattern(value.as_string(), argument.as_string());
  if (!argument.is_number()) return true;  // Another keyword applies it.
  const auto bound = argument.to_number<double>();
  const double number =
      value.is_number() ? value.to_number<double>() : CountElements(value);
  if (name == "multipleOf") return HasType(number / bound, "integer");
  return name.starts_with("min") ? IsNearlyAtMost(bound, number)
                                 : IsNearlyAtMost(number, bound);
}

bool IsValidInstance(const json::value& schema, const json::value& value) {
  if (schema.is_bool()) return schema.get_bool();
  const json::object& object = schema.get_object();
  if (object.contains("type") && !HasType(value, object.at("type").as_string()))
    return false;
  return std::ranges::all_of(object, [&](const json::key_value_pair& keyword) {
    return SatisfiesKeyword(object, keyword.key(), value);
  });
}

class SchemaFuzzer {
 public:
  explicit SchemaFuzzer(int seed) : random_(seed) {}

  int DrawIndex(size_t count) { return random_() % count; }

  json::value DrawSchema(int depth) {
    json::object schema;
    const auto add_range = [&](const char* minimum, const char* maximum) {
      const int low = DrawIndex(3);
      if (DrawIndex(2) == 0) schema[minimum] = low;
      if (DrawIndex(2) == 0) schema[maximum] = low + 1 + DrawIndex(3);
    };
    switch (DrawIndex(depth == 0 ? 4 : 9)) {
      case 0:
        schema["type"] = DrawIndex(2) == 0 ? "integer" : "number";
        if (DrawIndex(2) == 0) schema["minimum"] = -0.5 * DrawIndex(30);
        if (DrawIndex(2) == 0) schema["maximum"] = 0.25 * DrawIndex(900);
        if (schema.size() == 3 && DrawIndex(2) == 0) schema["multipleOf"] = 1.5;
        return schema;
      case 1:
        schema["type"] = "string";
        add_range("minLength", "maxLength");
        if (DrawIndex(3) == 0)
          schema["pattern"] = DrawIndex(2) == 0 ? "^[ab]+$" : "a";
        return schema;
      case 2:
        return {{"enum", json::array{DrawScalar(), DrawScalar(), DrawText()}}};
      case 3:
        return {{"type", DrawIndex(2) == 0 ? "boolean" : "null"}};
      case 4:
        return {{DrawIndex(2) == 0 ? "anyOf" : "oneOf",
                 json::array{DrawSchema(depth - 1), DrawSchema(depth - 1)}}};
      case 5:
      case 6:
        schema = {{"type", "array"}, {"items", DrawSchema(depth - 1)}};
        add_range("minItems", "maxItems");
        if (DrawIndex(3) == 0) {
          schema["uniqueItems"] = true;
        } else if (DrawIndex(2) == 0) {
          schema["prefixItems"].emplace_array().push_back(DrawSchema(0));
        }
        return schema;
      default:
        schema = DrawObjectSchema(depth);
        add_range("minProperties", "maxProperties");
        return schema;
    }
  }

  // Often, but not always, valid. Declared keys come first, and keep their
  // order only if all are required.
  json::value DrawInstance(const json::value& schema) {
    if (!schema.is_object()) return DrawScalar();
    const json::object& object = schema.get_object();
    for (const char* name : {"enum", "anyOf", "oneOf"}) {
      const json::value* list = object.if_contains(name);
      if (list == nullptr) continue;
      const json::value& element = list->at(DrawIndex(list->as_array().size()));
      return name[0] == 'e' ? element : DrawInstance(element);
    }
    if (object.contains("properties")) return DrawObject(object);
    if (!object.contains("items")) {
      json::value value = DrawScalar();
      for (int count = 0; count < 20 && !IsValidInstance(schema, value);
           ++count)
        value = DrawScalar();
      return value;
    }
    json::array array;
    for (int count = DrawIndex(4); count > 0; --count) {
      array.push_back(
          DrawInstance(array.empty() && object.contains("prefixItems")
                           ? object.at("prefixItems").at(0)
                           : object.at("items")));
    }
    return array;
  }

  // The numbers of a set have one spelling.
  std::string SerializeRandomly(const json::value& value, bool has_set) {
    if (value.is_string()) return SerializeText(value.get_string());
    if (value.is_number()) {
      const auto number = value.to_number<double>();
      const std::string spellings[] = {
          fmt::format("{}", number), fmt::format("{}e+00", number),
          fmt::format("{:.20f}E-0", number), fmt::format("{:.3f}", number)};
      // An integer has no point.
      const bool is_integer = std::fmod(number, 1) == 0;
      return spellings[has_set ? 0 : DrawIndex(is_integer ? 2 : 4)];
    }
    if (value.is_primitive()) return json::serialize(value);
    std::vector<std::string> parts;
    const auto serialize_part = [&](const json::value& part) {
      std::string text = DrawSpace();
      text += SerializeRandomly(part, has_set);
      return text + DrawSpace();
    };
    if (value.is_array()) {
      for (const json::value& element : value.get_array())
        parts.push_back(serialize_part(element));
    } else {
      for (const auto& [key, member] : value.get_object()) {
        parts.push_back(serialize_part(key) + ":");
        parts.back() += serialize_part(member);
      }
    }
    return fmt::format("{}{}{}{}", value.is_array() ? '[' : '{',
                       fmt::join(parts, ","), parts.empty() ? DrawSpace() : "",
                       value.is_array() ? ']' : '}');
  }

  void DisableEscapes() { allows_escapes_ = false; }

 private:
  json::object DrawObjectSchema(int depth) {
    json::object properties;
    json::array required;
    for (int count = DrawIndex(4); count > 0; --count) {
      const json::string name = DrawText();
      if (!properties.emplace(name, DrawSchema(depth - 1)).second) continue;
      if (DrawIndex(2) == 0) required.push_back(name);
    }
    json::object patterns;
    if (DrawIndex(3) == 0) patterns["^x[ab]?$"] = DrawSchema(0);
    json::value other = DrawIndex(2) == 0;
    if (DrawIndex(3) == 0) other = DrawSchema(depth - 1);
    return {{"type", "object"},
            {"properties", properties},
            {"required", required},
            {"patternProperties", patterns},
            {"additionalProperties", other}};
  }

  json::object DrawObject(const json::object& schema) {
    const json::array& required = schema.at("required").as_array();
    std::vector<const json::key_value_pair*> properties;
    for (const auto& property : schema.at("properties").as_object())
      properties.push_back(&property);
    if (required.size() < properties.size())
      std::ranges::shuffle(properties, random_);
    json::object object;
    for (const json::key_value_pair* property : properties) {
      if (DrawIndex(2) == 0 ||
          std::ranges::count(required, json::value(property->key())) > 0) {
        object[property->key()] = DrawInstance(property->value());
      }
    }
    for (const auto& [pattern, other] :
         schema.at("patternProperties").as_object())
      object["xa"] = DrawInstance(other);
    if (DrawIndex(3) == 0)
      object["other é"] = DrawInstance(schema.at("additionalProperties"));
    return object;
  }

  json::string DrawText() {
    constexpr const char* kParts[] = {"a", "a", "b", "é", "🎉", "\"", "\n", "/"};
    json::string text;
    for (int count = DrawIndex(4); count > 0; --count)
      text += kParts[DrawIndex(std::size(kParts))];
    return text;
  }

  json::value DrawScalar() {
    switch (DrawIndex(6)) {
      case 0:
        return nullptr;
      case 1:
        return DrawIndex(2) == 0;
      case 2:
        return DrawIndex(200) - 20;
      case 3:
        return 0.5 * (DrawIndex(100) - 20) + 0.125;
      default:
        return DrawText();
    }
  }

  std::string DrawSpace() {
    constexpr const char* kSpaces[] = {"", "", " ", "\n    ", "\r\n\t"};
    return kSpaces[DrawIndex(std::size(kSpaces))];
  }

  std::string SerializeText(const json::string& text) {
    constexpr std::pair<const char*, const char*> kEscapes[] = {
        {"a", R"(\u0061)"},
        {"é", R"(\u00E9)"},
        {"🎉", R"(\ud83c\udf89)"},
        {"/", R"(\/)"}};
    std::string result = json::serialize(text);
    for (const auto& [character, escape] : kEscapes) {
      const size_t offset = result.find(character);
      if (allows_escapes_ && offset != std::string::npos && DrawIndex(2) == 0)
        result.replace(offset, std::string_view(character).size(), escape);
    }
    return result;
  }

  std::mt19937 random_;
  bool allows_escapes_ = true;
};

std::string GenerateRandomOutput(const std::shared_ptr<const Grammar>& grammar,
                                 SchemaFuzzer& fuzzer) {
  static const TokenIndex index(MakeTestVocabulary(100));
  GrammarMatcher matcher(grammar, index);
  std::string text;
  for (std::vector<TokenId> output; output.size() < 5000;) {
    const auto mask = matcher.ComputeMask(output);
    TokenId token = 0;
    do {
      token = fuzzer.DrawIndex(index.vocabulary_size());
    } while (!IsTokenAllowed(mask, token));
    if (token == kTestEndToken) break;
    output.push_back(token);
    text += index.GetBytes(token);
  }
  return text;
}

TEST(RandomSchemasTest, EveryOutputIsValid) {
  // The spellings of a trained model, in outputs that end soon.
  constexpr OutputBounds kTrainedBounds = {.max_extra_character_count = 3,
                                           .closing_size = 200,
                                           .max_digit_count = 8,
                                           .max_exponent = 5};
  int output_count = 0;
  for (int seed = 0; seed < kRandomSchemaCount; ++seed) {
    SchemaFuzzer fuzzer(seed);
    const json::value schema = fuzzer.DrawSchema(3);
    for (const OutputBounds& bounds : {kTrainedBounds, kSeededOutputBounds}) {
      const auto grammar = CompileTestSchema(json::serialize(schema), bounds);
      for (int run = 0; grammar.ok() && run < 2; ++run, ++output_count) {
        const std::string text = GenerateRandomOutput(*grammar, fuzzer);
        json::error_code error;
        const json::value value = json::parse(text, error);
        ASSERT_TRUE(!error && IsValidInstance(schema, value)) << schema << "\n"
                                                              << text;
      }
    }
  }
  EXPECT_GT(output_count, 2 * kRandomSchemaCount);
}

TEST(RandomSchemasTest, EveryValidInstanceIsAccepted) {
  int instance_count = 0;
  for (int seed = 0; seed < kRandomSchemaCount; ++seed) {
    SchemaFuzzer fuzzer(seed);
    const json::value schema = fuzzer.DrawSchema(3);
    const std::string schema_text = json::serialize(schema);
    const auto grammar = CompileTestSchema(schema_text);
    // A set of an enum with several types has one spelling of each value.
    const bool has_set = schema_text.find("uniqueItems") != std::string::npos;
    if (has_set) fuzzer.DisableEscapes();
    for (int run = 0; grammar.ok() && run < 10; ++run) {
      const json::value value = fuzzer.DrawInstance(schema);
      if (!IsValidInstance(schema, value)) continue;
      ++instance_count;
      const std::string text = fuzzer.SerializeRandomly(value, has_set);
      ASSERT_TRUE(MatchesText(*grammar, text)) << schema << "\n" << text;
    }
  }
  EXPECT_GT(instance_count, 4 * kRandomSchemaCount);
}

}  // namespace
}  // namespace moeserve
